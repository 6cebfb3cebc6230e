package io.leasefs.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.leasefs.cli.common.Deadline;
import io.leasefs.cli.common.ProductVersion;
import io.leasefs.protocol.transport.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/guides/deployment.md with the archive's example configuration and its unit's command line: five metadata
 * servers, three chunk servers and a gateway, with TLS. Each machine becomes a loopback port and a directory.
 */
class DeploymentTest {
    private static final List<String> HOSTS =
            List.of("meta-1", "meta-2", "meta-3", "meta-4", "meta-5", "chunk-1", "chunk-2", "chunk-3", "gateway-1");
    private static final Pattern EXAMPLE_ADDRESS = Pattern.compile("(\\w+-\\d):\\d+");

    @TempDir
    static Path directory;

    private static Installation installation;
    private static PortRange ports;

    @BeforeAll
    static void deployCluster() throws Exception {
        ports = PortRange.reservePorts(HOSTS.size());
        installation = new Installation(directory, "leasefs");
        installation.runCommand("credentials", "create", "credentials", "--host", PortRange.LOOPBACK_HOST);
        var nodes = new ArrayList<Process>();
        for (String host : HOSTS) {
            nodes.add(startNode(host));
        }
        var deadline = new Deadline(Installation.TIMEOUT);
        for (String host : HOSTS) {
            Path logFile = directory.resolve(host + ".log");
            while (!Files.readString(logFile).contains("Started with")) {
                assertThat(nodes.get(HOSTS.indexOf(host)).isAlive())
                        .as(Files.readString(logFile))
                        .isTrue();
                deadline.waitForNextPoll(host + " has not started");
            }
        }
        writeConfigFile("client", "client");
        installation.runCommand("mkdir", "/cameras", "--config", "client.properties");
    }

    @AfterAll
    static void destroyCluster() throws Exception {
        installation.close();
        ports.close();
    }

    @Test
    void ffmpegRecordsAndPlaysOverHttps() throws Exception {
        String token = installation
                .runCommand(
                        "admin",
                        "token",
                        "create",
                        "door",
                        "--prefix",
                        "/cameras/door",
                        "--allow",
                        "read,write",
                        "--config",
                        "client.properties")
                .strip();
        String url = "https://camera:%s@%s/files/cameras/door/clip.ts".formatted(token, getAddress("gateway-1"));
        String options = " -tls_verify 1 -ca_file credentials/ca.crt -auth_type basic ";

        assertThat(runFfmpeg("-f lavfi -i testsrc2 -frames:v 250 -send_expect_100 1" + options + url))
                .isEmpty();
        assertThat(runFfmpeg("-xerror" + options + "-i " + url + "?follow -f framecrc -")
                        .lines())
                .filteredOn(line -> line.startsWith("0,"))
                .hasSize(250);
    }

    @Test
    void ingestServerRegistersOverTls() throws Exception {
        Files.writeString(
                directory.resolve("ingest.token"),
                installation.runCommand(
                        "admin token create ingest-1 --allow ingest --prefix / --config client.properties".split(" ")));
        Files.copy(directory.resolve("credentials/ca.crt"), directory.resolve("ca.crt"));
        startNode("ingest-1");

        installation.runCommand(
                "feed",
                "add",
                "/cameras/7",
                "--source",
                "rtsp://127.0.0.3:" + ports.getBasePort(),
                "--config",
                "client.properties");

        var deadline = new Deadline(Installation.TIMEOUT);
        while (!installation
                .runCommand("feed", "ls", "--config", "client.properties")
                .contains("camera_unreachable  ingest-1")) {
            deadline.waitForNextPoll(Files.readString(directory.resolve("ingest-1.log")));
        }
    }

