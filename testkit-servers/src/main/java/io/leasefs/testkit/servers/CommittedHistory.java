package io.leasefs.testkit.servers;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.image.ImageReader;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BiConsumer;

/** Applies each edit at the instant of its commit, so that its state is never behind that of any server. */
final class CommittedHistory {
    private final Scheduler scheduler;
    private final SimulatedLogGroup logGroup;
    private MetadataState state = MetadataState.createEmpty();
    private BiConsumer<Edit, MetadataResponse> editObserver = (_, _) -> {};

    CommittedHistory(Scheduler scheduler, SimulatedLogGroup logGroup) {
        this.scheduler = scheduler;
        this.logGroup = logGroup;
        logGroup.observeCommits(this::applyEntry);
    }

    MetadataState getState() {
        return state;
    }

    void restoreImage(ByteString image) throws IOException {
        state = ImageReader.readImage(image.newInput());
    }

    /** Calls {@code observer} with each edit and its response, after the state has applied it. */
    void observeEdits(BiConsumer<Edit, MetadataResponse> observer) {
        editObserver = editObserver.andThen(observer);
    }

    private void applyEntry(ByteString data) {
        try {
            LogEntry entry = LogEntry.parseFrom(data);
            for (Edit edit : entry.getEditsList()) {
                MetadataResponse response = state.applyEntry(
                                logGroup.getCommitIndex(),
                                entry.toBuilder().clearEdits().addEdits(edit).build())
                        .getFirst();
                if (scheduler.isTracing()) {
                    scheduler.writeTrace(
                            "COMMIT %d %s -> %s",
                            logGroup.getCommitIndex(), Envelope.formatMessage(edit), Envelope.formatMessage(response));
                }
                editObserver.accept(edit, response);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
