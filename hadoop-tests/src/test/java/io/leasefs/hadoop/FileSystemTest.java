package io.leasefs.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.hadoop.fs.CreateFlag.APPEND;
import static org.apache.hadoop.fs.CreateFlag.CREATE;
import static org.apache.hadoop.fs.CreateFlag.OVERWRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.InvalidPathException;
import org.apache.hadoop.fs.LeaseRecoverable;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.io.IOUtils;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.test.LambdaTestUtils;
import org.apache.hadoop.util.functional.ConsumerRaisingIOE;
import org.apache.hadoop.util.functional.InvocationRaisingIOE;
import org.apache.hadoop.util.functional.RemoteIterators;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** The behavior that the contract suites leave open or do not reach. */
final class FileSystemTest {
    private final Path directory = new Path("/behavior");
    private final Path file = new Path(directory, "file");
    private final Path otherFile = new Path(directory, "other");

    private FileSystem fileSystem;

    @BeforeEach
    void openFileSystem() throws IOException {
        fileSystem = createFileSystem();
        fileSystem.mkdirs(directory);
    }

    @AfterEach
    void closeFileSystem() throws IOException {
        fileSystem.delete(directory, true);
        fileSystem.close();
    }

    @Test
    void makesBytesVisibleOnHflushButNotOnFlush() throws IOException {
        try (FSDataOutputStream output = fileSystem.create(file)) {
            output.writeBytes("first");
            output.hflush();
            output.writeBytes("second");
            output.flush();
            assertThat(readText(file)).isEqualTo("first");
            output.hsync();
            assertThat(fileSystem.listStatus(directory)[0].getLen()).isEqualTo(11);
            assertThat(readText(file)).isEqualTo("firstsecond");
        }
    }

    @Test
    void warnsOnceThatPermissionsHaveNoEffect() throws IOException {
        var logger = (ch.qos.logback.classic.Logger) LoggerFactory.getLogger("io.leasefs.hadoop.LeaseFsBaseFileSystem");
        var appender = new ListAppender<ILoggingEvent>();
        appender.start();
        logger.setLevel(Level.WARN);
        logger.addAppender(appender);
        try {
            fileSystem.setPermission(directory, new FsPermission("700"));
            fileSystem.setOwner(directory, "editor", null);
        } finally {
            logger.detachAppender(appender);
            logger.setLevel(null);
        }

        assertThat(appender.list).hasSize(1);
        assertThat(appender.list.get(0).getFormattedMessage()).contains("setPermission on /behavior has no effect");
    }

    @Test
    void fencesWriterOnLeaseRecovery() throws Exception {
        var recoverable = (LeaseRecoverable) fileSystem;
        try (FileSystem staleFileSystem = createFileSystem()) {
            FSDataOutputStream staleOutput = staleFileSystem.create(file);
            staleOutput.writeBytes("flushed");
            staleOutput.hsync();
            staleOutput.writeBytes("unflushed");
            assertThat(recoverable.isFileClosed(file)).isFalse();
            assertThatThrownBy(() -> fileSystem.append(file)).isInstanceOf(IOException.class);

            LambdaTestUtils.await(60_000, 10, () -> recoverable.recoverLease(file));

            assertThat(recoverable.isFileClosed(file)).isTrue();
            assertThatThrownBy(staleOutput::hsync).isInstanceOf(IOException.class);
            assertThatThrownBy(staleOutput::close).isInstanceOf(IOException.class);
        }
        try (FSDataOutputStream output = fileSystem.append(file)) {
            assertThat(output.getPos()).isEqualTo(7);
            output.writeBytes("+appended");
        }
        assertThat(readText(file)).isEqualTo("flushed+appended");
    }

    @Test
    void closesOpenOutputsWithFileSystem() throws IOException {
        try (FileSystem writerFileSystem = createFileSystem()) {
            writerFileSystem.create(file).writeBytes("never flushed");
        }
        assertThat(readText(file)).isEqualTo("never flushed");
        assertThat(((LeaseRecoverable) fileSystem).isFileClosed(file)).isTrue();
    }

