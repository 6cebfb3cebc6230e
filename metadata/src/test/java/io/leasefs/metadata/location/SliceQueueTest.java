package io.leasefs.metadata.location;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.report.InlineLoop;
import io.leasefs.protocol.report.SliceWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each slice has one replica, and the nth slices of all servers cover the same file. */
class SliceQueueTest {
    private static final int SLICES_PER_SERVER = 23;

    private final Deque<Runnable> workerTasks = new ArrayDeque<>();
    private final SliceQueue queue =
            new SliceQueue(new InlineLoop(), workerTasks::add, new LocationTable(() -> new long[2]));
    private final List<Integer> appliedFileIds = new ArrayList<>();

    @Test
    void mergesServersThatStartAtDifferentTimes() {
        int serverCount = 2500;
        int startedServerCount = 0;
        int passCount = 0;
        while (startedServerCount < serverCount || !workerTasks.isEmpty()) {
            for (int count = 0; count < 25 && startedServerCount < serverCount; count++, startedServerCount++) {
                submitReport(1);
            }
            passCount += runBatch().size();
        }

        assertThat(appliedFileIds).hasSize(serverCount * SLICES_PER_SERVER);
        // A pass loads its files into the cache once for all of its slices. In arrival order it would have about 11.
        assertThat(appliedFileIds.size() / passCount).isGreaterThan(22);
    }

    @Test
    void usesSeveralWorkersOnlyForALongQueue() {
        for (int count = 0; count < 1000; count++) {
            submitReport(1);
        }
        assertThat(workerTasks).hasSize(1);

        for (int count = 0; count < 1048; count++) {
            submitReport(1);
        }
        assertThat(workerTasks).hasSizeGreaterThan(4);
    }

    /** Returns the file ids of the batch's slices. */
    private Set<Integer> runBatch() {
        int previousCount = appliedFileIds.size();
        workerTasks.remove().run();
        return new HashSet<>(appliedFileIds.subList(previousCount, appliedFileIds.size()));
    }

    private void submitReport(int fileId) {
        var writer = new SliceWriter();
        writer.addReplica(fileId, 0, 1);
        queue.submitSlice(queue.createCursor(writer.buildSlice(false), 1, Integer.MAX_VALUE), () -> {
            appliedFileIds.add(fileId);
            if (fileId < SLICES_PER_SERVER) {
                submitReport(fileId + 1);
            }
        });
    }
}
