package io.leasefs.benchmarks.gateway;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.leasefs.benchmarks.measurement.ProcessMonitor;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/** Measures what live uploads of MPEG-TS, their followers and stalled downloads cost one gateway. */
public final class GatewayLoad {
    private static final int FRAME_RATE = 25;
    private static final int STALLED_FILE_BYTES = 32 << 20;
    private static final int MAX_ERROR_COUNT = 10;
    private static final Duration RAMP_TIME = Duration.ofSeconds(4);

    /** The followers are spread over the uploads, and verify every byte. */
    public record Workload(
            int uploadCount,
            double megabitsPerSecond,
            int followerCount,
            int stalledDownloadCount,
            Duration warmUp,
            Duration duration) {}

    /** {@code maxSendDelayMillis} is how long after it was due a frame was accepted by its socket. */
    public record LoadReport(
            double gatewayCores,
            long peakResidentBytes,
            long sendQueueBytes,
            long maxSendDelayMillis,
            List<String> errors)
            implements Report {
        @Override
        public String formatText() {
            return "gateway: %.2f cores, %d MB resident, %d MB in the kernel's send queues; latest frame: %d ms"
                    .formatted(
                            gatewayCores,
                            peakResidentBytes / 1_000_000,
                            sendQueueBytes / 1_000_000,
                            maxSendDelayMillis);
        }
    }

    private final LocalCluster cluster;
    private final LocalNode gateway;
    private final Workload workload;
    private final String token;
    private final SSLSocketFactory socketFactory;
    private final byte[] clip;
    private final int frameBytes;
    private final LongAccumulator maxSendDelayNanos = new LongAccumulator(Math::max, 0);
    private final List<FutureTask<?>> tasks = new ArrayList<>();
    private final CountDownLatch endOfLoad = new CountDownLatch(1);