    @Test
    void abortEndsFileAtLastFlushPoint() throws Exception {
        try (FSDataOutputStream output = fileSystem.create(file)) {
            output.writeBytes("flushed");
            output.hsync();
            output.writeBytes("dropped");
            assertThat(output.hasCapability(StreamCapabilities.ABORTABLE_STREAM))
                    .isTrue();
            assertThat(output.abort().alreadyClosed()).isFalse();
            assertThat(output.abort().alreadyClosed()).isTrue();
            assertThatThrownBy(() -> output.write(1)).isInstanceOf(IOException.class);
        }
        LambdaTestUtils.await(60_000, 10, () -> ((LeaseRecoverable) fileSystem).isFileClosed(file));
        assertThat(readText(file)).isEqualTo("flushed");
    }

    @Test
    void listsExactLengthOfOpenFileWhoseServersAnswerLate() throws Exception {
        try (FSDataOutputStream output = fileSystem.create(file)) {
            output.writeBytes("flushed");
            output.hsync();
            FutureTask<FileStatus[]> listing = listWhileServersPause(directory, _ -> {});
            assertThat(listing.get()[0].getLen()).isEqualTo(7);
        }
    }

    @Test
    void listingOfOpenFileFailsIfTheFileIsDeletedMeanwhile() throws Exception {
        FSDataOutputStream output = fileSystem.create(file);
        output.writeBytes("flushed");
        output.hsync();
        var _ = listWhileServersPause(file, listing -> {
            // The paused servers cannot confirm the fence of the writer.
            assertThatThrownBy(() -> fileSystem.delete(file, false)).hasMessageContaining("was deleted or replaced");
            assertThatThrownBy(listing::get).hasCauseInstanceOf(FileNotFoundException.class);
        });
        output.abort();
    }

    @Test
    void listsOpenFileThatIsRenamedMeanwhile() throws Exception {
        try (FSDataOutputStream output = fileSystem.create(file)) {
            output.writeBytes("flushed");
            output.hsync();
            var listing = listWhileServersPause(directory, _ -> fileSystem.rename(file, otherFile));
            assertThat(listing.get()).extracting(FileStatus::getLen).containsExactly(7L);
        }
    }

    /** A flush or close could have followed the creation, so the length must not appear without the entry. */
    @Test
    void listingWithResolvedLengthIncludesEntryCreatedBeforeIt() throws Exception {
        try (FSDataOutputStream output = fileSystem.create(file)) {
            output.writeBytes("flushed");
            output.hsync();
            var listing = listWhileServersPause(directory, _ -> fileSystem.mkdirs(otherFile));
            assertThat(listing.get()).extracting(FileStatus::getLen).containsExactly(7L, 0L);
        }
    }

    /** Starts to list {@code path}, and runs {@code action} while the listing waits for the length of an open file. */
    private FutureTask<FileStatus[]> listWhileServersPause(Path path, ConsumerRaisingIOE<Future<?>> action)
            throws Exception {
        List<LocalNode> chunkServers = SharedCluster.getCluster().getChunkServers();
        var listing = new FutureTask<>(() -> fileSystem.listStatus(path));
        try {
            for (LocalNode server : chunkServers) {
                server.pause();
            }
            new Thread(listing).start();
            // Longer than the client's timeout for the lengths in a listing.
            Thread.sleep(2000);
            action.accept(listing);
        } finally {
            for (LocalNode server : chunkServers) {
                server.resume();
            }
        }
        return listing;
    }

    @Test
    void computesChecksumThatIgnoresChunkBoundaries() throws IOException {
        writeText(file, "123456789", CREATE);
        writeText(otherFile, "1234", CREATE);
        assertThat(fileSystem.getFileChecksum(otherFile))
                .isEqualTo(fileSystem.getFileChecksum(file, 4))
                .isNotEqualTo(fileSystem.getFileChecksum(file));
        writeText(otherFile, "56789", APPEND);
        assertThat(fileSystem.getFileChecksum(otherFile)).isEqualTo(fileSystem.getFileChecksum(file));
    }

