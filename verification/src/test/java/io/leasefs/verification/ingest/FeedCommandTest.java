package io.leasefs.verification.ingest;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.leasefs.benchmarks.ingest.LiveCamera;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.common.ProcessStat;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.testkit.Clips;
import io.leasefs.verification.acceptance.CommandResult;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The {@code feed} commands, and what a camera and its password can reach. */
class FeedCommandTest extends IngestFixture {
    private static final String PASSWORD = "hunter2-secret";

    @Test
    void managesFeeds() throws Exception {
        LiveCamera camera = LiveCamera.serveOverHttp(25, 300_000);
        resources.register(camera::close);
        startCluster(1);

        runFeed("add", "/cameras/a%b", "--source", camera.getUrl()).assertSuccess();
        runFeed("add", "/cameras/a%b", "--source", camera.getUrl()).assertFailure("exists");
        runFeed("add", "/cameras", "--source", camera.getUrl()).assertFailure("nested");
        runFeed("add", "/cameras/b", "--source", "file:///dev/zero").assertUsageError("SCHEME://[USER");
        waitForState("/cameras/a%b", IngestState.RECORDING);
        JsonNode feed = runFeed("ls", "--json").parseJson().get(0);
        assertThat(feed.get("directory").asText()).isEqualTo("/cameras/a%b");
        assertThat(feed.get("state").asText()).isEqualTo("recording");
        assertThat(feed.get("receivers").toString()).isEqualTo("[\"ingest-1\"]");

        assertThat(cluster.commands().runCommand("admin", "status").getText()).containsPattern("ingest-1 .*live");
        assertThat(cluster.commands()
                        .runCommand("admin", "status", "--json")
                        .parseJson()
                        .at("/ingest_servers/0/state")
                        .asText())
                .isEqualTo("live");

        runFeed("pause", "/cameras/a%b").assertSuccess();
        waitUntil("the child has exited", () -> listChildren().isEmpty());
        runFeed("set", "/cameras/a%b", "--segment-time", "1m").assertSuccess();
        assertThat(runFeed("show", "/cameras/a%b").getText())
                .containsPattern("state +paused")
                .containsPattern("segment_time +1m");
        runFeed("resume", "/cameras/a%b").assertSuccess();
        waitForState("/cameras/a%b", IngestState.RECORDING);

        listChildren().forEach(ProcessHandle::destroyForcibly);
        waitUntil("another child records", () -> {
            var status = cluster.client().getIngestClient().getFeed("/cameras/a%b");
            return status.getState() == IngestState.RECORDING
                    && !status.getReceivers(0).getLastError().isEmpty();
        });
        runFeed("rm", "/cameras/a%b").assertSuccess();
        runFeed("show", "/cameras/a%b").assertFailure("no feed");
        assertThat(cluster.client().listDirectory("/cameras/a%b")).isNotEmpty();

        String lines = "# Paused.\n/lot/west gate %s paused=true receivers=2\n/lot/2 %s paused=true\n"
                .formatted(camera.getUrl(), camera.getUrl());
        importFeeds(lines + "/lot/3 rtsp://user:" + PASSWORD + "@\n").assertFailure("line 4");
        assertThat(runFeed("ls", "--json").parseJson()).isEmpty();
        importFeeds(lines).assertSuccess();
        importFeeds(lines).assertSuccess();
        assertThat(runFeed("ls", "/lot").getLines()).hasSize(3);
    }