    /** {@code cluster} has TLS and a gateway. */
    public GatewayLoad(LocalCluster cluster, Workload workload) throws IOException {
        this.cluster = cluster;
        this.gateway = cluster.getGateways().getFirst();
        this.workload = workload;
        this.token = Files.readString(cluster.getTokenFile()).strip();
        this.socketFactory = ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(
                                cluster.getCredentials().getAuthorityFile().toFile())
                        .build())
                .context()
                .getSocketFactory();
        this.frameBytes = (int) (workload.megabitsPerSecond() * 1e6 / 8 / FRAME_RATE);
        this.clip = encodeClip(workload.megabitsPerSecond());
    }

    public LoadReport runLoad() throws IOException, InterruptedException {
        startStalledDownloads();
        var openedUploads = new CountDownLatch(workload.uploadCount());
        for (int index = 0; index < workload.uploadCount(); index++) {
            String path = "/load/" + index;
            int followerCount = Math.ceilDiv(workload.followerCount() - index, workload.uploadCount());
            var opened = new CountDownLatch(1);
            startTask(() -> uploadFrames(path, List.of(opened, openedUploads)));
            IntStream.range(0, followerCount).forEach(_ -> startTask(() -> followFile(path, opened)));
            Thread.sleep(RAMP_TIME.dividedBy(workload.uploadCount()));
        }
        openedUploads.await();
        Thread.sleep(workload.warmUp());
        maxSendDelayNanos.reset();
        var monitor = new ProcessMonitor(List.of(gateway.findPid().orElseThrow()));
        Thread.sleep(workload.duration());
        monitor.takeSample();
        long sendQueueBytes = sumSendQueues();
        long sendDelayNanos = maxSendDelayNanos.get();
        endOfLoad.countDown();
        return new LoadReport(
                (double) monitor.getCpuNanos() / workload.duration().toNanos(),
                monitor.getUsage(1).peakResidentBytes(),
                sendQueueBytes,
                Duration.ofNanos(sendDelayNanos).toMillis(),
                collectErrors());
    }

    private void startStalledDownloads() throws IOException, InterruptedException {
        try (var client = LeaseFsClient.connect(ClientConfig.load(cluster.getClientConfigFile()));
                OutputStream output = client.createFile("/stalled")) {
            output.write(new byte[STALLED_FILE_BYTES]);
        }
        for (int index = 0; index < workload.stalledDownloadCount(); index++) {
            startTask(() -> {
                HttpURLConnection request = createRequest("/stalled");
                request.getInputStream();
                endOfLoad.await();
                request.disconnect();
                return true;
            });
            Thread.sleep(RAMP_TIME.dividedBy(workload.stalledDownloadCount()));
        }
    }

    private boolean uploadFrames(String path, List<CountDownLatch> openedLatches)
            throws IOException, InterruptedException {
        HttpURLConnection request = createRequest(path);
        request.setRequestMethod("PUT");
        request.setRequestProperty("Expect", "100-Continue");
        request.setDoOutput(true);
        request.setChunkedStreamingMode(32 << 10);
        OutputStream output;
        try {
            output = request.getOutputStream();
        } finally {
            openedLatches.forEach(CountDownLatch::countDown);
        }
        long length = 0;
        for (long dueNanos = System.nanoTime(); endOfLoad.getCount() > 0; dueNanos += 1_000_000_000 / FRAME_RATE) {
            Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
            int offset = (int) (length % clip.length);
            int byteCount = Math.min(frameBytes, clip.length - offset);
            output.write(clip, offset, byteCount);
            output.flush();
            length += byteCount;
            maxSendDelayNanos.accumulate(System.nanoTime() - dueNanos);
        }
        output.close();
        try (InputStream response = request.getInputStream()) {
            if (new ObjectMapper().readTree(response).path("length").asLong() != length) {
                throw new IOException(path + " does not have the uploaded length " + length);
            }
        }
        return true;
    }

    private boolean followFile(String path, CountDownLatch opened) throws IOException, InterruptedException {
        opened.await();
        byte[] buffer = new byte[32 << 10];
        try (InputStream input = createRequest(path + "?follow").getInputStream()) {
            for (int offset = 0, byteCount = 0;
                    byteCount >= 0;
                    byteCount = input.read(buffer, 0, Math.min(buffer.length, clip.length - offset))) {
                if (!Arrays.equals(buffer, 0, byteCount, clip, offset, offset + byteCount)) {
                    throw new IOException("a follower of " + path + " has received wrong bytes");
                }
                offset = (offset + byteCount) % clip.length;
            }
        }
        return true;
    }

    private HttpURLConnection createRequest(String target) throws IOException {
        var request = (HttpsURLConnection) URI.create("https://" + gateway.getAddress() + "/files" + target)
                .toURL()
                .openConnection(Proxy.NO_PROXY);
        request.setSSLSocketFactory(socketFactory);
        request.setRequestProperty("Authorization", "Bearer " + token);
        return request;
    }

    private void startTask(Callable<Boolean> task) {
        tasks.add(new FutureTask<>(task));
        Thread.ofVirtual().start(tasks.getLast());
    }

    private List<String> collectErrors() throws InterruptedException {
        var errors = new ArrayList<String>();
        for (FutureTask<?> task : tasks) {
            try {
                task.get();
            } catch (ExecutionException error) {
                errors.add(String.valueOf(error.getCause()));
            }
        }
        return errors.stream().limit(MAX_ERROR_COUNT).toList();
    }

    private long sumSendQueues() throws IOException {
        String sockets = Files.readString(Path.of("/proc/net/tcp")) + Files.readString(Path.of("/proc/net/tcp6"));
        return Pattern.compile(":%04X \\w+:\\w+ 01 (\\w+):"
                        .formatted(HostAndPort.fromString(gateway.getAddress()).getPort()))
                .matcher(sockets)
                .results()
                .mapToLong(row -> Long.parseLong(row.group(1), 16))
                .sum();
    }

    private static byte[] encodeClip(double megabitsPerSecond) throws IOException {
        String command =
                "ffmpeg -nostdin -v error -f lavfi -i testsrc2=s=640x360:r=25,noise=alls=20:allf=t[out0];sine[out1] -t 4"
                        + " -c:v libx264 -preset ultrafast -g 25 -b:v " + (long) (megabitsPerSecond * 1e6)
                        + " -c:a aac -f mpegts -";
        try (InputStream output = new ProcessBuilder(Splitter.on(' ').splitToList(command))
                .start()
                .getInputStream()) {
            byte[] bytes = output.readAllBytes();
            if (bytes.length == 0) {
                throw new IOException("ffmpeg could not encode the test clip with libx264");
            }
            return bytes;
        }
    }
}
