package io.leasefs.metadata.audit;

import io.leasefs.protocol.wire.AuditPart;
import io.leasefs.protocol.wire.ReadAudit;
import java.util.concurrent.CompletableFuture;

/** One member's record of destructive and administrative operations. No method blocks. */
public interface AuditLog {
    /** Records nothing, for a server without a data directory. */
    AuditLog NONE = new AuditLog() {
        @Override
        public void recordEvent(AuditEvent event) {}

        @Override
        public CompletableFuture<Void> flushEvents() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<AuditPart> readPart(ReadAudit request) {
            return CompletableFuture.completedFuture(AuditPart.getDefaultInstance());
        }
    };

    void recordEvent(AuditEvent event);

    /** Completes after one attempt to store every event that was recorded before the call, even if the disk fails. */
    CompletableFuture<Void> flushEvents();

    /** The result includes every event that was recorded before the call. It completes on any thread. */
    CompletableFuture<AuditPart> readPart(ReadAudit request);
}
