package io.leasefs.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.ObjectClient;
import io.leasefs.client.recording.RecordingWriter;
import io.leasefs.protocol.wire.ObjectEdit;
import io.leasefs.testkit.Clips;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests whose peers stall hold only a share of the heap. */
class S3MemoryTest extends S3TestCase {
    private static final int BODY_BYTES = 4 << 20;

    @Test
    void refusesLargeRequestsBeforeStalledBodiesFillTheHeap() throws Exception {
        var objects = new ObjectClient(gateway.client);
        IntStream.range(0, 1000)
                .mapToObj(index -> objects.startEdit(ObjectEdit.newBuilder()
                        .setPath(bucket + "/" + "<".repeat(240) + index)
                        .setPutDirectory(true)))
                .toList()
                .forEach(CompletableFuture::join);
        String deletion = "<Delete><Object><Key>a</Key></Object></Delete>";
        String largeDeletion = deletion + " ".repeat(BODY_BYTES - deletion.length());
        List<RawConnection> connections = new ArrayList<>();
        try {
            // A body that is buffered without a limit takes up to twice its length.
            while (connections.size() < Runtime.getRuntime().maxMemory() / BODY_BYTES / 4) {
                connections.add(gateway.openConnection());
                sendIncompleteBody(connections.getLast(), BODY_BYTES - 1);
            }
            waitUntil("a listing is refused", () -> {
                // Smaller bodies take what the refused ones have left.
                connections.add(gateway.openConnection());
                sendIncompleteBody(connections.getLast(), BODY_BYTES / 16);
                assertThat(connections).hasSizeLessThan(500);
                return sendRequest("GET", "?delimiter=%2F", "").status() == 503;
            });

            assertOutcome("ok", "POST", "?delete", deletion);
            assertOutcome("ok", "PUT", "/b", "x".repeat(60_000));
        } finally {
            for (RawConnection connection : connections) {
                connection.close();
            }
        }
        waitUntil(
                "the memory is free",
                () -> sendRequest("GET", "?delimiter=%2F", "").status() == 200);
        waitUntil("a large body fits", () -> {
            try {
                return sendRequest("POST", "?delete", largeDeletion).status() == 200;
            } catch (IOException _) {
                return false;
            }
        });
    }

    @Test
    void refusesLongPlaylistWhileOtherRequestsHoldTheMemory() throws Exception {
        String longTarget = recordFile(3600);
        String shortTarget = recordFile(30);
        List<RawConnection> connections = new ArrayList<>();
        try {
            while (connections.size() < Runtime.getRuntime().maxMemory() / BODY_BYTES / 4) {
                connections.add(gateway.openConnection());
                sendIncompleteBody(connections.getLast(), BODY_BYTES - 1);
            }
            waitUntil("the playlist of an hour is refused", () -> {
                connections.add(gateway.openConnection());
                sendIncompleteBody(connections.getLast(), BODY_BYTES / 16);
                assertThat(connections).hasSizeLessThan(500);
                return gateway.getPath(longTarget).statusCode() == 503;
            });

            assertThat(gateway.getPath(shortTarget).statusCode()).isEqualTo(200);
        } finally {
            for (RawConnection connection : connections) {
                connection.close();
            }
        }
        waitUntil("the memory is free", () -> gateway.getPath(longTarget).statusCode() == 200);
    }

    /** Records a key frame per second, and returns the target of the file's playlist. */
    private String recordFile(int seconds) throws Exception {
        byte[] bytes = Clips.runFfmpeg(
                "-f lavfi -i testsrc2=s=32x32:r=1 -t " + seconds + " -c:v libx264 -preset ultrafast -g 1 -f mpegts -");
        String path = bucket + "/" + seconds + ".ts";
        var now = new AtomicReference<>(Instant.parse("2026-03-01T12:00:00Z"));
        var writer = new RecordingWriter(gateway.client.createFile(path), _ -> {}, now::get);
        int startOffset = 0;
        for (int endOffset : Clips.findVideoFrames(bytes)) {
            writer.write(ByteBuffer.wrap(bytes, startOffset, endOffset - startOffset));
            now.set(now.get().plusSeconds(1));
            startOffset = endOffset;
        }
        writer.closeAtEnd();
        return path + "?playlist&from=2026-03-01T12:00:00Z&to=2026-03-01T13:00:00Z";
    }

    private void sendIncompleteBody(RawConnection connection, int sentBytes) throws IOException {
        HttpRequest request = signRequest("POST", "?delete").builder().build();
        var head = new StringBuilder(
                "POST %s?delete HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n".formatted(bucket, address, BODY_BYTES));
        request.headers().map().forEach((name, values) -> head.append(name + ": " + values.getFirst() + "\r\n"));
        connection.writeText(head + "\r\n");
        try {
            connection.writeBytes(new byte[sentBytes]);
        } catch (IOException _) {
            // The gateway has refused the request.
        }
    }
}
