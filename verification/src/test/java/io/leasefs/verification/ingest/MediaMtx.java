package io.leasefs.verification.ingest;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.leasefs.protocol.transport.PortRange;
import io.leasefs.testkit.Programs;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;

/** A real RTSP, RTMP, SRT and HLS server on loopback, with the configuration of the manual's recipe. HLS has only TLS, and RTSP and RTMP have both. */
final class MediaMtx implements AutoCloseable {
    static final String PUBLISHER = "camera:PUBLISH_PASSWORD";
    static final String READER = "leasefs:READ_PASSWORD";

    final String rtspAddress;
    final String rtmpAddress;
    final String srtAddress;
    final String hlsAddress;
    final String rtspsAddress;
    final String rtmpsAddress;

    private final PortRange ports = PortRange.reservePorts(5);
    private final Path logFile;
    private final Process process;

    MediaMtx(Path directory) throws Exception {
        String executable = System.getenv("MEDIAMTX");
        assumeTrue(executable != null, "the variable MEDIAMTX must name that program");
        String guide = Files.readString(Path.of(System.getProperty("leasefs.home"), "docs/guides/cameras.md"));
        String recipe = Pattern.compile("(?s)```yaml\n(.*?)```")
                .matcher(guide)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        rtspAddress = formatAddress(0);
        rtmpAddress = formatAddress(1);
        srtAddress = findUdpAddress();
        hlsAddress = formatAddress(2);
        rtspsAddress = formatAddress(3);
        rtmpsAddress = formatAddress(4);
        Programs.runProgram(
                "sh",
                "-c",
                "cd \"$0\" && openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=camera -keyout server.key -out server.crt 2>&1",
                directory.toString());
        logFile = directory.resolve("mediamtx.log");
        var builder = new ProcessBuilder(
                executable,
                Files.writeString(directory.resolve("mediamtx.yml"), recipe).toString());
        builder.environment()
                .putAll(Map.of(
                        "MTX_RTSPADDRESS", rtspAddress,
                        "MTX_RTMPADDRESS", rtmpAddress,
                        "MTX_SRTADDRESS", srtAddress,
                        "MTX_HLSADDRESS", hlsAddress,
                        "MTX_HLS", "yes",
                        "MTX_HLSENCRYPTION", "yes",
                        "MTX_RTSPENCRYPTION", "optional",
                        "MTX_RTMPENCRYPTION", "optional",
                        "MTX_RTSPSADDRESS", rtspsAddress,
                        "MTX_RTMPSADDRESS", rtmpsAddress));
        process = builder.directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        waitUntil("MediaMTX listens", () -> !process.isAlive() || readLog().contains("[SRT] listener opened"));
        assertThat(process.isAlive()).as(readLog()).isTrue();
    }

    @Override
    public void close() {
        process.destroyForcibly();
        ports.close();
    }

    /** A {@link PortRange} reserves its TCP ports by binding their UDP ports. */
    static String findUdpAddress() throws IOException {
        try (var socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            return PortRange.LOOPBACK_HOST + ":" + socket.getLocalPort();
        }
    }

    String formatRtspUrl(String user, String path) {
        return "rtsp://%s@%s/%s".formatted(user, rtspAddress, path);
    }

    void waitForPublisher(String path) throws Exception {
        waitUntil(path + " is published", () -> readLog().contains("is publishing to path '" + path + "'"));
    }

    private String readLog() throws IOException {
        return Files.readString(logFile);
    }

    private String formatAddress(int index) {
        return PortRange.LOOPBACK_HOST + ":" + (ports.getBasePort() + index);
    }
}