    @Test
    void separateMavenProjectUsesClientAndHadoopAdapter() throws Exception {
        Path project = directory.resolve("consumer");
        installation.runProcess(new ProcessBuilder("cp", "-r", "src/test/resources/consumer", project.toString()));
        Path javaHome = Path.of(System.getenv().getOrDefault("JAVA17_HOME", System.getProperty("java.home")));
        var maven = new ProcessBuilder(
                "mvn",
                "--batch-mode",
                "--quiet",
                "-Dmaven.repo.local=" + createLocalRepository(),
                "-Dleasefs.home=" + installation.home,
                "-Dleasefs.version=" + ProductVersion.readVersion(),
                "-Dmdep.outputFile=classpath",
                "compile",
                "dependency:build-classpath");
        maven.environment().put("JAVA_HOME", javaHome.toString());
        maven.environment().remove("MAVEN_OPTS");
        installation.runProcess(maven.directory(project.toFile()));

        String classpath = Files.readString(project.resolve("classpath"));
        assertThat(Pattern.compile("/io/netty/netty-(?!tcnative)[^/]+/([^/]+)/")
                        .matcher(classpath)
                        .results()
                        .map(match -> match.group(1))
                        .distinct())
                .as("Netty versions")
                .hasSize(1);
        var program = new ProcessBuilder(
                javaHome.resolve("bin/java").toString(), "-cp", "target/classes:" + classpath, "Consumer");
        program.environment()
                .put("LEASEFS_CONFIG", directory.resolve("client.properties").toString());
        assertThat(installation.runProcess(program.directory(project.toFile()))).isEqualTo("written by the client");
    }

    private static Process startNode(String host) throws Exception {
        String role = host.startsWith("meta")
                ? "metadata-server"
                : host.startsWith("chunk") ? "chunk-server" : host.replaceAll("-.*", "");
        String configFile = host + ".properties";
        writeConfigFile(role, host);
        if (role.endsWith("-server")) {
            installation.runCommand(role, "--config", configFile, "--format-only");
        }
        Matcher execStart = Pattern.compile("(?m)^ExecStart=/opt/leasefs/bin/leasefs (.*)")
                .matcher(Files.readString(installation.home.resolve("systemd/leasefs@.service")));
        assertThat(execStart.find()).isTrue();
        String arguments = execStart
                .group(1)
                .replace("/etc/leasefs/%i.properties", configFile)
                .replace("%i", role);
        return installation.startProcess(installation
                .createCommand(arguments.split(" "))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(host + ".log").toFile()));
    }

    private static void writeConfigFile(String role, String host) throws IOException {
        String text = Files.readString(installation.home.resolve("etc/" + role + ".properties"))
                .replaceAll("(address|name)=\\w+-1", "$1=" + host)
                .replaceAll("0\\.0\\.0\\.0:74\\d\\d", getAddress(host))
                .replaceAll("/var/lib/leasefs|/mnt", host);
        Files.writeString(
                directory.resolve(host + ".properties"),
                EXAMPLE_ADDRESS
                        .matcher(text)
                        .replaceAll(match -> getAddress(match.group(1)))
                        .replace("monitoring.address=127.0.0.1", "monitoring.address=127.0.0.2"));
    }

    private static String getAddress(String host) {
        return PortRange.LOOPBACK_HOST + ":" + (ports.getBasePort() + HOSTS.indexOf(host));
    }

    private static String runFfmpeg(String arguments) throws Exception {
        return installation.runProcess(
                new ProcessBuilder(("ffmpeg -nostdin -v error " + arguments).split(" ")).directory(directory.toFile()));
    }

    /** Links all of Maven's local repository except LeaseFS, which must come from the archive. */
    private static Path createLocalRepository() throws IOException {
        Path source = Path.of(Installation.BUILD_PROPERTIES.getString("local.repository"));
        Path repository = directory.resolve("repository");
        Files.createDirectories(repository.resolve("io/leasefs"));
        for (Path parent : List.of(source, source.resolve("io"))) {
            for (Path group : MoreFiles.listFiles(parent)) {
                Path link = repository.resolve(source.relativize(group));
                if (Files.notExists(link)) {
                    Files.createSymbolicLink(link, group);
                }
            }
        }
        return repository;
    }
}
