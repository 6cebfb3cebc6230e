package io.leasefs.protocol.error;

import io.leasefs.protocol.security.Token;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Reports exceptions to a user, without stack traces. */
public final class ErrorMessages {
    /** The message of these exceptions is only a path. */
    private static final Map<Class<?>, String> REASONS_BY_CLASS = Map.of(
            NoSuchFileException.class,
            "No such file or directory",
            AccessDeniedException.class,
            "Permission denied",
            FileAlreadyExistsException.class,
            "File exists",
            NotDirectoryException.class,
            "Not a directory",
            DirectoryNotEmptyException.class,
            "Directory not empty");

    private ErrorMessages() {}

    public static void printError(Throwable error) {
        System.err.println("leasefs: " + Token.redactTokens(describeError(error)));
    }

    public static String describeError(Throwable error) {
        Throwable cause = error.getCause();
        boolean isWrapper = error instanceof CompletionException
                || error instanceof ExecutionException
                || error instanceof UncheckedIOException;
        if (isWrapper && cause != null) {
            return describeError(cause);
        }
        if (error instanceof LeaseLostException) {
            return "lease lost: " + error.getMessage();
        }
        if (error instanceof FileSystemException fileError && fileError.getReason() == null) {
            return fileError.getFile() + ": "
                    + REASONS_BY_CLASS.getOrDefault(
                            error.getClass(), error.getClass().getSimpleName());
        }
        String message = error.getMessage();
        boolean isExpected = error instanceof IOException || error instanceof IllegalArgumentException;
        return isExpected && message != null ? message : error.toString();
    }
}
