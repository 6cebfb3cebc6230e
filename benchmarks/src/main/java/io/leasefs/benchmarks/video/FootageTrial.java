package io.leasefs.benchmarks.video;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.math.Quantiles;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.client.recording.RecordingWriter;
import io.leasefs.gateway.SignedLinks;
import io.leasefs.media.Containers;
import io.leasefs.media.splice.Container;
import io.leasefs.protocol.CaptureTime;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Writes 90 days of hourly files and one file of 24 hours with a clock of its own, and times requests for them. */
public final class FootageTrial {
    private static final Instant START = Instant.parse("2025-01-01T00:00:00Z");
    private static final int DAY_COUNT = 90;
    private static final int WARM_UP_DAY_COUNT = 10;
    private static final int WARM_UP_ROUND_COUNT = 5;
    private static final int REQUEST_COUNT = 40;

    /** One file in this many is closed by a lease recovery, so that its marks must be read. */
    private static final int RECOVERY_INTERVAL = 48;

    /** Two frames and one key frame per second. Noise raises the bit rate from 7:00 to 19:00. */
    private static final String DAY_ENCODER = "ffmpeg -v error -f lavfi -i color=gray:size=64x48:rate=2 -t 86400"
            + " -vf noise=alls=60:allf=t:enable='between(t,25200,68400)' -c:v libx264 -preset ultrafast -g 2 -qp 30 -f mpegts -";

    public record Measurement(String name, double firstMillis, double medianMillis, double maxMillis) {}

    public record FootageReport(List<Measurement> measurements, List<String> errors) implements Report {
        @Override
        public String formatText() {
            return measurements.stream()
                    .map(row -> "%-28s first %6.1f ms, then median %6.1f ms, max %6.1f ms"
                            .formatted(row.name, row.firstMillis, row.medianMillis, row.maxMillis))
                    .collect(Collectors.joining("\n"));
        }
    }

    private final LeaseFsClient client;
    private final String gatewayUrl;
    private final List<String> errors = new ArrayList<>();
    private Instant now = START;

    public FootageTrial(LeaseFsClient client, String gatewayUrl) {
        this.client = client;
        this.gatewayUrl = gatewayUrl;
    }

    public Report writeFootage() throws IOException {
        CreateOptions options = CreateOptions.DEFAULT.withCreateParents(true);
        for (int hour = 0; hour < 24 * (DAY_COUNT + WARM_UP_DAY_COUNT); hour++) {
            String path = "/footage/%s/%02d/%02d.ts"
                    .formatted(hour < 24 * DAY_COUNT ? "hourly" : "warm-up", hour / 24, hour % 24);
            LeaseFsOutputStream output = client.createFile(path, options);
            for (int endHour = hour; endHour <= hour + 1; endHour++) {
                output.startPacket(new CaptureTime(
                        START.plus(Duration.ofHours(endHour)).toEpochMilli() * 1000, endHour == hour, false));
                output.write(new byte[1024]);
            }
            if (hour % RECOVERY_INTERVAL == 0) {
                output.flush();
                client.recoverLease(path);
                output.abort();
            } else {
                output.close();
            }
        }
        byte[] day = new ProcessBuilder(Splitter.on(' ').splitToList(DAY_ENCODER))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start()
                .getInputStream()
                .readAllBytes();
        recordFrames("/footage/day/a.ts", day);
        recordFrames("/footage/short/a.ts", Arrays.copyOf(day, day.length / 50));
        System.err.println("The file of 24 hours has "
                + client.getStatus("/footage/day/a.ts").chunkCount() + " chunks");
        return new FootageReport(List.of(), errors);
    }

    private void recordFrames(String path, byte[] day) throws IOException {
        now = START;
        var writer = new RecordingWriter(
                client.createFile(path, CreateOptions.DEFAULT.withCreateParents(true)), _ -> {}, () -> now);
        Container container = requireNonNull(Containers.parseHeader(ByteBuffer.wrap(day, 0, 32 << 10)));
        int writtenIndex = 0;
        int frameCount = 0;
        for (Container.Timestamp frame : container.listTimestamps(ByteBuffer.wrap(day))) {
            writer.write(ByteBuffer.wrap(day, writtenIndex, frame.index() - writtenIndex));
            writtenIndex = frame.index();
            now = START.plusMillis(500L * frameCount++);
        }
        writer.write(ByteBuffer.wrap(day, writtenIndex, day.length - writtenIndex));
        writer.closeAtEnd();
    }

    public Report measureRequests() throws IOException, InterruptedException {
        String url = gatewayUrl + SignedLinks.createLink(client, "/footage", Duration.ofHours(1), TimeRange.ALL);
        var random = new Random(1);
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            // Other files warm up the JVMs, so that the first request meets only cold disks.
            for (int count = 0; count < WARM_UP_ROUND_COUNT; count++) {
                measureRequest(
                        http,
                        "warm-up",
                        url + "/warm-up?timeline",
                        () -> START.plus(Duration.ofDays(DAY_COUNT)),
                        Duration.ofDays(WARM_UP_DAY_COUNT));
                measureRequest(
                        http,
                        "warm-up",
                        url + "/short?clip",
                        () -> START.plusSeconds(random.nextInt(1500)),
                        Duration.ofSeconds(10));
            }
            return new FootageReport(
                    List.of(
                            measureRequest(
                                    http,
                                    "timeline of a day",
                                    url + "/hourly?timeline",
                                    () -> START.plus(Duration.ofDays(random.nextInt(DAY_COUNT))),
                                    Duration.ofDays(1)),
                            measureRequest(
                                    http,
                                    "timeline of 90 days",
                                    url + "/hourly?timeline",
                                    () -> START,
                                    Duration.ofDays(DAY_COUNT)),
                            measureRequest(
                                    http,
                                    "first byte of a clip",
                                    url + "/day?clip",
                                    () -> START.plusSeconds(random.nextInt(86_000)),
                                    Duration.ofMinutes(5))),
                    errors);
        }
    }

    private Measurement measureRequest(
            HttpClient http, String name, String url, Supplier<Instant> starts, Duration duration)
            throws IOException, InterruptedException {
        var millis = new ArrayList<Double>();
        for (int count = 0; count < REQUEST_COUNT; count++) {
            Instant start = starts.get();
            long startNanos = System.nanoTime();
            HttpResponse<InputStream> response = http.send(
                    HttpRequest.newBuilder(URI.create(url + "&from=" + start + "&to=" + start.plus(duration)))
                            .build(),
                    HttpResponse.BodyHandlers.ofInputStream());
            try (InputStream body = response.body()) {
                body.readNBytes(1);
                millis.add((System.nanoTime() - startNanos) / 1e6);
                String answer = new String(body.readAllBytes(), UTF_8);
                String clipStart =
                        response.headers().firstValue("LeaseFS-Clip-Start").orElse("");
                if (!(clipStart.isEmpty()
                        ? answer.contains("\"gaps\":[]")
                        : Instant.parse(clipStart).equals(start))) {
                    errors.add("%s from %s: status %d, with a gap or another start"
                            .formatted(name, start, response.statusCode()));
                }
            }
        }
        List<Double> laterMillis = millis.subList(1, millis.size());
        return new Measurement(
                name, millis.getFirst(), Quantiles.median().compute(laterMillis), Collections.max(laterMillis));
    }
}
