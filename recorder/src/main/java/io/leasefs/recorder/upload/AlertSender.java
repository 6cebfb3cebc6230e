package io.leasefs.recorder.upload;

import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.recorder.runtime.RecorderLoop;
import io.leasefs.recorder.split.InputMonitor;
import java.util.EnumMap;
import java.util.Map;

/** Keeps a feed's alerts equal to the findings of an {@link InputMonitor}. A failed request never stops the recording. */
final class AlertSender {
    /** Each change is a log edit, so a source with frequent damage must not cause one each time. */
    private static final int MIN_INTERVAL_MILLIS = 10_000;

    private final RecorderLoop loop;
    private final InputMonitor monitor;
    private final Destination destination;
    private final Map<FeedAlert.Kind, String> sentMessagesByKind = new EnumMap<>(FeedAlert.Kind.class);
    private final Map<FeedAlert.Kind, Long> nextRaiseMillisByKind = new EnumMap<>(FeedAlert.Kind.class);
    private boolean isSending;

    AlertSender(RecorderLoop loop, InputMonitor monitor, Destination destination) {
        this.loop = loop;
        this.monitor = monitor;
        this.destination = destination;
    }

    boolean isSending() {
        return isSending;
    }

    /** @param isFinal whether the recorder is about to exit, so that no alert may be deferred or retried */
    void sendChanges(boolean isFinal) {
        monitor.findUnplayableAlert()
                .or(monitor::findKeyFrameAlert)
                .ifPresent(message -> sendAlert(FeedAlert.Kind.UNPLAYABLE, message, isFinal));
        monitor.findUnparsedAlert().ifPresent(message -> sendAlert(FeedAlert.Kind.UNPARSED_INPUT, message, isFinal));
        if (monitor.isHealthy()) {
            // The alert may be that of an earlier recorder.
            sendAlert(FeedAlert.Kind.UNPLAYABLE, "", isFinal);
        }
    }

    private void sendAlert(FeedAlert.Kind kind, String message, boolean isFinal) {
        if (isSending
                || message.equals(sentMessagesByKind.get(kind))
                || !(isFinal
                        || message.isEmpty()
                        || loop.checkDeadline(nextRaiseMillisByKind.getOrDefault(kind, 0L)))) {
            return;
        }
        isSending = true;
        sentMessagesByKind.put(kind, message);
        if (!message.isEmpty()) {
            nextRaiseMillisByKind.put(kind, loop.getNowMillis() + MIN_INTERVAL_MILLIS);
        }
        loop.handleOutcome(destination.setAlert(kind, message), (_, error) -> {
            isSending = false;
            if (error != null && !isFinal && !message.isEmpty()) {
                sentMessagesByKind.remove(kind);
            }
        });
    }
}