    @Test
    void honorsEveryCombinationOfCreateFlags() throws IOException {
        assertThatThrownBy(() -> writeText(file, "a", APPEND)).isInstanceOf(FileNotFoundException.class);
        assertThatThrownBy(() -> writeText(file, "a", OVERWRITE)).isInstanceOf(FileNotFoundException.class);
        assertThatThrownBy(() -> writeText(file, "a", APPEND, OVERWRITE)).isInstanceOf(IllegalArgumentException.class);
        writeText(file, "a", CREATE, APPEND);
        writeText(file, "b", CREATE, APPEND);
        writeText(file, "c", APPEND);
        assertThatThrownBy(() -> writeText(file, "d", CREATE)).isInstanceOf(FileAlreadyExistsException.class);
        assertThat(readText(file)).isEqualTo("abc");
        writeText(file, "e", OVERWRITE);
        assertThat(readText(file)).isEqualTo("e");
        writeText(file, "f", CREATE, OVERWRITE, CreateFlag.SYNC_BLOCK);
        assertThat(readText(file)).isEqualTo("f");
    }

    @Test
    void refusesMissingParentWithoutRecursion() throws IOException {
        Path child = new Path(file, "child");
        assertThatThrownBy(() -> fileSystem.createFile(child).build()).isInstanceOf(FileNotFoundException.class);
        writeText(file, "a", CREATE);
        assertThatThrownBy(() -> fileSystem.createFile(child).build()).isInstanceOf(ParentNotDirectoryException.class);
    }

    @Test
    void renamesAsHdfsDoes() throws IOException {
        writeText(file, "a", CREATE);
        writeText(otherFile, "b", CREATE);
        assertThat(fileSystem.rename(file, otherFile)).isFalse();
        assertThat(fileSystem.rename(file, new Path(directory, "missing/file"))).isFalse();
        assertThat(fileSystem.rename(directory, directory)).isFalse();
        assertThat(fileSystem.rename(directory, new Path(directory, "child"))).isFalse();
        assertThat(fileSystem.rename(new Path("/"), directory)).isFalse();
        assertThat(fileSystem.rename(file, file)).isTrue();
        assertThat(fileSystem.rename(file, directory)).isTrue();
        assertThat(readText(file) + readText(otherFile)).isEqualTo("ab");
    }

    /** Each of these calls takes a second step when it finds the path. Both orders with the deletion succeed. */
    @Test
    void succeedsWhileExistingPathIsDeleted() throws Exception {
        FileContext context = SharedCluster.createFileContext();
        for (int round = 0; round < 40; round++) {
            fileSystem.mkdirs(file);
            runDuringDeletion(() -> context.mkdir(file, null, false));

            fileSystem.create(file).close();
            runDuringDeletion(() -> IOUtils.closeStream(context.create(file, EnumSet.of(CREATE, APPEND))));

            fileSystem.mkdirs(file);
            fileSystem.create(otherFile).close();
            runDuringDeletion(
                    () -> assertThat(fileSystem.rename(otherFile, file)).isTrue());
        }
    }

    private void runDuringDeletion(InvocationRaisingIOE operation) throws Exception {
        var deletion = new FutureTask<>(() -> fileSystem.delete(file, true));
        new Thread(deletion).start();
        operation.apply();
        assertThat(deletion.get()).isTrue();
        fileSystem.delete(file, true);
    }

    @Test
    void neverDeletesRoot() throws IOException {
        assertThat(fileSystem.delete(new Path("/"), true)).isFalse();
        assertThatThrownBy(() -> fileSystem.delete(new Path("/"), false))
                .isInstanceOf(PathIsNotEmptyDirectoryException.class);
        assertThat(fileSystem.exists(directory)).isTrue();
    }

