package io.leasefs.metadata.placement;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A bounded family of server sets that may share a chunk. Immutable. Few sets make it unlikely that servers which fail
 * together are all the holders of any chunk.
 *
 * <p>The family is a function of the logged servers, so every metadata server computes the same one and none stores it. For
 * each set index, the servers are ranked by weighted rendezvous hashing, and taken in that order unless a rack or a zone
 * would exceed its limit. The limits form a laminar matroid. So a server that leaves or joins changes only the sets
 * that contain it, and exactly one member of each.
 *
 * <p>Nothing here depends on the size of a set. Construction takes a hash for each pair of a set and a server.
 */
public final class ReplicaSets {
    /** Only servers whose rank is expected among this many per member are compared, unless they cannot fill the set. */
    private static final int FINALISTS_PER_MEMBER = 8;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /** A server. Equal numbers mean the same rack or zone, and its share of the sets is proportional to {@code weight}. */
    public record Member(long storageId, int rackNumber, int zoneNumber, int weight) {}

    /** Everything that determines a family. */
    public record Layout(List<Member> members, int setCount, int setSize, int maxPerRack, int maxPerZone) {}

    private final Layout layout;
    private final long[] storageIds;
    private final Long2IntOpenHashMap serverIndexesByStorageId = new Long2IntOpenHashMap();

    /** The server indexes of set {@code s}, in the order of their rank, start at {@code s * setSize}. */
    private final int[] setMembers;

    private final int[][] setIndexesByServer;
    private final LongOpenHashSet setKeys;

    /** @throws IllegalArgumentException if no set satisfies the limits of {@code layout} */
    public ReplicaSets(Layout layout) {
        this.layout = layout;
        storageIds = layout.members.stream().mapToLong(Member::storageId).toArray();
        serverIndexesByStorageId.defaultReturnValue(-1);
        for (int serverIndex = 0; serverIndex < storageIds.length; serverIndex++) {
            serverIndexesByStorageId.put(storageIds[serverIndex], serverIndex);
        }
        setMembers = new int[layout.setCount * layout.setSize];
        setKeys = new LongOpenHashSet(layout.setCount);
        List<IntArrayList> setLists =
                layout.members.stream().map(_ -> new IntArrayList()).toList();
        var ranking = new Ranking();
        for (int setIndex = 0; setIndex < layout.setCount; setIndex++) {
            ranking.fillSet(setIndex);
            long key = 0;
            for (int position = 0; position < layout.setSize; position++) {
                int serverIndex = getServerIndex(setIndex, position);
                setLists.get(serverIndex).add(setIndex);
                key += hashStorageId(storageIds[serverIndex]);
            }
            setKeys.add(key);
        }
        setIndexesByServer = setLists.stream().map(IntArrayList::toIntArray).toArray(int[][]::new);
    }

    public Layout getLayout() {
        return layout;
    }

    /** Returns whether {@code servers}, in any order, are a set of the family. */
    public boolean containsSet(List<? extends PlacementCandidate> servers) {
        return setKeys.contains(computeKey(servers));
    }

    /** Returns a server's index in the layout, or -1. */
    int findServerIndex(long storageId) {
        return serverIndexesByStorageId.get(storageId);
    }

    int getServerIndex(int setIndex, int position) {
        return setMembers[setIndex * layout.setSize + position];
    }

    /** Returns the ascending indexes of the sets that contain a server, in an array that the caller must not change. */
    int[] getSetIndexes(long storageId) {
        int serverIndex = findServerIndex(storageId);
        return serverIndex < 0 ? new int[0] : setIndexesByServer[serverIndex];
    }

    /** Returns the indexes of the servers that, each with all of {@code servers}, belong to a set. */
    IntArrayList listPartners(List<? extends PlacementCandidate> servers) {
        int[] serverIndexes = new int[servers.size()];
        Arrays.setAll(serverIndexes, index -> findServerIndex(servers.get(index).getStorageId()));
        var sharedSetIndexes = new IntArrayList(getSetIndexes(servers.getFirst().getStorageId()));
        for (PlacementCandidate server : servers.subList(1, servers.size())) {
            int[] setIndexes = getSetIndexes(server.getStorageId());
            sharedSetIndexes.removeIf(setIndex -> Arrays.binarySearch(setIndexes, setIndex) < 0);
        }
        var partners = new IntArrayList();
        sharedSetIndexes.forEach(setIndex -> {
            for (int position = 0; position < layout.setSize; position++) {
                if (!Ints.contains(serverIndexes, getServerIndex(setIndex, position))) {
                    partners.add(getServerIndex(setIndex, position));
                }
            }
        });
        return partners;
    }

