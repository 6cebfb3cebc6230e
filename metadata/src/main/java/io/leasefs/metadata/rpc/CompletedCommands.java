package io.leasefs.metadata.rpc;

import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The final answers to one term's administrative commands. A command belongs to no session, so an attempt that arrives
 * after its retry would otherwise act on a later state, such as a new chunk server of the same name.
 */
final class CompletedCommands {
    private static final int MAX_COMMAND_COUNT = 10_000;

    private final SequencedMap<Long, MetadataResponse> responsesById = new LinkedHashMap<>();

    /** Runs {@code command}, unless {@code commandId} has a final answer. The id 0 never has one. */
    void runOnce(long commandId, Consumer<MetadataResponse> callback, Consumer<Consumer<MetadataResponse>> command) {
        MetadataResponse previousResponse = responsesById.get(commandId);
        if (previousResponse != null) {
            callback.accept(
                    previousResponse.toBuilder().setIsRepeatedAnswer(true).build());
            return;
        }
        command.accept(response -> {
            ErrorCode code = response.getFailure().getCode();
            // A recovery page is large, and its request changes nothing.
            if (commandId != 0
                    && code != ErrorCode.NOT_LEADER
                    && code != ErrorCode.UNAVAILABLE
                    && !response.hasRecoveryPage()) {
                responsesById.putIfAbsent(commandId, response);
                if (responsesById.size() > MAX_COMMAND_COUNT) {
                    responsesById.pollFirstEntry();
                }
            }
            callback.accept(response);
        });
    }
}
