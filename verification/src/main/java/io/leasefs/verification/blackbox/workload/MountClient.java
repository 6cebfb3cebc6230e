package io.leasefs.verification.blackbox.workload;

import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** Reads the load's files through {@code leasefs mount}, which serves the whole namespace at {@code mountDirectory}. */
record MountClient(Path mountDirectory) {
    static final List<OperationType> READ_TYPES = List.of(OperationType.STAT_LENGTH, OperationType.READ);

    /** The length comes from an open descriptor, because the status of a path may be 1 s old. */
    Response sendRequest(Request request) throws IOException {
        try (FileChannel channel =
                FileChannel.open(mountDirectory.resolve(request.scope().substring(1)))) {
            return request.type() == OperationType.STAT_LENGTH
                    ? Response.ofLength(channel.size(), false)
                    : RecordCodec.decodeFile(
                            request.scope(), Channels.newInputStream(channel).readAllBytes());
        } catch (NoSuchFileException error) {
            boolean isMounted = Files.getFileStore(mountDirectory).type().startsWith("fuse");
            throw isMounted ? new RejectedException(ErrorCode.NOT_FOUND) : error;
        }
    }
}
