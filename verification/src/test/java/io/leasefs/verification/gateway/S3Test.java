package io.leasefs.verification.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ObjectClient;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.error.OutcomeUnknownException;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.S3Credentials;
import io.leasefs.testkit.Conditions;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.RunningCommand;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** The S3 API over TLS, with real clients. Each knows only this gateway, and looks up no instance metadata. */
final class S3Test {
    private static final SeededContent CONTENT = new SeededContent(1);

    /** Above the size from which aws-cli downloads in parallel ranges. */
    private static final int LARGE_BYTES = (9 << 20) + 1;

    private static final String LARGE_URL = "s3://cameras/17/day/large.mp4";

    /** In key order, which differs from the order of names wherever a name extends that of a directory. */
    private static final List<String> KEYS = List.of(
            "17/12:00 é+&<%.ts",
            "17/day 2/a", "17/day-1.ts", "17/day.d/a", "17/day.d/b/c", "17/day/large.mp4", "17/day0");

    @AutoClose
    private static GatewayFixture gateway;

    private static String endpoint;
    private static Map<String, String> viewerKeys;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        gateway = new GatewayFixture(true, Duration.ofMinutes(10));
        for (String key : KEYS) {
            gateway.cluster.writeFile("/cameras/" + key, CONTENT, key.endsWith(".mp4") ? LARGE_BYTES : 100);
        }
        gateway.cluster.writeFile("/cameras/18/other.ts", CONTENT, 100);
        gateway.cluster.writeFile("/files/a.ts", CONTENT, 100);
        endpoint = gateway.cluster
                .commands()
                .runCommand(
                        "cluster",
                        "status",
                        "--json",
                        "--dir",
                        gateway.cluster.nodes().getDirectory().toString())
                .parseJson()
                .get("s3_url")
                .asText();
        viewerKeys = createKeys("viewer");
    }

    @Test
    void awsCliListsAndDownloads() throws Exception {
        Map<String, String> rootKeys = Splitter.on('\n')
                .omitEmptyStrings()
                .withKeyValueSeparator('=')
                .split(gateway.cluster.commands().runCommand("s3-credentials").getText());
        assertThat(runAws(rootKeys, "s3", "ls").assertSuccess().getText()).containsSubsequence("cameras", "files");
        assertThat(runAws(rootKeys, "s3", "ls", "--page-size", "1")
                        .assertSuccess()
                        .getText())
                .containsOnlyOnce(" cameras\n")
                .containsOnlyOnce(" files\n");
        assertThat(runAws(rootKeys, "s3", "cp", "s3://files/a.ts", "-").stdout().size())
                .isEqualTo(100);
        assertError(runAws(rootKeys, "s3", "ls", "s3://missing"), "NoSuchBucket");
        assertError(runAws(rootKeys, "s3", "sync", "s3://missing/17", directory + "/none"), "NoSuchBucket");

        runAws(viewerKeys, "s3", "sync", "s3://cameras/17", directory + "/copy").assertSuccess();
        assertCopy(directory.resolve("copy"));
        assertThat(runAws(viewerKeys, "s3", "sync", "s3://cameras/17", directory + "/copy")
                        .assertSuccess()
                        .getText())
                .isEmpty();
    }

    @Test
    void listingIncludesOpenFileThatIsRenamedWhileItsLengthIsUnknown() throws Exception {
        LeaseFsClient client = gateway.cluster.client();
        client.createDirectory("/renaming/d", true);
        try (var output = client.createFile("/renaming/d/a")) {
            output.write(new byte[123]);
            output.flush();
            assertThat(startListing(client.getS3Credentials(), "/renaming?prefix=d%2F")
                            .get()
                            .getText())
                    .contains("<Size>123</Size>");
            assertThat(listDuringRename("/renaming", "/renaming/d/a", "/renaming/d/b"))
                    .containsOnlyOnce("<Size>123</Size>");
        }
    }

    @Test
    void listingIncludesKeyWhoseOpenFileIsReplaced() throws Exception {
        LeaseFsClient client = gateway.cluster.client();
        client.createDirectory("/replacing/d", true);
        gateway.cluster.writeFile("/replacing/new", CONTENT, 100);
        var output = client.createFile("/replacing/d/a");
        output.write(1);
        output.flush();

        assertThat(listDuringRename("/replacing", "/replacing/new", "/replacing/d/a"))
                .containsOnlyOnce("<Key>d/a</Key>");
    }

    @Test
    void listingOfRenamedDirectoryHasAllKeysOrNone() throws Exception {
        gateway.cluster.writeFile("/leaving/d/closed", CONTENT, 100);
        try (var output = gateway.cluster.client().createFile("/leaving/d/open")) {
            output.write(1);
            output.flush();

            String listing = listDuringRename("/leaving", "/leaving/d", "/leaving/e");

            assertThat(listing).contains("<ListBucketResult");
            assertThat(listing.contains("d/open")).isEqualTo(listing.contains("d/closed"));
        }
    }

    @Test
    void listingWithResolvedLengthIncludesKeyCreatedBeforeIt() throws Exception {
        gateway.cluster.client().createDirectory("/growing/d", true);
        gateway.cluster.writeFile("/growing/new", CONTENT, 100);

        assertThat(listDuringRename("/growing", "/growing/new", "/growing/d/new"))
                .contains("<Key>d/0</Key>", "<Size>1</Size>", "<Key>d/new</Key>");
    }

    /** Lists the prefix "d/", and renames a path while the lengths of the open files are unknown. */
    private String listDuringRename(String bucket, String sourcePath, String targetPath) throws Exception {
        LeaseFsClient client = gateway.cluster.client();
        List<LocalNode> chunkServers = gateway.cluster.nodes().getChunkServers();
        // The listing waits for this file, and reaches the others after the rename. A running writer would seal its
        // chunk.
        RunningCommand writer =
                gateway.cluster.commands().startCommand("record", bucket + "/d/0", "--flush-bytes", "1");
        writer.writeInput(new byte[] {1});
        writer.waitForAcknowledgement(1);
        writer.sendSignal("KILL");
        writer.waitForExit();
        FutureTask<CommandResult> response;
        try {
            for (LocalNode server : chunkServers) {
                server.pause();
            }
            response = startListing(client.getS3Credentials(), bucket + "?prefix=d%2F");
            Conditions.waitUntil(
                    "the listing waits for the lengths",
                    () -> dumpGatewayThreads().contains("ResolvedListing.resolveLengths"));
            try {
                client.renamePath(sourcePath, targetPath, true);
            } catch (OutcomeUnknownException _) {
                // The paused servers cannot confirm the fence of a replaced file.
                assertThat(client.listTrashPage(targetPath, null).getEntriesList())
                        .hasSize(1);
                assertThatThrownBy(() -> client.getStatus(sourcePath)).isInstanceOf(NotFoundException.class);
            }
        } finally {
            for (LocalNode server : chunkServers) {
                server.resume();
            }
        }
        return response.get().getText();
    }

    private String dumpGatewayThreads() throws Exception {
        Path file = directory.resolve("threads");
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        runClient(new ProcessBuilder(
                        jcmd,
                        Long.toString(gateway.node.findPid().orElseThrow()),
                        "Thread.dump_to_file",
                        "-overwrite",
                        file.toString()))
                .assertSuccess();
        return Files.readString(file);
    }

    @Test
    void listingOfBucketThatIsRenamedIsWholeOrFails() throws Exception {
        LeaseFsClient client = gateway.cluster.client();
        // A recursive listing asks the leader once for each directory before it reaches the only key.
        for (int index = 0; index < 200; index++) {
            client.createDirectory("/moving-0/" + index, true);
        }
        gateway.cluster.writeFile("/moving-0/last/a.ts", CONTENT, 0);
        S3Credentials keys = client.getS3Credentials();
        for (int index = 0; index < 20; index++) {
            String bucket = "/moving-" + index;
            var response = startListing(keys, bucket);
            Thread.sleep(10L * index);

            client.renamePath(bucket, "/moving-" + (index + 1), false);

            assertThat(response.get().getText()).containsAnyOf("<Key>last/a.ts</Key>", "NoSuchBucket");
        }
    }

    @Test
    void awsCliPagesInKeyOrder() throws Exception {
        assertThat(listKeys("list-objects-v2", "--prefix", "17/")).isEqualTo(KEYS);
        assertThat(listKeys("list-objects-v2", "--prefix", "17/day", "--start-after", "17/day.d/a"))
                .isEqualTo(KEYS.subList(4, 7));
        assertThat(listKeys("list-objects", "--prefix", "17/day", "--delimiter", "/"))
                .containsExactly("17/day-1.ts", "17/day0", "17/day 2/", "17/day.d/", "17/day/");
    }

    @Test
    void awsCliUploadsMovesAndDeletes() throws Exception {
        Map<String, String> keys = Splitter.on('\n')
                .omitEmptyStrings()
                .withKeyValueSeparator('=')
                .split(gateway.cluster
                        .commands()
                        .runCommand("s3-credentials", "--write")
                        .getText());
        Path source = Files.createDirectory(directory.resolve("source"));
        Files.write(source.resolve("large.mp4"), CONTENT.generateBytes(0, LARGE_BYTES));
        Files.write(source.resolve("é+ small.ts"), CONTENT.generateBytes(0, 100));

        runAws(keys, "s3", "mb", "s3://proxies").assertSuccess();
        runAws(keys, "s3", "sync", source.toString(), "s3://proxies/new").assertSuccess();
        runAws(keys, "s3", "mv", "--recursive", "s3://proxies/new", "s3://proxies/done")
                .assertSuccess();

        assertThat(gateway.cluster.verifyFile("/proxies/done/large.mp4", CONTENT))
                .isEqualTo(LARGE_BYTES);
        assertThat(gateway.cluster.verifyFile("/proxies/done/é+ small.ts", CONTENT))
                .isEqualTo(100);
        assertThat(gateway.cluster.client().listDirectory("/proxies")).hasSize(1);
        runAws(keys, "s3", "rb", "--force", "s3://proxies").assertSuccess();
        assertThat(gateway.cluster.client().listTrashPage("/proxies", null).getEntriesCount())
                .isEqualTo(4);
    }

    @Test
    void rcloneSynchronizesByChecksum() throws Exception {
        S3Credentials keys = new ObjectClient(gateway.cluster.client()).getWriteCredentials();
        Path source = Files.createDirectory(directory.resolve("source"));
        ProcessBuilder sync = createRclone("sync", "--checksum", source.toString(), "leasefs:synchronized");
        sync.environment().put("RCLONE_CONFIG_LEASEFS_ACCESS_KEY_ID", keys.getAccessKeyId());
        sync.environment().put("RCLONE_CONFIG_LEASEFS_SECRET_ACCESS_KEY", keys.getSecretAccessKey());

        for (byte[] content : List.of(new byte[100], CONTENT.generateBytes(0, 100))) {
            Files.write(source.resolve("a"), content);
            runClient(sync).assertSuccess();
        }

        assertThat(gateway.cluster.verifyFile("/synchronized/a", CONTENT)).isEqualTo(100);
    }

    @Test
    void awsCliGetsS3Errors() throws Exception {
        assertError(runAws(viewerKeys, "s3", "ls", "s3://cameras/18/"), "AccessDenied");
        assertError(runAws(viewerKeys, "s3", "rm", LARGE_URL), "AccessDenied");
        assertError(
                runAws(
                        viewerKeys,
                        "s3",
                        "cp",
                        Files.write(directory.resolve("a"), new byte[1 << 20]).toString(),
                        LARGE_URL),
                "AccessDenied");
        assertError(
                runAws(viewerKeys, "s3api", "get-object-acl", "--bucket", "cameras", "--key", "17/day0"),
                "NotImplemented");
        assertError(
                runAws(viewerKeys, "s3api", "get-object", "--bucket", "cameras", "--key", "17/day", directory + "/b"),
                "NoSuchKey");
        assertError(
                runAws(Map.of("AWS_ACCESS_KEY_ID", "viewer", "AWS_SECRET_ACCESS_KEY", "wrong"), "s3", "ls"),
                "SignatureDoesNotMatch");
    }

    @Test
    void presignedUrlServesOneObjectUntilItExpiresOrItsTokenIsRevoked() throws Exception {
        Map<String, String> keys = createKeys("sharer");
        // aws-cli 1 presigns with Signature Version 2 for us-east-1, and with version 4 for this region.
        String shortUrl = runAws(keys, "s3", "presign", LARGE_URL, "--expires-in", "1", "--region", "auto")
                .getText()
                .strip();
        String url = runAws(keys, "s3", "presign", LARGE_URL, "--region", "auto")
                .getText()
                .strip();
        String defaultUrl = runAws(keys, "s3", "presign", "s3://cameras/" + KEYS.getFirst())
                .getText()
                .strip();
        assertThat(gateway.sendRequest(createRequest(defaultUrl)).body()).isEqualTo(CONTENT.generateBytes(0, 100));
        assertError(createRequest(defaultUrl.replace(".ts?", ".mp4?")), 403, "SignatureDoesNotMatch");

        HttpResponse<byte[]> range = gateway.sendRequest(createRequest(url).header("Range", "bytes=5000000-5000099"));
        assertThat(range.statusCode()).isEqualTo(206);
        assertThat(range.body()).isEqualTo(CONTENT.generateBytes(5_000_000, 100));
        String entityTag = GatewayFixture.getHeader(range, "ETag");
        assertThat(gateway.sendRequest(createRequest(url).header("If-None-Match", entityTag))
                        .statusCode())
                .isEqualTo(304);
        assertError(createRequest(url).header("If-Match", "\"other\""), 412, "PreconditionFailed");
        assertError(createRequest(url).header("Range", "bytes=" + LARGE_BYTES + "-"), 416, "InvalidRange");
        assertError(createRequest(url.replace("day/large.mp4", "day0")), 403, "SignatureDoesNotMatch");
        assertError(createRequest(url.replace("Expires=3600", "Expires=7200")), 403, "SignatureDoesNotMatch");
        assertError(createRequest(url.substring(0, url.indexOf('?'))), 403, "AccessDenied");

        Conditions.waitUntil(
                "the URL has expired",
                () -> gateway.sendRequest(createRequest(shortUrl).header("Range", "bytes=0-0"))
                                .statusCode()
                        != 206);
        assertError(createRequest(shortUrl), 403, "expired");
        gateway.cluster.client().revokeToken("sharer");
        assertError(createRequest(url), 403, "revoked");
        assertError(createRequest(defaultUrl), 403, "revoked");
    }

    @Test
    void rcloneListsKeysThatXmlCannotRepresent() throws Exception {
        List<String> names = List.of("a\ufffe", "b\uffff", "c");
        for (String name : names) {
            gateway.cluster.writeFile("/noncharacters/" + name, CONTENT, 1);
        }
        S3Credentials keys = gateway.cluster.client().getS3Credentials();
        ProcessBuilder rclone = createRclone("lsf", "leasefs:noncharacters");
        rclone.environment().put("RCLONE_CONFIG_LEASEFS_ACCESS_KEY_ID", keys.getAccessKeyId());
        rclone.environment().put("RCLONE_CONFIG_LEASEFS_SECRET_ACCESS_KEY", keys.getSecretAccessKey());

        assertThat(runClient(rclone).assertSuccess().getLines()).isEqualTo(names);
    }

    @Test
    void nameThatXmlCannotRepresentBreaksNoOtherResponse() throws Exception {
        gateway.cluster.client().createDirectory("/bucket\uffff", false);
        S3Credentials keys = gateway.cluster.client().getS3Credentials();

        assertThat(startListing(keys, "/").get().getText())
                .contains("<Name>cameras</Name>")
                .doesNotContain("<Name>bucket", "&#");
        assertThat(startListing(keys, "/cameras/a%EF%BF%BF").get().getText())
                .contains("NoSuchKey")
                .doesNotContain("&#");
    }

    @Test
    void rcloneCopiesAndMounts() throws Exception {
        runClient(createRclone("copy", "leasefs:cameras/17", directory + "/copy"))
                .assertSuccess();
        assertCopy(directory.resolve("copy"));

        Path mountPoint = Files.createDirectory(directory.resolve("mount"));
        Process mount = gateway.cluster
                .commands()
                .startProcess(createRclone("mount", "--read-only", "leasefs:cameras/17", mountPoint.toString())
                        .redirectErrorStream(true)
                        .redirectOutput(directory.resolve("log").toFile()));
        try {
            Conditions.waitUntil("rclone has mounted", () -> {
                assertThat(mount.isAlive())
                        .as(Files.readString(directory.resolve("log")))
                        .isTrue();
                return Files.exists(mountPoint.resolve("day0"));
            });
            try (var channel = FileChannel.open(mountPoint.resolve("day/large.mp4"))) {
                ByteBuffer buffer = ByteBuffer.allocate(1000);
                channel.read(buffer, 7_000_000);
                assertThat(buffer.array()).isEqualTo(CONTENT.generateBytes(7_000_000, 1000));
            }
            assertCopy(mountPoint);
        } finally {
            // rclone unmounts on SIGTERM.
            mount.destroy();
            mount.waitFor();
        }
    }

    @Test
    @EnabledIfEnvironmentVariable(
            named = "S3FS_PYTHON",
            matches = ".+",
            disabledReason = "needs a Python that has s3fs")
    void s3fsGlobsAndSeeks() throws Exception {
        ProcessBuilder python = createClient(
                viewerKeys, List.of(System.getenv("S3FS_PYTHON"), "src/test/resources/read_with_s3fs.py", endpoint));

        assertThat(runClient(python).assertSuccess().getLines())
                .containsExactly(
                        "cameras",
                        "cameras/17/day/large.mp4",
                        "True False",
                        LARGE_BYTES + " "
                                + Hashing.sha256().hashBytes(CONTENT.generateBytes(LARGE_BYTES - 1000, 1000)));
    }

    private static Map<String, String> createKeys(String tokenName) throws IOException {
        LeaseFsClient root = gateway.cluster.client();
        S3Credentials keys = root.withToken(
                        root.createToken(tokenName, Set.of(Permission.READ), List.of("/cameras/17")))
                .getS3Credentials();
        return Map.of("AWS_ACCESS_KEY_ID", keys.getAccessKeyId(), "AWS_SECRET_ACCESS_KEY", keys.getSecretAccessKey());
    }

    /** Returns the keys and then the common prefixes of all pages, of one entry each. */
    private List<String> listKeys(String... arguments) throws Exception {
        var command = new ArrayList<>(List.of("s3api"));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--bucket", "cameras", "--page-size", "1"));
        JsonNode listing = new ObjectMapper()
                .readTree(runAws(viewerKeys, command.toArray(String[]::new))
                        .assertSuccess()
                        .getText());
        var keys = new ArrayList<>(listing.findValuesAsText("Key"));
        keys.addAll(listing.path("CommonPrefixes").findValuesAsText("Prefix"));
        return keys;
    }

    private FutureTask<CommandResult> startListing(S3Credentials keys, String bucket) {
        var response = new FutureTask<>(() -> runClient(createClient(
                Map.of(),
                List.of(
                        "curl",
                        "--silent",
                        "--cacert",
                        getAuthorityFile(),
                        "--aws-sigv4",
                        "aws:amz:us-east-1:s3",
                        "--user",
                        keys.getAccessKeyId() + ":" + keys.getSecretAccessKey(),
                        endpoint + bucket))));
        Thread.ofVirtual().start(response);
        return response;
    }

    private CommandResult runAws(Map<String, String> keys, String... arguments) throws Exception {
        var command = new ArrayList<>(List.of("aws", "--endpoint-url", endpoint));
        command.addAll(List.of(arguments));
        return runClient(createClient(keys, command));
    }

    private ProcessBuilder createRclone(String... arguments) {
        var command = new ArrayList<>(List.of("rclone", "--ca-cert", getAuthorityFile()));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = createClient(
                Map.of(
                        "RCLONE_CONFIG_LEASEFS_TYPE",
                        "s3",
                        "RCLONE_CONFIG_LEASEFS_PROVIDER",
                        "Other",
                        "RCLONE_CONFIG_LEASEFS_ENDPOINT",
                        endpoint,
                        "RCLONE_CONFIG_LEASEFS_ACCESS_KEY_ID",
                        viewerKeys.get("AWS_ACCESS_KEY_ID"),
                        "RCLONE_CONFIG_LEASEFS_SECRET_ACCESS_KEY",
                        viewerKeys.get("AWS_SECRET_ACCESS_KEY")),
                command);
        // rclone fails if this is set.
        builder.environment().remove("AWS_CA_BUNDLE");
        return builder;
    }

    private ProcessBuilder createClient(Map<String, String> variables, List<String> command) {
        var builder = new ProcessBuilder(command);
        builder.environment().keySet().retainAll(Set.of("PATH"));
        builder.environment().putAll(variables);
        builder.environment()
                .putAll(Map.of(
                        "HOME",
                        directory.toString(),
                        "LC_ALL",
                        "C.UTF-8",
                        "AWS_EC2_METADATA_DISABLED",
                        "true",
                        "AWS_DEFAULT_REGION",
                        "us-east-1",
                        "AWS_CA_BUNDLE",
                        getAuthorityFile()));
        return builder;
    }

    private static CommandResult runClient(ProcessBuilder builder) throws Exception {
        return gateway.cluster.commands().runCommand(builder);
    }

    private static String getAuthorityFile() {
        return gateway.cluster.nodes().getCredentials().getAuthorityFile().toString();
    }

    private static HttpRequest.Builder createRequest(String url) {
        return HttpRequest.newBuilder(URI.create(url));
    }

    private static void assertError(HttpRequest.Builder request, int expectedStatus, String expectedText)
            throws Exception {
        HttpResponse<byte[]> response = gateway.sendRequest(request);
        assertThat(new String(response.body(), UTF_8)).contains("<Error>", expectedText);
        assertThat(response.statusCode()).isEqualTo(expectedStatus);
    }

    private static void assertError(CommandResult result, String expectedCode) {
        assertThat(result.stderr()).contains("(" + expectedCode + ")");
    }

    private static void assertCopy(Path copy) throws IOException {
        try (Stream<Path> files = Files.walk(copy)) {
            assertThat(files.filter(Files::isRegularFile).map(file -> "17/" + copy.relativize(file)))
                    .containsExactlyInAnyOrderElementsOf(KEYS);
        }
        assertThat(Files.readAllBytes(copy.resolve("day/large.mp4"))).isEqualTo(CONTENT.generateBytes(0, LARGE_BYTES));
    }
}
