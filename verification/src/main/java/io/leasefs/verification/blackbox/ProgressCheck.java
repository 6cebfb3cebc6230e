package io.leasefs.verification.blackbox;

import io.leasefs.cli.common.Deadline;
import io.leasefs.verification.blackbox.history.History;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.OperationType.Category;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;

/** Checks that the running clients are served. Operations that were invoked before the check do not count. */
final class ProgressCheck {
    /** The time within which guarantee P6 promises a serving leader. */
    private static final Duration EDIT_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration ALL_TYPES_TIMEOUT = Duration.ofSeconds(60);

    private ProgressCheck() {}

    static void waitForEveryOperationType(History history, String phase) throws IOException {
        long firstId = history.getNextId();
        var editDeadline = new Deadline(EDIT_TIMEOUT);
        var deadline = new Deadline(ALL_TYPES_TIMEOUT);
        while (Arrays.stream(OperationType.values())
                .filter(type -> type.getCategory() == Category.NAMESPACE && !type.isRead())
                .noneMatch(type -> history.hasSucceededSince(type, firstId))) {
            editDeadline.waitForNextPoll("no namespace edit has succeeded " + phase);
        }
        for (OperationType type : OperationType.values()) {
            while (!type.isOptional() && !type.isFinalCheck() && !history.hasSucceededSince(type, firstId)) {
                deadline.waitForNextPoll("no %s has succeeded %s".formatted(type, phase));
            }
        }
    }
}
