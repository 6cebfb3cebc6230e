package io.leasefs.verification.blackbox.history;

/**
 * The arguments of an operation. Unused fields are empty or 0.
 *
 * @param scope the absolute path of an independently checked object: a directory tree, or one file
 * @param path for a namespace operation, the suffix below {@code scope}, such as {@code /a/b}
 * @param targetPath the suffix of a rename's target
 * @param writerId identifies one attempt to open a file for writing, and the bytes that it writes. For an object, the
 *     {@link ObjectVersion} after the operation
 * @param offset the flush point of a flush or close. For an object, the version that the operation expects
 */
public record Request(OperationType type, String scope, String path, String targetPath, long writerId, long offset) {
    public static Request forScope(OperationType type, String scope) {
        return new Request(type, scope, "", "", 0, 0);
    }

    public static Request forPath(OperationType type, String scope, String path, String targetPath) {
        return new Request(type, scope, path, targetPath, 0, 0);
    }

    public static Request forWriter(OperationType type, String scope, long writerId, long offset) {
        return new Request(type, scope, "", "", writerId, offset);
    }
}
