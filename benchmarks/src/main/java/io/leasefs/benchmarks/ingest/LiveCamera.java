package io.leasefs.benchmarks.ingest;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.leasefs.benchmarks.video.NumberedVideo;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** A real encoder of {@link NumberedVideo}, whose live stream any number of clients can pull. */
public final class LiveCamera implements AutoCloseable {
    /** The most that the frame numbers can count. */
    private static final int FRAME_COUNT = 1 << 20;

    private static final int BLOCK_BYTES = 16 * 188;
    private static final int MAX_QUEUED_BLOCK_COUNT = 4096;
    private static final int ACCEPT_BACKLOG = 1024;

    private final Process encoder;
    private final String url;
    private final @Nullable HttpServer server;
    private final Set<BlockingQueue<byte[]>> queues = ConcurrentHashMap.newKeySet();

    private LiveCamera(Process encoder, String url, @Nullable HttpServer server) {
        this.encoder = encoder;
        this.url = url;
        this.server = server;
    }

    /** Publishes to a path of a running RTSP server. {@code outputOptions} can replace the codecs. */
    public static LiveCamera publishToRtsp(
            String url, int keyFrameInterval, long bitsPerSecond, List<String> outputOptions) throws IOException {
        var options = new ArrayList<>(outputOptions);
        options.addAll(List.of("-f", "rtsp", "-rtsp_transport", "tcp", url));
        return new LiveCamera(startEncoder(keyFrameInterval, bitsPerSecond, options), url, null);
    }

    /** Serves MPEG-TS on loopback, which needs no other program. */
    public static LiveCamera serveOverHttp(int keyFrameInterval, long bitsPerSecond) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), ACCEPT_BACKLOG);
        var camera = new LiveCamera(
                startEncoder(keyFrameInterval, bitsPerSecond, List.of("-f", "mpegts", "-")),
                "http://127.0.0.1:%d/camera.ts".formatted(server.getAddress().getPort()),
                server);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", camera::sendStream);
        server.start();
        Thread.ofPlatform().daemon().name("camera").start(camera::distributeStream);
        return camera;
    }

    public String getUrl() {
        return url;
    }

    @Override
    public void close() {
        encoder.destroyForcibly();
        if (server != null) {
            server.stop(0);
        }
    }

    private static Process startEncoder(int keyFrameInterval, long bitsPerSecond, List<String> outputOptions)
            throws IOException {
        var command = new ArrayList<>(NumberedVideo.createEncoderCommand(FRAME_COUNT, keyFrameInterval, bitsPerSecond));
        command.addAll(outputOptions);
        return new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    }

    /** A client that falls behind is disconnected, as a camera does. An empty block tells it so. */
    private void distributeStream() {
        try (InputStream stream = encoder.getInputStream()) {
            for (byte[] block = stream.readNBytes(BLOCK_BYTES);
                    block.length > 0;
                    block = stream.readNBytes(BLOCK_BYTES)) {
                for (BlockingQueue<byte[]> queue : queues) {
                    if (!queue.offer(block)) {
                        endClient(queue);
                    }
                }
            }
        } catch (IOException _) {
            // The camera has been closed.
        }
        queues.forEach(this::endClient);
    }

    private void endClient(BlockingQueue<byte[]> queue) {
        queues.remove(queue);
        queue.clear();
        queue.add(new byte[0]);
    }

    private void sendStream(HttpExchange exchange) throws IOException {
        var queue = new ArrayBlockingQueue<byte[]>(MAX_QUEUED_BLOCK_COUNT);
        queues.add(queue);
        try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            for (byte[] block = queue.take(); block.length > 0; block = queue.take()) {
                exchange.getResponseBody().write(block);
                if (queue.isEmpty()) {
                    exchange.getResponseBody().flush();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            queues.remove(queue);
        }
    }
}
