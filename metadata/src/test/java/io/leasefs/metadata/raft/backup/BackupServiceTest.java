package io.leasefs.metadata.raft.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReadBackup;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BackupServiceTest {
    @AutoClose
    private final EventLoopPool loopPool = new EventLoopPool("test-loop", 1);

    private final EventLoop loop = loopPool.getLoops().getFirst();
    private final BackupService service = new BackupService(loop);
    private final Semaphore releasedImages = new Semaphore(0);
    private final byte[] image = new byte[5 << 20];

    @Test
    void streamsImageInConsecutiveParts() {
        new Random(1).nextBytes(image);
        ByteString received = startBackup(1).getBackupBytes();
        assertThat(readPart(1, received.size() + 1).hasFailure()).isTrue();

        while (received.size() < image.length) {
            received = received.concat(readPart(1, received.size()).getBackupBytes());
        }

        assertThat(received.toByteArray()).isEqualTo(image);
        assertThat(readPart(1, image.length).hasBackupBytes()).isTrue();
    }

    @Test
    void newBackupEndsAbandonedOneAndReleasesItsImage() throws InterruptedException {
        int offset = startBackup(1).getBackupBytes().size();

        startBackup(2);

        releasedImages.acquire();
        assertThat(readPart(1, offset).getFailure().getMessage()).contains("another backup has started");
        assertThat(readPart(2, offset).getBackupBytes().size()).isPositive();
    }

    private MetadataResponse startBackup(long backupId) {
        var response = new CompletableFuture<MetadataResponse>();
        loop.execute(() -> service.startBackup(
                createRequest(backupId, 0),
                output -> {
                    try {
                        output.write(image);
                    } finally {
                        releasedImages.release();
                    }
                },
                response::complete));
        return response.join();
    }

    private MetadataResponse readPart(long backupId, long offset) {
        var response = new CompletableFuture<MetadataResponse>();
        loop.execute(() -> service.readPart(createRequest(backupId, offset), response::complete));
        return response.join();
    }

    private static ReadBackup createRequest(long backupId, long offset) {
        return ReadBackup.newBuilder().setBackupId(backupId).setOffset(offset).build();
    }
}
