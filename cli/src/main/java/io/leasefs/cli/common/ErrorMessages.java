package io.leasefs.cli.common;

import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.security.Token;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Reports exceptions to a user, without stack traces. */
public final class ErrorMessages {
    private ErrorMessages() {}

    public static void printError(Throwable error) {
        System.err.println("leasefs: " + Token.redactTokens(describeError(error)));
    }

    public static String describeError(Throwable error) {
        Throwable cause = error.getCause();
        return switch (error) {
            case CompletionException _, ExecutionException _, UncheckedIOException _
            when cause != null -> describeError(cause);
            case LeaseLostException _ -> "lease lost: " + error.getMessage();
            case FileSystemException fileError
            when fileError.getReason() == null -> fileError.getFile() + ": " + describeReason(fileError);
            case IOException _, IllegalArgumentException _ when error.getMessage() != null -> error.getMessage();
            default -> error.toString();
        };
    }

    /** The message of these exceptions is only a path, so the reason is derived from the exception's class. */
    private static String describeReason(FileSystemException error) {
        return switch (error) {
            case NoSuchFileException _ -> "No such file or directory";
            case AccessDeniedException _ -> "Permission denied";
            case FileAlreadyExistsException _ -> "File exists";
            case NotDirectoryException _ -> "Not a directory";
            case DirectoryNotEmptyException _ -> "Directory not empty";
            default -> error.getClass().getSimpleName();
        };
    }
}