    @Test
    void servesFileContext() throws IOException {
        FileContext context = SharedCluster.createFileContext();
        context.mkdir(directory, null, false);
        assertThatThrownBy(() -> context.mkdir(new Path(file, "child"), null, false))
                .isInstanceOf(FileNotFoundException.class);
        try (FSDataOutputStream output = context.create(file, EnumSet.of(CREATE))) {
            output.writeBytes("new");
        }
        writeText(otherFile, "old", CREATE);
        assertThatThrownBy(() -> context.rename(file, otherFile)).isInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> context.rename(file, file)).isInstanceOf(FileAlreadyExistsException.class);
        context.rename(file, otherFile, Options.Rename.OVERWRITE);
        assertThat(readText(otherFile)).isEqualTo("new");
        assertThat(RemoteIterators.toList(context.listStatus(directory)))
                .extracting(FileStatus::getPath)
                .containsExactly(new Path("leasefs://context/behavior/other"));
    }

    @Test
    void readsAcrossChunksAndReportsTheirLocations() throws IOException {
        byte[] expectedBytes = new byte[2 * SharedCluster.CHUNK_SIZE_BYTES + 12_345];
        new Random(1).nextBytes(expectedBytes);
        long initialBytesRead = getStatistic("bytesRead");
        long initialBytesWritten = getStatistic("bytesWritten");
        try (FSDataOutputStream output = fileSystem.create(file)) {
            output.write(expectedBytes);
        }
        try (FSDataInputStream input = fileSystem.open(file)) {
            ByteBuffer buffer = ByteBuffer.allocateDirect(expectedBytes.length);
            input.readFully(0, buffer);
            assertThat(buffer.flip().mismatch(ByteBuffer.wrap(expectedBytes))).isNegative();
            assertThat(getStatistic("bytesRead") - initialBytesRead).isEqualTo(expectedBytes.length);
            assertThatThrownBy(() -> input.readFully(expectedBytes.length - 1, ByteBuffer.allocate(2)))
                    .isInstanceOf(EOFException.class);
            assertThat(input.getPos()).isZero();
        }
        assertThat(getStatistic("bytesWritten") - initialBytesWritten).isEqualTo(expectedBytes.length);

        long endOffset = 0;
        for (BlockLocation location :
                fileSystem.listLocatedStatus(directory).next().getBlockLocations()) {
            assertThat(location.getOffset()).isEqualTo(endOffset);
            assertThat(location.getLength()).isBetween(1L, (long) SharedCluster.CHUNK_SIZE_BYTES);
            assertThat(location.getHosts()).isNotEmpty().containsOnly("127.0.0.1");
            endOffset += location.getLength();
        }
        assertThat(endOffset).isEqualTo(expectedBytes.length);
        assertThat(fileSystem.getFileBlockLocations(file, endOffset, 1)).isEmpty();
        FsStatus status = fileSystem.getStatus();
        assertThat(status.getRemaining()).isBetween(1L, status.getCapacity());
    }

    @Test
    void listsDirectoryOfSeveralPages() throws IOException {
        List<String> expectedNames =
                IntStream.range(10_000, 12_500).mapToObj(Integer::toString).toList();
        expectedNames.parallelStream()
                .forEach(name -> LambdaTestUtils.eval(() -> fileSystem.mkdirs(new Path(directory, name))));
        long initialReadCount = getStatistic("readOps");
        assertThat(fileSystem.listStatus(directory))
                .extracting(status -> status.getPath().getName())
                .isEqualTo(expectedNames);
        assertThat(getStatistic("readOps") - initialReadCount).isGreaterThan(1);
    }

    @Test
    void resolvesRelativeAndUnusualNames() throws IOException {
        fileSystem.setWorkingDirectory(directory);
        Path relativePath = new Path(null, null, "./12:00 50% \u00e9?#.ts");
        writeText(relativePath, "a", CREATE);
        Path listedPath = fileSystem.listStatus(directory)[0].getPath();
        assertThat(listedPath).hasToString("leasefs://test_label/behavior/12:00 50% \u00e9?#.ts");
        assertThat(readText(listedPath)).isEqualTo("a");
        assertThatThrownBy(() -> fileSystem.mkdirs(new Path("a\nb"))).isInstanceOf(InvalidPathException.class);
        assertThatThrownBy(() -> fileSystem.mkdirs(new Path("leasefs://other/a")))
                .hasMessageContaining("Wrong FS");
    }

    @Test
    void namesMissingConfigurationFile() {
        var configuration = new Configuration();
        configuration.set("fs.leasefs.config", "/missing/client.properties");
        assertThatThrownBy(() -> FileSystem.newInstance(SharedCluster.FILE_SYSTEM_URI, configuration))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("/missing/client.properties");
    }

    private static FileSystem createFileSystem() throws IOException {
        return FileSystem.newInstance(SharedCluster.FILE_SYSTEM_URI, SharedCluster.createConfiguration());
    }

    private static long getStatistic(String name) {
        return FileSystem.getGlobalStorageStatistics().get("leasefs").getLong(name);
    }

    private void writeText(Path path, String text, CreateFlag flag, CreateFlag... otherFlags) throws IOException {
        try (FSDataOutputStream output =
                fileSystem.create(path, null, EnumSet.of(flag, otherFlags), 4096, (short) 3, 0, null)) {
            output.writeBytes(text);
        }
    }

    private String readText(Path path) throws IOException {
        try (FSDataInputStream input = fileSystem.open(path)) {
            return new String(input.readAllBytes(), UTF_8);
        }
    }

    @Test
    void sharesOneClientAmongFileContextsWithTls() throws IOException {
        SharedCluster.createFileContext().getFileStatus(directory);
        Set<Thread> previousThreads = Thread.getAllStackTraces().keySet();

        for (int index = 0; index < 30; index++) {
            SharedCluster.createFileContext().getFileStatus(directory);
        }

        // The shared client may still start one of its own threads.
        assertThat(Thread.getAllStackTraces().keySet())
                .filteredOn(
                        thread -> thread.getName().startsWith("leasefs-client") && !previousThreads.contains(thread))
                .hasSizeLessThan(30);
    }

    @Test
    void throwsAccessControlExceptionForRevokedToken() throws Exception {
        try (FSDataOutputStream output = fileSystem.create(file)) {
            output.writeBytes("content");
        }
        LocalCluster cluster = SharedCluster.getCluster();
        try (LeaseFsClient admin = LeaseFsClient.connect(ClientConfig.load(cluster.getClientConfigFile()));
                FileSystem jobFileSystem =
                        openWithToken("revoked", admin.createToken("revoked", Set.of(Permission.READ), List.of("/")));
                FSDataInputStream input = jobFileSystem.open(file)) {
            admin.revokeToken("revoked");

            assertThatThrownBy(jobFileSystem::getStatus).isInstanceOf(AccessControlException.class);
            // A grant expires up to 60 s after a chunk server has learned of the revocation, which takes time too.
            LambdaTestUtils.eventually(90_000, 10, () -> {
                input.unbuffer();
                assertThatThrownBy(() -> input.read(0, new byte[1], 0, 1)).isInstanceOf(AccessControlException.class);
            });
        }
    }

    private static FileSystem openWithToken(String name, Token token) throws IOException {
        LocalCluster cluster = SharedCluster.getCluster();
        var configFile = cluster.getDirectory().resolve(name + ".properties");
        Files.writeString(
                configFile,
                Files.readString(cluster.getClientConfigFile()).replaceAll("token=.*", "token=" + token.revealText()));
        var configuration = new Configuration();
        configuration.set("fs.leasefs.config", configFile.toString());
        return FileSystem.newInstance(SharedCluster.FILE_SYSTEM_URI, configuration);
    }

    @Test
    void worksInsideTokenPrefixAndThrowsAccessControlExceptionOutside() throws IOException {
        LocalCluster cluster = SharedCluster.getCluster();
        try (LeaseFsClient admin = LeaseFsClient.connect(ClientConfig.load(cluster.getClientConfigFile()));
                FileSystem jobFileSystem = openWithToken(
                        "job",
                        admin.createToken("job", Set.of(Permission.READ, Permission.WRITE), List.of("/jobs/1")))) {
            jobFileSystem.create(new Path("/jobs/1/attempt/part")).close();

            assertThat(jobFileSystem.rename(new Path("/jobs/1/attempt"), new Path("/jobs/1/output")))
                    .isTrue();
            assertThat(jobFileSystem.listStatus(new Path("/jobs/1/output"))).hasSize(1);
            assertThatThrownBy(() -> jobFileSystem.listStatus(new Path("/jobs")))
                    .isInstanceOf(AccessControlException.class);
            assertThatThrownBy(() -> jobFileSystem.rename(new Path("/jobs/1/output"), new Path("/jobs/2")))
                    .isInstanceOf(AccessControlException.class);
            assertThatThrownBy(() -> jobFileSystem.delete(new Path("/jobs"), true))
                    .isInstanceOf(AccessControlException.class);
        }
    }
}
