package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leasefs.client.FileStatus;
import io.leasefs.client.ListingPage;
import io.leasefs.protocol.FilePath;
import io.leasefs.testkit.SeededContent;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileCommandTest {
    private static final SeededContent CONTENT = new SeededContent(1);
    private static final int LENGTH = 3_000_001;
    private static final byte[] BYTES = CONTENT.generateBytes(0, LENGTH);

    @AutoClose
    private static TestCluster cluster;

    private static CommandRunner commands;

    @TempDir
    Path localDirectory;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.startCluster(TestCluster.MINIMAL_SETTINGS);
        commands = cluster.commands();
        cluster.writeFile("/sample", CONTENT, LENGTH);
    }

    @Test
    void putCopiesFilesAndReplacesOnlyOnRequest() throws Exception {
        String localFile = Files.write(localDirectory.resolve("clip.ts"), BYTES).toString();
        commands.runCommand("put", localFile, "/put/").assertSuccess();
        assertThat(cluster.verifyFile("/put/clip.ts", CONTENT)).isEqualTo(LENGTH);

        commands.runCommand("put", localFile, "/put").assertFailure("/put/clip.ts", "--overwrite");
        commands.runCommand("put", "-f", "-", "/put/clip.ts").assertSuccess();
        assertThat(cluster.client().getStatus("/put/clip.ts").length()).isZero();

        commands.runCommand("put", localFile + ".missing", "/put/new").assertFailure("clip.ts.missing", "No such file");
        commands.runCommand("put", localDirectory.toString(), "/put/new").assertFailure("Is a directory");
    }

    @Test
    void putRefusesNamesThatAreNotUtf8() throws Exception {
        runScript("mkdir names; touch names/$'caf\\xe8' names/$'caf\\xe9' names/tea; leasefs put -r -f names /names")
                .assertFailure("its name is not UTF-8");

        assertThat(cluster.client().listDirectory("/names")).hasSize(1);
    }

    @Test
    void putFailsWithClosedStdin() throws Exception {
        runScript("leasefs put - /closed-stdin <&-").assertFailure("Bad file descriptor");
        runScript("leasefs put /dev/stdin /closed-stdin <&-").assertFailure("Bad file descriptor");
    }

    @Test
    void getToThePathOfStdoutUsesTheDescriptor() throws Exception {
        runScript("{ printf a; leasefs get /sample /dev/stdout; printf b; } > joined")
                .assertSuccess();

        assertThat(localDirectory.resolve("joined")).hasSize(LENGTH + 2);
        runScript("leasefs get /sample /dev/stdout >&-").assertFailure("Bad file descriptor");
    }

    @Test
    void getWritesOnlyWhereItWasTold() throws Exception {
        cluster.client().createDirectory("/empty-target", true);
        runScript("leasefs get /sample exports/").assertFailure("Not a directory");
        assertThat(runScript("leasefs get -r /empty-target ''").exitCode()).isEqualTo(2);
        runScript("{ printf a; leasefs get /sample /dev/stdout; printf b; } >> out")
                .assertSuccess();

        assertThat(localDirectory.resolve("out")).hasSize(LENGTH + 2);
    }

    @Test
    void getCopiesTheOtherDirectoriesBesideOneThatCannotBeCreated() throws Exception {
        cluster.client().createDirectory("/blocked/a", true);
        cluster.client().createDirectory("/blocked/b", true);

        runScript("mkdir blocked; touch blocked/a; leasefs get -r /blocked .").assertFailure("cannot copy /blocked/a");

        assertThat(localDirectory.resolve("blocked/b")).isDirectory();
    }

    @Test
    void getFailsIfDirectoryIsRenamedDuringTheCopy() throws Exception {
        // Opening a pipe blocks a copy. With 16 large copies blocked, the traversal waits before it lists /moving/z.
        for (int index = 0; index < 17; index++) {
            cluster.writeFile("/moving/a" + index, CONTENT, 1 << 20);
        }
        cluster.client().createDirectory("/moving/0", true);
        cluster.writeFile("/moving/z/file", CONTENT, 1);

        runScript("""
                mkdir moving; mkfifo moving/a{0..16}
                leasefs get -r -q /moving . &
                copy=$!
                until [[ -d moving/0 ]]; do sleep 0.05; done
                leasefs mv /moving/z /moving/1
                for pipe in moving/a*; do cat $pipe >/dev/null & done
                wait $copy""").assertFailure("skipped the rest of /moving/z");
    }

    private CommandResult runScript(String script) throws Exception {
        ProcessBuilder builder = commands.createProcessBuilder().directory(localDirectory.toFile());
        return commands.runCommand(builder.command(
                "bash",
                "-c",
                "leasefs() { \"$0\" \"$@\"; }; " + script,
                builder.command().getFirst()));
    }

    @Test
    void putIsInvisibleUntilItEndsAndReportsProgress() throws Exception {
        cluster.client().createDirectory("/atomic", false);
        RunningCommand finishedPut = commands.startCommand("put", "-", "/atomic/finished");
        RunningCommand terminatedPut = commands.startCommand("put", "-", "/atomic/terminated");
        finishedPut.writeInput(BYTES);
        terminatedPut.writeInput(BYTES);
        waitUntil("progress is reported", () -> finishedPut.getErrorText().contains("Copied 2.9MiB"));
        assertThat(cluster.client().listDirectory("/atomic")).isEmpty();

        terminatedPut.sendSignal("TERM");
        assertThat(terminatedPut.waitForExit().exitCode()).isNotZero();
        finishedPut.closeInput();
        assertThat(finishedPut.waitForExit().assertSuccess().getText()).isEmpty();
        assertThat(listNames("/atomic")).containsExactly("finished");
        assertThat(cluster.verifyFile("/atomic/finished", CONTENT)).isEqualTo(LENGTH);
    }

    @Test
    void getCopiesToFileDirectoryAndStdout() throws Exception {
        Path existingFile = Files.writeString(localDirectory.resolve("existing"), "old");
        commands.runCommand("get", "/missing", existingFile.toString()).assertFailure("/missing");
        assertThat(existingFile).hasContent("old");

        commands.runCommand("get", "/sample", existingFile.toString()).assertSuccess();
        commands.runCommand("get", "/sample", localDirectory.toString()).assertSuccess();
        assertThat(localDirectory.toFile().list()).containsExactlyInAnyOrder("existing", "sample");
        assertThat(Files.readAllBytes(existingFile)).isEqualTo(BYTES);
        assertThat(Files.readAllBytes(localDirectory.resolve("sample"))).isEqualTo(BYTES);
        assertThat(commands.runCommand("get", "/sample", "-").stdout().toByteArray())
                .isEqualTo(BYTES);

        commands.runCommand("get", "/sample", localDirectory + "/absent/file").assertFailure("absent", "No such file");
    }

    @Test
    void copiesTreeInAndOutAndContinuesAfterAFailedFile() throws Exception {
        Path source = localDirectory.resolve("tree");
        Files.createDirectories(source.resolve("empty"));
        Files.write(Files.createDirectories(source.resolve("a/b")).resolve("12:00 é.ts"), BYTES);
        for (int index = 0; index < 40; index++) {
            Files.writeString(source.resolve("a/" + index), "text " + index);
        }
        commands.runCommand("put", "-r", source.toString(), "/trees/").assertSuccess();
        Files.writeString(source.resolve("new"), "new");
        commands.runCommand("put", "-r", source + "/.", "/trees/tree").assertFailure("/trees/tree/a/7", "--overwrite");

        Path copy = localDirectory.resolve("copy");
        commands.runCommand("get", "-r", "/trees/tree", copy.toString()).assertSuccess();
        assertThat(new ProcessBuilder("diff", "-r", source.toString(), copy.toString())
                        .start()
                        .waitFor())
                .isZero();
    }

    @Test
    void copiesTargetsOfSymbolicLinksInTreeOnlyOnRequest() throws Exception {
        Path source = Files.createDirectory(localDirectory.resolve("tree"));
        Path outside = Files.createDirectory(localDirectory.resolve("outside"));
        Files.writeString(source.resolve("own"), "own");
        Files.createSymbolicLink(source.resolve("file-link"), Files.writeString(outside.resolve("secret"), "secret"));
        Files.createSymbolicLink(source.resolve("directory-link"), outside);
        String rootLink = Files.createSymbolicLink(localDirectory.resolve("root-link"), source)
                .toString();

        commands.runCommand("put", "-r", rootLink, "/without-links")
                .assertFailure("file-link", "directory-link", "--dereference");
        commands.runCommand("put", "-r", "-L", rootLink, "/with-links").assertSuccess();

        assertThat(commands.runCommand("ls", "-R", "/without-links").getLines()).containsExactly("/without-links/own");
        assertThat(commands.runCommand("ls", "-R", "/with-links").getLines())
                .contains("/with-links/own", "/with-links/file-link", "/with-links/directory-link/secret");
    }

    @Test
    void traversesTheLongestPathAndReportsALongerOne() throws Exception {
        String path = "/d".repeat(FilePath.MAX_PATH_BYTES / 2);
        cluster.writeFile(path, CONTENT, 5);

        assertThat(commands.runCommand("du", "-s", "/d").assertSuccess().getText())
                .isEqualTo("5\t/d\n");
        assertThat(commands.runCommand("ls", "-R", "/d").assertSuccess().getLines())
                .hasSize(2047)
                .endsWith(path);
        assertThat(commands.runCommand("fsck", "/d").getText()).contains("1 files, 1 chunks");

        String longName = "/" + "n".repeat(200);
        cluster.client().createDirectory(longName, false);
        cluster.client().renamePath("/d", longName + "/d", false);
        cluster.writeFile(longName + "/later", CONTENT, 7);
        CommandResult usage = commands.runCommand("du", longName);
        CommandResult check = commands.runCommand("fsck", longName);

        usage.assertFailure("skipped " + longName + "/d/d", "longer than 4096 bytes");
        assertThat(usage.getLines()).endsWith(">=7\t" + longName);
        assertThat(commands.runCommand("du", "-s", longName).assertSuccess().getText())
                .isEqualTo("12\t" + longName + "\n");
        check.assertFailure("skipped " + longName + "/d/d");
        assertThat(check.getText()).contains("1 files, 1 chunks");
        cluster.client().deletePathPermanently(longName, true);
    }

    @Test
    void endsPagedListingWhenFileReplacesItsDirectory() throws Exception {
        cluster.client().createDirectory("/replaced/a", true);
        cluster.client().createDirectory("/replaced/b", true);
        assertThat(cluster.client().listDirectoryPage("/replaced", "", 1, false).hasMore())
                .isTrue();
        cluster.client().deletePath("/replaced", true);
        cluster.writeFile("/replaced", CONTENT, 1);

        assertThat(cluster.client().listDirectoryPage("/replaced", "a", 1, false))
                .isEqualTo(new ListingPage(List.of(), false, true));
    }

    @Test
    void catPrintsEveryReadablePathAndReportsTheOthers() throws Exception {
        CommandResult result = commands.runCommand("cat", "/missing", "/sample", "/");
        result.assertFailure("/missing", "directory");
        assertThat(result.stdout().toByteArray()).isEqualTo(BYTES);
    }

    @Test
    void closedStdoutPipeIsSilentAndFullStdoutFails() throws Exception {
        Process process = commands.startProcess(commands.createProcessBuilder("cat", "/sample"));
        assertThat(process.getInputStream().readNBytes(10)).isEqualTo(CONTENT.generateBytes(0, 10));
        process.getInputStream().close();
        assertThat(process.getErrorStream().readAllBytes()).isEmpty();
        assertThat(process.waitFor()).isEqualTo(141);
        // The pipe is closed before the command starts, so its first line cannot be written.
        ProcessBuilder check = commands.createProcessBuilder("fsck", "/sample");
        check.command().addAll(0, List.of("bash", "-c", "read -r; exec \"$@\"", "-"));
        process = commands.startProcess(check);
        process.getInputStream().close();
        process.getOutputStream().close();
        assertThat(process.waitFor()).isEqualTo(141);

        commands.runCommand(commands.createProcessBuilder("cat", "/sample").redirectOutput(new File("/dev/full")))
                .assertFailure("stdout", "No space left");
    }

    @Test
    void tailFollowsFlushesUntilFileCloses() throws Exception {
        RunningCommand follower;
        try (OutputStream output = cluster.client().createFile("/followed")) {
            output.write(BYTES, 0, 1000);
            output.flush();
            follower = commands.startCommand("tail", "-f", "/followed");
            waitUntil("the first flush is printed", () -> follower.getOutputSize() == 1000);
            output.write(BYTES, 1000, 2_000_000);
            output.flush();
            output.write(BYTES, 2_001_000, LENGTH - 2_001_000);
            waitUntil("the second flush is printed", () -> follower.getOutputSize() == 2_001_000);

            JsonNode status = commands.runCommand("stat", "/followed", "--json").parseJson();
            assertThat(status.get("path").asText()).isEqualTo("/followed");
            assertThat(status.get("type").asText()).isEqualTo("file");
            assertThat(status.get("length").longValue()).isEqualTo(2_001_000);
            assertThat(status.get("open").booleanValue()).isTrue();
        }
        assertThat(follower.waitForExit().assertSuccess().stdout().toByteArray())
                .isEqualTo(BYTES);
        assertThat(commands.runCommand("tail", "/followed").stdout().toByteArray())
                .isEqualTo(CONTENT.generateBytes(LENGTH - 1024, 1024));
    }

    @Test
    void listsAndMeasuresTree() throws Exception {
        cluster.writeFile("/tree/b", CONTENT, 100);
        cluster.writeFile("/tree/a/c", CONTENT, 2048);

        assertThat(runForLines("ls", "/tree")).containsExactly("a", "b");
        assertThat(runForLines("ls", "-R", "/tree")).containsExactly("/tree/a", "/tree/a/c", "/tree/b");
        assertThat(runForLines("ls", "-lh", "/tree/a/c"))
                .singleElement()
                .asString()
                .matches("closed +2.0KiB 20\\S+Z /tree/a/c");
        assertThat(runForLines("du", "/tree")).containsExactly("2048\t/tree/a", "2148\t/tree");
        assertThat(runForLines("du", "-sh", "/tree", "/tree/b")).containsExactly("2.1KiB\t/tree", "100B\t/tree/b");
        assertThat(runForLines("stat", "/tree")).anyMatch(line -> line.matches("type +directory"));
        assertThat(runForLines("fsck", "/tree")).containsExactly("2 files, 2 chunks, 0 under-replicated, 0 missing");
        assertThat(runForLines("df")).hasSize(5).last().asString().matches("total +[1-9]\\d+ +\\d+ +[1-9]\\d+");
        assertThat(runForLines("df").subList(1, 4)).isSorted();
    }

    @Test
    void listsDirectoryOfSeveralPages() throws Exception {
        List<String> names =
                IntStream.range(10_000, 15_000).mapToObj(Integer::toString).toList();
        names.stream()
                .map(name -> cluster.client().getAsyncClient().createDirectory("/wide/" + name, true))
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(cluster.client().listDirectoryPage("/wide", "", 0, false).hasMore())
                .isTrue();

        assertThat(runForLines("ls", "/wide")).isEqualTo(names);
    }

    @Test
    void makesMovesAndRemovesAsInShell() throws Exception {
        commands.runCommand("mkdir", "/shell/a").assertFailure("/shell");
        commands.runCommand("mkdir", "-p", "/shell/a", "/shell").assertSuccess();
        commands.runCommand("mkdir", "/shell/a", "/shell/b").assertFailure("/shell/a");
        cluster.writeFile("/shell/one", CONTENT, 1);
        cluster.writeFile("/shell/two", CONTENT, 2);

        commands.runCommand("mv", "-n", "/shell/one", "/shell/two").assertFailure("/shell/two");
        commands.runCommand("mv", "/shell/one", "/shell/absent/").assertFailure("/shell/absent");
        commands.runCommand("mv", "/shell/one", "/shell/two").assertSuccess();
        commands.runCommand("mv", "/shell/two", "/shell/a").assertSuccess();
        assertThat(cluster.verifyFile("/shell/a/two", CONTENT)).isEqualTo(1);

        commands.runCommand("rm", "/shell/b", "/shell/absent", "/shell/a/two")
                .assertFailure("/shell/b is a directory", "/shell/absent");
        assertThat(listNames("/shell/a")).isEmpty();
        commands.runCommand("rm", "-rf", "/shell/absent", "/shell/a").assertSuccess();
        assertThat(listNames("/shell")).containsExactly("b");
        commands.runCommand("rm", "-r", "/").assertFailure("root");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ls", "du", "stat", "tail", "fsck", "recover-lease"})
    void namesMissingPath(String command) throws Exception {
        commands.runCommand(command, "/missing").assertFailure("/missing");
    }

    @Test
    void handlesUtf8PathsInCLocale() throws Exception {
        // The shell produces the bytes, because this JVM encodes arguments in its own locale.
        ProcessBuilder builder = commands.createProcessBuilder().directory(localDirectory.toFile());
        String script = """
                set -e; name=$(printf 'cam\\303\\251ra \\360\\237\\216\\245'); echo text > "$name"
                "$0" put "$name" /utf8/; rm "$name"; "$0" get "/utf8/$name" .; cat "$name"; rm "$name"; "$0" ls /utf8
                """;
        builder.command().addAll(0, List.of("sh", "-c", script));

        assertThat(commands.runCommand(builder).assertSuccess().getLines()).containsExactly("text", "caméra 🎥");
        assertThat(listNames("/utf8")).containsExactly("caméra 🎥");
    }

    @Test
    void acceptsConfigOptionBeforeOrAfterSubcommand() throws Exception {
        String configFile = cluster.nodes().getClientConfigFile().toString();
        try (var otherCommands = new CommandRunner(localDirectory, localDirectory.resolve("absent.properties"))) {
            otherCommands.runCommand("stat", "/").assertFailure("absent.properties");
            otherCommands.runCommand("--config", configFile, "stat", "/").assertSuccess();
            otherCommands.runCommand("stat", "/", "--config", configFile).assertSuccess();
            otherCommands
                    .runCommand("admin", "--config=" + configFile, "status")
                    .assertSuccess();
        }
    }

    private static List<String> runForLines(String... arguments) throws Exception {
        return commands.runCommand(arguments).assertSuccess().getLines();
    }

    private static List<String> listNames(String path) throws IOException {
        return cluster.client().listDirectory(path).stream()
                .map(FileStatus::getName)
                .toList();
    }
}
