package io.leasefs.chunkserver.disk;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/** Returns tasks in rotation among their flows, and in order within one flow. */
final class FlowQueue {
    private final SequencedMap<Object, Queue<Runnable>> tasksByFlow = new LinkedHashMap<>();

    boolean isEmpty() {
        return tasksByFlow.isEmpty();
    }

    int getFlowCount() {
        return tasksByFlow.size();
    }

    void addTask(Object flow, Runnable task) {
        tasksByFlow.computeIfAbsent(flow, _ -> new ArrayDeque<>()).add(task);
    }

    /** The queue must not be empty. */
    Runnable takeTask() {
        Map.Entry<Object, Queue<Runnable>> flow = tasksByFlow.pollFirstEntry();
        Runnable task = flow.getValue().remove();
        if (!flow.getValue().isEmpty()) {
            tasksByFlow.putLast(flow.getKey(), flow.getValue());
        }
        return task;
    }
}
