package io.leasefs.verification.blackbox.workload;

import io.leasefs.cli.common.Deadline;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Entry;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LeaseRecoverable;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.io.IOUtils;

/** Sends the load's requests through the Hadoop adapter. It is never closed, because that would make flush points. */
public final class HadoopClient implements WriterClient {
    static final List<OperationType> NAMESPACE_TYPES = NamespaceWorker.TYPES.stream()
            .map(type -> type == OperationType.MKDIR ? OperationType.MKDIR_IF_ABSENT : type)
            .toList();
    static final List<OperationType> READ_TYPES = List.of(OperationType.STAT_LENGTH, OperationType.READ);

    private static final URI CLUSTER_URI = URI.create("leasefs://fault-test/");
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(5);

    private final FileSystem fileSystem;
    private final FileContext fileContext;

    public HadoopClient(String configFile) throws IOException {
        Configuration configuration = new Configuration();
        configuration.set("fs.leasefs.config", configFile);
        configuration.set("fs.AbstractFileSystem.leasefs.impl", "io.leasefs.hadoop.LeaseFsAbstractFileSystem");
        configuration.setBoolean("fs.automatic.close", false);
        fileSystem = FileSystem.get(CLUSTER_URI, configuration);
        fileContext = FileContext.getFileContext(CLUSTER_URI, configuration);
    }

    @Override
    public Output createFile(String path) throws IOException {
        return translateErrors(() -> new HadoopOutput(new Path(path), fileSystem.create(new Path(path), false)));
    }

    @Override
    public Output appendFile(String path) throws IOException {
        return translateErrors(() -> new HadoopOutput(new Path(path), fileSystem.append(new Path(path))));
    }

    @Override
    public long recoverLease(String path) throws IOException {
        Deadline deadline = new Deadline(RECOVERY_TIMEOUT);
        LeaseRecoverable leases = (LeaseRecoverable) fileSystem;
        boolean isClosed = leases.recoverLease(new Path(path));
        while (!isClosed) {
            if (deadline.hasExpired()) {
                throw new IOException(path + " is open after " + RECOVERY_TIMEOUT);
            }
            Deadline.sleepPollInterval();
            isClosed = leases.isFileClosed(new Path(path));
        }
        return fileSystem.getFileStatus(new Path(path)).getLen();
    }

    /** Sends a namespace request, or one of {@link #READ_TYPES}. */
    Response sendRequest(Request request) throws IOException {
        return translateErrors(() -> callFileSystem(request));
    }

    private Response callFileSystem(Request request) throws IOException {
        Path path = new Path(request.scope() + request.path());
        OperationType type = request.type();
        switch (type) {
            case MKDIR_IF_ABSENT, MKDIR_WITH_PARENTS ->
                fileContext.mkdir(path, null, type == OperationType.MKDIR_WITH_PARENTS);
            case CREATE, CREATE_OVERWRITE -> {
                FSDataOutputStream stream = fileSystem.createNonRecursive(
                        path, type == OperationType.CREATE_OVERWRITE, 4096, (short) 3, 1 << 20, null);
                // The close races with renames and deletes, and its result says nothing about the create.
                IOUtils.closeStream(stream);
            }
            case RENAME, RENAME_OVERWRITE -> {
                if (request.path().equals(request.targetPath())) {
                    // Hadoop refuses this rename, which in LeaseFS only requires that the path exists.
                    fileSystem.getFileStatus(path);
                } else {
                    fileContext.rename(
                            path,
                            new Path(request.scope() + request.targetPath()),
                            type == OperationType.RENAME ? Rename.NONE : Rename.OVERWRITE);
                }
            }
            case DELETE, DELETE_RECURSIVE, TRASH -> {
                if (!fileSystem.delete(path, type == OperationType.DELETE_RECURSIVE)) {
                    throw new FileNotFoundException(path.toString());
                }
            }
            case STAT -> {
                return describeStatuses(request.scope(), fileSystem.getFileStatus(path));
            }
            case LIST -> {
                return describeStatuses(request.scope(), fileSystem.listStatus(path));
            }
            case STAT_LENGTH -> {
                return Response.ofLength(fileSystem.getFileStatus(path).getLen(), false);
            }
            case READ -> {
                try (InputStream input = fileSystem.open(path)) {
                    return RecordCodec.decodeFile(request.scope(), input.readAllBytes());
                }
            }
            default -> throw new IllegalArgumentException("type " + type + " has no Hadoop call");
        }
        return Response.OK;
    }

    private static Response describeStatuses(String tree, FileStatus... statuses) {
        return Response.ofEntries(Stream.of(statuses)
                .map(status -> new Entry(
                        status.getPath().toUri().getPath().substring(tree.length()),
                        status.isDirectory(),
                        Entry.UNREPORTED_ID))
                .toList());
    }

    private static <T> T translateErrors(OperationRecorder.Call<T> call) throws IOException {
        try {
            return call.makeCall();
        } catch (FileNotFoundException _) {
            throw new RejectedException(ErrorCode.NOT_FOUND);
        } catch (FileAlreadyExistsException _) {
            throw new RejectedException(ErrorCode.ALREADY_EXISTS, ErrorCode.IS_DIRECTORY);
        } catch (ParentNotDirectoryException _) {
            throw new RejectedException(ErrorCode.NOT_DIRECTORY);
        } catch (PathIsNotEmptyDirectoryException _) {
            throw new RejectedException(ErrorCode.DIRECTORY_NOT_EMPTY);
        } catch (IOException e) {
            throw findErrorCode(e)
                    .filter(OperationRecorder.DEFINITE_ERRORS::contains)
                    .<IOException>map(RejectedException::new)
                    .orElse(e);
        }
    }

    /** Uses reflection, because the adapter's jar relocates {@code LeaseFsException}. */
    private static Optional<ErrorCode> findErrorCode(IOException error) {
        try {
            return Optional.of(ErrorCode.valueOf(
                    String.valueOf(error.getClass().getMethod("getCode").invoke(error))));
        } catch (ReflectiveOperationException _) {
            return Optional.empty();
        }
    }

    private final class HadoopOutput implements Output {
        private final Path path;
        private final FSDataOutputStream stream;

        HadoopOutput(Path path, FSDataOutputStream stream) {
            this.path = path;
            this.stream = stream;
        }

        @Override
        public long getPosition() {
            return stream.getPos();
        }

        @Override
        public void writeBytes(byte[] bytes) throws IOException {
            stream.write(bytes);
        }

        @Override
        public CompletableFuture<?> flushBytes() throws IOException {
            if (stream.getPos() % 2 == 0) {
                stream.hflush();
            } else {
                stream.hsync();
            }
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<?> closeFile() throws IOException {
            stream.close();
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void abortFile() throws IOException {
            ((LeaseRecoverable) fileSystem).recoverLease(path);
        }
    }
}