    @Test
    void revealsNoPasswordAndLeavesNoChild() throws Exception {
        String address = startHostileServer();
        startCluster(1);
        cluster.commands()
                .runWithInput(
                        "http://user:%s@%s/refused\n"
                                .formatted(PASSWORD, address)
                                .getBytes(UTF_8),
                        "feed",
                        "add",
                        "/refused",
                        "--source",
                        "-")
                .assertSuccess();
        addFeed("/missing", "http://%s/missing?password=%s".formatted(address, PASSWORD));
        addFeed("/silent", "http://user:%s@%s/silent".formatted(PASSWORD, address));
        var muteCamera = resources.register(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
        addFeed("/mute", "rtsp://127.0.0.1:%d/stream".formatted(muteCamera.getLocalPort()));
        waitForState("/refused", IngestState.PASSWORD_REFUSED);
        waitForState("/missing", IngestState.CAMERA_UNREACHABLE);
        waitForState("/silent", IngestState.CAMERA_SILENT);
        waitForState("/mute", IngestState.CAMERA_SILENT);
        var children = new ArrayList<ProcessHandle>();
        waitUntil("a child runs", () -> children.addAll(listChildren()));

        var texts = new ArrayList<String>();
        children.forEach(child -> texts.add(child.info().commandLine().orElse("")));
        for (String command : List.of("feed ls --json", "feed show /missing", "admin status", "admin audit")) {
            texts.add(cluster.commands().runCommand(command.split(" ", -1)).getText());
        }
        texts.add(runFeed("add", "/other", "rtsp://user:%s@camera/stream".formatted(PASSWORD))
                .stderr());
        for (LocalNode node : cluster.nodes().getNodes()) {
            texts.add(Files.readString(node.getLogFile()));
        }
        try (Stream<Path> files = Files.walk(getServer().getDataDirectory())) {
            for (Path file : files.filter(path -> path.endsWith("feed")).toList()) {
                texts.add(new String(Files.readAllBytes(file), UTF_8));
            }
        }
        assertThat(String.join("\n", texts)).contains("change_feeds", "401").doesNotContain(PASSWORD);

        getServer().kill();
        waitUntil(
                "the children have exited",
                () -> children.stream()
                        .allMatch(child -> !child.isAlive()
                                || ProcessStat.readStat(child.pid())
                                        .filter(ProcessStat::isZombie)
                                        .isPresent()));
    }

    @Test
    void sourceCannotNameLocalFile() throws Exception {
        String address = startHostileServer();
        startCluster(1);
        List<String> names = List.of("playlist.m3u8", "script.ffconcat", "redirect");

        for (String name : names) {
            addFeed("/" + name, "http://%s/%s".formatted(address, name));
        }

        for (String name : names) {
            waitUntil(name + " has failed", () -> {
                var status = cluster.client().getIngestClient().getFeed("/" + name);
                return status.getReceiversCount() > 0
                        && !status.getReceivers(0).getLastError().isEmpty();
            });
            assertThat(cluster.client().listDirectory("/" + name)).isEmpty();
        }
    }

    @Test
    void tokenOfIngestServerOnlyRecords() throws Exception {
        startCluster(1);
        cluster.client().createFile("/footage").close();

        LeaseFsClient client = cluster.client()
                .withToken(Token.readFile(cluster.nodes().getDirectory().resolve("ingest.token")));

        assertThatThrownBy(() -> client.openFile("/footage")).isInstanceOf(PermissionDeniedException.class);
        assertThatThrownBy(() -> client.deletePath("/footage", false)).isInstanceOf(PermissionDeniedException.class);
        assertThatThrownBy(() -> client.getIngestClient().removeFeed("/camera"))
                .isInstanceOf(PermissionDeniedException.class);
        assertThatThrownBy(() -> client.getIngestClient().listFeeds("/")).isInstanceOf(PermissionDeniedException.class);
    }

    /** Its playlist, script and redirect name a local clip that would play. */
    private String startHostileServer() throws Exception {
        byte[] clip = Clips.encodeClip(8, Clips.H264_AND_AAC + Clips.MPEG_TS);
        String fileUrl = "file://" + Files.write(directory.resolve("local.ts"), clip);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            if (path.equals("/silent")) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(clip);
                exchange.getResponseBody().flush();
                return;
            }
            try (exchange) {
                exchange.getResponseHeaders().add("Location", fileUrl);
                switch (path) {
                    case "/refused" -> exchange.sendResponseHeaders(401, -1);
                    case "/redirect" -> exchange.sendResponseHeaders(302, -1);
                    case "/missing" -> exchange.sendResponseHeaders(404, -1);
                    default -> {
                        String body = path.endsWith(".m3u8")
                                ? "#EXTM3U\n#EXT-X-TARGETDURATION:8\n#EXTINF:8,\n%s\n#EXT-X-ENDLIST\n"
                                : "ffconcat version 1.0\nfile '%s'\n";
                        exchange.getResponseHeaders().remove("Location");
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody()
                                .write(body.replace("%s", fileUrl).getBytes(UTF_8));
                    }
                }
            }
        });
        server.start();
        resources.register(() -> server.stop(0));
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    private LocalNode getServer() {
        return cluster.nodes().getIngestServers().getFirst();
    }

    private List<ProcessHandle> listChildren() {
        return ProcessHandle.of(getServer().findPid().orElseThrow())
                .orElseThrow()
                .children()
                .toList();
    }

    private CommandResult importFeeds(String lines) throws Exception {
        return cluster.commands().runWithInput(lines.getBytes(UTF_8), "feed", "import", "-");
    }

    private CommandResult runFeed(String... arguments) throws Exception {
        return cluster.commands()
                .runCommand(
                        Stream.concat(Stream.of("feed"), Stream.of(arguments)).toArray(String[]::new));
    }
}
