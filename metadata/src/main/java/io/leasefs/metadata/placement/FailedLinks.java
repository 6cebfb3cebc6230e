package io.leasefs.metadata.placement;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The links between running chunk servers that do not work. A failure has two ends, and each blames the other, so only the
 * failures of all servers together show which one to avoid.
 */
public final class FailedLinks {
    /** By storage id, the other ends of its failed links, in either direction. */
    private final Map<Long, Set<Long>> peerIdsByServer = new TreeMap<>();

    private final Set<Long> targetIds = new TreeSet<>();

    public void addLink(long sourceId, long targetId) {
        peerIdsByServer.computeIfAbsent(sourceId, _ -> new TreeSet<>()).add(targetId);
        peerIdsByServer.computeIfAbsent(targetId, _ -> new TreeSet<>()).add(sourceId);
        targetIds.add(targetId);
    }

    /**
     * Removes all links, and returns a small set of servers that has an end of each, with the peers that each cannot reach.
     * The server with the most links is taken first. A tie goes to a target, which may just have died.
     */
    public Map<Long, Set<Long>> drainCutOffServers() {
        var cutOffServers = new LinkedHashMap<Long, Set<Long>>();
        Comparator<Map.Entry<Long, Set<Long>>> order = Comparator.<Map.Entry<Long, Set<Long>>>comparingInt(
                        entry -> entry.getValue().size())
                .thenComparing(entry -> targetIds.contains(entry.getKey()));
        while (!peerIdsByServer.isEmpty()) {
            Map.Entry<Long, Set<Long>> entry = Collections.max(peerIdsByServer.entrySet(), order);
            long storageId = entry.getKey();
            Set<Long> peerIds = entry.getValue();
            cutOffServers.put(storageId, peerIds);
            peerIdsByServer.remove(storageId);
            for (long peerId : peerIds) {
                peerIdsByServer.computeIfPresent(
                        peerId, (_, ids) -> ids.remove(storageId) && ids.isEmpty() ? null : ids);
            }
        }
        return cutOffServers;
    }
}
