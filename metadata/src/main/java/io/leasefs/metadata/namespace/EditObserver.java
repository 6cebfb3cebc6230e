package io.leasefs.metadata.namespace;

import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** Gets each client edit once, when it is first applied, on every member. It must not change the state. */
public interface EditObserver {
    EditObserver NONE = (_, _, _, _) -> {};

    /**
     * Reports a success or a failure.
     *
     * @param editIndex the edit's index in its log entry
     * @param replacedPath the path whose file the edit moved to the trash by overwriting it, or at which a failed close was to publish its file, or null
     */
    void onEditApplied(int editIndex, EditRequest request, MetadataResponse response, @Nullable String replacedPath);
}
