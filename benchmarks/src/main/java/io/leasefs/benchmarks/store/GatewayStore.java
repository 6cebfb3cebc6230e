package io.leasefs.benchmarks.store;

import com.google.common.io.ByteStreams;
import io.leasefs.client.ClientConfig;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * LeaseFS through an HTTP gateway. HTTP acknowledges no flush, so each feed also follows its file, and a flush is
 * complete when its bytes have come back. Setup and cleanup use a client of the cluster.
 */
public final class GatewayStore implements FeedStore {
    private static final int HTTP_CHUNK_BYTES = 64 << 10;

    private final URI gatewayUrl;
    private final String authorization;
    private final LeaseFsStore cluster;

    public GatewayStore(URI gatewayUrl, ClientConfig config) {
        // HttpURLConnection would keep only five idle connections.
        System.setProperty("http.maxConnections", "1024");
        this.gatewayUrl = gatewayUrl;
        this.authorization = "Bearer " + config.token().revealText();
        this.cluster = new LeaseFsStore(config);
    }

    @Override
    public Client openClient(EventLoop loop) {
        return (path, _) -> submitCall(loop, () -> new FollowedUpload(loop, path));
    }

    @Override
    public long probeChunkSize(String path) throws IOException {
        return cluster.probeChunkSize(path);
    }

    @Override
    public void createDirectory(String path) throws IOException {
        cluster.createDirectory(path);
    }

    @Override
    public void deletePath(String path) throws IOException {
        cluster.deletePath(path);
    }

    @Override
    public OutputStream createFile(String path) throws IOException {
        return startUpload(createRequest(path));
    }

    @Override
    public PositionalReader openPositionalReader(String path) {
        return new PositionalReader() {
            @Override
            public void readFully(long offset, byte[] buffer) throws IOException {
                HttpURLConnection request = createRequest(path);
                request.setRequestProperty("Range", "bytes=" + offset + "-" + (offset + buffer.length - 1));
                try (InputStream input = request.getInputStream()) {
                    ByteStreams.readFully(input, buffer);
                }
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public InputStream openFile(String path) throws IOException {
        return createRequest(path).getInputStream();
    }

    @Override
    public InputStream followFile(String path, CompletableFuture<?> closed) throws IOException {
        return openFile(path + "?follow");
    }

    @Override
    public OptionalLong getChunkCount(String path) throws IOException {
        return cluster.getChunkCount(path);
    }

    @Override
    public void close() throws IOException {
        cluster.close();
    }

    private HttpURLConnection createRequest(String path) throws IOException {
        var request =
                (HttpURLConnection) gatewayUrl.resolve("/files" + path).toURL().openConnection(Proxy.NO_PROXY);
        request.setRequestProperty("Authorization", authorization);
        return request;
    }

    private static OutputStream startUpload(HttpURLConnection request) throws IOException {
        request.setRequestMethod("PUT");
        request.setDoOutput(true);
        request.setChunkedStreamingMode(HTTP_CHUNK_BYTES);
        return new FilterOutputStream(request.getOutputStream()) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                out.write(bytes, offset, length);
            }

            @Override
            public void close() throws IOException {
                out.close();
                try (InputStream response = request.getInputStream()) {
                    ByteStreams.exhaust(response);
                }
            }
        };
    }

    private static <T> CompletableFuture<T> submitCall(EventLoop loop, Callable<T> call) {
        return BlockingCalls.submitCall(Thread::startVirtualThread, loop, call);
    }

    private final class FollowedUpload implements Writer {
        private final EventLoop loop;
        private final FeedData data;
        private final OutputStream upload;
        private final InputStream follower;
        private long offset;
        private long followedOffset;

        FollowedUpload(EventLoop loop, String path) throws IOException {
            this.loop = loop;
            this.data = new FeedData(path);
            HttpURLConnection request = createRequest(path);
            // The file exists once the gateway asks for the body.
            request.setRequestProperty("Expect", "100-Continue");
            this.upload = startUpload(request);
            this.follower = followFile(path, new CompletableFuture<>());
        }

        @Override
        public CompletableFuture<?> appendBytes(int lengthBytes, boolean shouldFlush) {
            return submitCall(loop, () -> {
                byte[] buffer = new byte[lengthBytes];
                data.fillBuffer(offset, buffer, lengthBytes);
                upload.write(buffer);
                upload.flush();
                offset += lengthBytes;
                if (shouldFlush) {
                    byte[] followedBytes = new byte[Math.toIntExact(offset - followedOffset)];
                    ByteStreams.readFully(follower, followedBytes);
                    data.verifyBuffer(followedOffset, followedBytes, followedBytes.length);
                    followedOffset = offset;
                }
                return offset;
            });
        }

        @Override
        public CompletableFuture<?> closeFile() {
            return submitCall(loop, () -> {
                upload.close();
                follower.close();
                return offset;
            });
        }
    }
}