    /**
     * Returns the index of the {@code attempt}th substitute for a missing partner of {@code servers}. All chunks on the
     * same servers get the same sequence, so that exceptions add few sets.
     */
    int findSubstitute(List<? extends PlacementCandidate> servers, int attempt) {
        long hash = HashCommon.murmurHash3(computeKey(servers) + attempt * GOLDEN_RATIO);
        return setMembers[Hashing.consistentHash(hash, setMembers.length)];
    }

    private static long computeKey(List<? extends PlacementCandidate> servers) {
        long key = 0;
        for (PlacementCandidate server : servers) {
            key += hashStorageId(server.getStorageId());
        }
        return key;
    }

    private static long hashStorageId(long storageId) {
        return HashCommon.murmurHash3(storageId);
    }

    /** Selects the members of one set at a time. */
    private final class Ranking {
        private final long[] serverHashes =
                Arrays.stream(storageIds).map(ReplicaSets::hashStorageId).toArray();

        /** A server is a finalist if its 63-bit hash for a set is at most this. */
        private final long[] maxHashes = new long[storageIds.length];

        private final int[] allServerIndexes =
                IntStream.range(0, storageIds.length).toArray();
        private final int[] finalists = new int[storageIds.length];

        Ranking() {
            double totalWeight =
                    layout.members.stream().mapToLong(Member::weight).sum();
            double hashesPerWeight = 0x1p63 * FINALISTS_PER_MEMBER * layout.setSize / totalWeight;
            Arrays.setAll(maxHashes, index -> (long) (hashesPerWeight * layout.members.get(index).weight));
        }

        void fillSet(int setIndex) {
            long setHash = (setIndex + 1) * GOLDEN_RATIO;
            int finalistCount = 0;
            for (int serverIndex = 0; serverIndex < serverHashes.length; serverIndex++) {
                if (hashPair(setHash, serverIndex) <= maxHashes[serverIndex]) {
                    finalists[finalistCount++] = serverIndex;
                }
            }
            checkArgument(
                    selectMembers(setIndex, setHash, finalists, finalistCount)
                            || selectMembers(setIndex, setHash, allServerIndexes, allServerIndexes.length),
                    "no %s servers have at most %s in a rack and %s in a zone",
                    layout.setSize,
                    layout.maxPerRack,
                    layout.maxPerZone);
        }

        private long hashPair(long setHash, int serverIndex) {
            return HashCommon.murmurHash3(setHash ^ serverHashes[serverIndex]) >>> 1;
        }

        private boolean selectMembers(int setIndex, long setHash, int[] serverIndexes, int serverCount) {
            for (int position = 0; position < layout.setSize; position++) {
                int bestIndex = -1;
                double bestScore = Double.POSITIVE_INFINITY;
                for (int index = 0; index < serverCount; index++) {
                    int serverIndex = serverIndexes[index];
                    double score = (double) hashPair(setHash, serverIndex) / layout.members.get(serverIndex).weight;
                    if (score < bestScore && fitsSet(setIndex, position, serverIndex)) {
                        bestIndex = serverIndex;
                        bestScore = score;
                    }
                }
                if (bestIndex < 0) {
                    return false;
                }
                setMembers[setIndex * layout.setSize + position] = bestIndex;
            }
            return true;
        }

        private boolean fitsSet(int setIndex, int memberCount, int serverIndex) {
            Member server = layout.members.get(serverIndex);
            int rackCount = 0;
            int zoneCount = 0;
            for (int position = 0; position < memberCount; position++) {
                Member member = layout.members.get(getServerIndex(setIndex, position));
                if (member.storageId == server.storageId) {
                    return false;
                }
                rackCount += member.rackNumber == server.rackNumber ? 1 : 0;
                zoneCount += member.zoneNumber == server.zoneNumber ? 1 : 0;
            }
            return rackCount < layout.maxPerRack && zoneCount < layout.maxPerZone;
        }
    }
}
