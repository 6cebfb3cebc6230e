package io.leasefs.hadoop;

import io.leasefs.protocol.error.LeaseFsException;
import java.io.FileNotFoundException;
import java.io.IOException;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.util.functional.CallableRaisingIOE;

/** Translates the client's error codes to the exception types, and the message prefixes, that HDFS uses. */
final class HadoopExceptions {
    private HadoopExceptions() {}

    /** Translates the failure of an operation on an existing {@code path}. */
    static IOException translateException(LeaseFsException error, Path path) {
        return switch (error.getCode()) {
            case NOT_FOUND -> new FileNotFoundException("File does not exist: " + path);
            case IS_DIRECTORY -> createNotFileException(path);
            case DIRECTORY_NOT_EMPTY -> new PathIsNotEmptyDirectoryException(path.toString());
            default -> translateCreationException(error);
        };
    }

    /** Translates the failure of a create, mkdir or rename, whose message names the offending path. */
    static IOException translateCreationException(LeaseFsException error) {
        return switch (error.getCode()) {
            case NOT_FOUND -> new FileNotFoundException(error.getMessage());
            case ALREADY_EXISTS, IS_DIRECTORY -> new FileAlreadyExistsException(error.getMessage());
            case NOT_DIRECTORY -> new ParentNotDirectoryException(error.getMessage());
            default -> translateRefusal(error);
        };
    }

    /** Runs an operation that has no path. Only a refused token gets Hadoop's exception type. */
    static <T> T translateRefusal(CallableRaisingIOE<T> operation) throws IOException {
        try {
            return operation.apply();
        } catch (LeaseFsException error) {
            throw translateRefusal(error);
        }
    }

    static IOException translateRefusal(LeaseFsException error) {
        return switch (error.getCode()) {
            case UNAUTHENTICATED, PERMISSION_DENIED -> new AccessControlException(error.getMessage());
            default -> error;
        };
    }

    static FileNotFoundException createNotFileException(Path path) {
        return new FileNotFoundException("Path is not a file: " + path);
    }
}
