package io.leasefs.metadata.access;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.leasefs.metadata.namespace.DirectoryInode;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.Inode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.namespace.TokenTable;
import io.leasefs.metadata.namespace.TokenTable.TokenEntry;
import io.leasefs.metadata.wire.Maintenance;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.UnauthenticatedException;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataRequest;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks tokens and their {@link Access} against the applied state. */
final class Authorizer {
    /** The root token has the empty hash here, which is also the recorded owner of its sessions. */
    static final TokenEntry ROOT_TOKEN = new TokenEntry(
            Permission.createRecord(
                    TokenTable.ROOT_TOKEN_NAME, ByteString.EMPTY, Set.of(Permission.ADMIN), List.of("/")),
            List.of(FilePath.ROOT));

    private final ByteString rootTokenHash;
    private byte[] lastToken = new byte[0];
    private ByteString lastTokenHash = Token.NONE.computeHash();

    Authorizer(ByteString rootTokenHash) {
        this.rootTokenHash = rootTokenHash;
    }

    TokenEntry authenticateRequest(MetadataState state, MetadataRequest request) throws LeaseFsException {
        TokenEntry token = findToken(state, request.getToken());
        if (!request.getToken().isEmpty()) {
            checkNotSuspended(state, token);
        }
        if (token == null) {
            throw LeaseFsException.create(
                    ErrorCode.UNAUTHENTICATED,
                    "the token is %s",
                    request.getToken().isEmpty() ? "missing or malformed" : "unknown or revoked");
        }
        return token;
    }

    /** A null {@code token} is unknown. The lost edits may have created it, so it is suspended like the others. */
    static void checkNotSuspended(MetadataState state, @Nullable TokenEntry token) throws LeaseFsException {
        Maintenance maintenance = state.getMaintenance();
        boolean isSuspended = maintenance.getAreTokensSuspended()
                || (token == null && (maintenance.getAreUnknownTokensSuspended() || maintenance.getNeedsGeneration()));
        if (isSuspended && !ROOT_TOKEN.equals(token)) {
            throw LeaseFsException.create(ErrorCode.UNAUTHENTICATED, "%s", UnauthenticatedException.SUSPENSION_MESSAGE);
        }
    }

    static void authorizeRequest(MetadataState state, TokenEntry token, MetadataRequest request)
            throws LeaseFsException {
        for (Access access : AccessPolicy.listRequiredAccess(request)) {
            checkAccess(state, token, access);
        }
    }

    @Nullable
    TokenEntry findToken(MetadataState state, ByteString tokenBytes) {
        // Requests arrive in batches of one client, so caching the last token's hash avoids most hash computations.
        byte[] token = tokenBytes.toByteArray();
        if (!MessageDigest.isEqual(token, lastToken)) {
            lastToken = token;
            lastTokenHash = Token.computeHash(tokenBytes);
        }
        return lastTokenHash.equals(rootTokenHash)
                ? ROOT_TOKEN
                : state.getTokens().findToken(lastTokenHash);
    }

    private static void checkAccess(MetadataState state, TokenEntry token, Access access) throws LeaseFsException {
        switch (access) {
            case Access.ToPath(Permission permission, String path) -> {
                checkPermission(token, permission);
                checkPath(token, path);
            }
            case Access.ToFile(Permission permission, long fileId) -> {
                DirectoryInode upload = findOwnUpload(state.getNamespace(), token, fileId);
                if (upload != null) {
                    checkPath(token, upload.name());
                } else {
                    checkPermission(token, permission);
                    checkFile(state, token, fileId);
                }
            }
            case Access.ToPathStatus(String path) -> checkPath(token, path);
            case Access.ToFileStatus(long fileId) -> checkFile(state, token, fileId);
            case Access.ToReplaceableFile(long fileId) -> {
                checkPermission(token, Permission.READ);
                FileInode replaced = state.getNamespace().findReplacedFile(fileId);
                if (replaced == null) {
                    checkFile(state, token, fileId);
                } else if (!token.coversAllPaths() && !token.coversPath(FilePath.parse(replaced.name()))) {
                    throw createDenial(token, "does not cover file " + fileId);
                }
            }
            case Access.ToDirectory(long directoryId) -> {
                checkPermission(token, Permission.READ);
                checkDirectory(state.getNamespace(), token, directoryId);
            }
            case Access.ToDirectoryStatus(long directoryId) -> checkDirectory(state.getNamespace(), token, directoryId);
            case Access.ToSession(long sessionId) -> checkSession(state, token, sessionId);
            case Access.ToLease(FileLease lease) ->
                checkSession(
                        state,
                        token,
                        Objects.requireNonNull(state.getFileEditor()
                                        .getLeasedFile(lease)
                                        .lease())
                                .sessionId());
        }
    }

    /** Returns the multipart upload of which {@code fileId} is a part, if {@code token} has started it. Its completion reads the parts. */
    private static @Nullable DirectoryInode findOwnUpload(Namespace namespace, TokenEntry token, long fileId) {
        FileInode file = namespace.findFile(fileId);
        DirectoryInode upload =
                file == null ? null : namespace.getMultipartUploads().findUpload(file.parentId());
        return upload != null
                        && upload.attributes()
                                .getMultipartUpload()
                                .getOwnerTokenHash()
                                .equals(token.record().getSecretHash())
                ? upload
                : null;
    }

    static void checkPermission(TokenEntry token, Permission permission) throws LeaseFsException {
        if (!permission.isHeldBy(token.record())) {
            throw createDenial(token, "lacks the " + permission + " permission");
        }
    }

    private static void checkPath(TokenEntry token, String path) throws LeaseFsException {
        if (!token.coversAllPaths() && !token.coversPath(FilePath.parse(path))) {
            throw createDenial(token, "does not cover " + path);
        }
    }

    /** The message does not name the file's path, which the token may not know. */
    private static void checkFile(MetadataState state, TokenEntry token, long fileId) throws LeaseFsException {
        if (token.coversAllPaths()) {
            return;
        }
        FilePath path = findFilePath(state, fileId);
        if (path == null || !token.coversPath(path)) {
            throw createDenial(token, "does not cover file " + fileId);
        }
    }

    private static void checkDirectory(Namespace namespace, TokenEntry token, long directoryId)
            throws LeaseFsException {
        if (token.coversAllPaths()) {
            return;
        }
        FilePath path = findInodePath(namespace, namespace.resolveDirectory(directoryId));
        if (path == null || !token.coversPath(path)) {
            throw createDenial(token, "does not cover directory " + directoryId);
        }
    }

    /** Returns null for a file that is not linked below the root. */
    static @Nullable FilePath findFilePath(MetadataState state, long fileId) throws LeaseFsException {
        Namespace namespace = state.getNamespace();
        FileInode file = namespace.findLiveFile(fileId);
        if (file == null) {
            throw LeaseFsException.create(ErrorCode.NOT_FOUND, "file %d was deleted", fileId);
        }
        return findInodePath(namespace, file);
    }

    private static @Nullable FilePath findInodePath(Namespace namespace, Inode inode) {
        var names = new ArrayDeque<String>();
        Inode ancestor = inode;
        for (; ancestor.parentId() > 0; ancestor = namespace.getInode(ancestor.parentId())) {
            names.addFirst(ancestor.name());
        }
        return ancestor.id() == Inode.ROOT_ID ? new FilePath(ImmutableList.copyOf(names)) : null;
    }

    /** Ids are sequential, so a session that does not exist is refused too: another token may be about to open it. */
    private static void checkSession(MetadataState state, TokenEntry token, long sessionId) throws LeaseFsException {
        if (!state.getSessions()
                .getOwnerTokenHash(sessionId)
                .equals(token.record().getSecretHash())) {
            throw createDenial(token, "did not open the session");
        }
    }

    private static LeaseFsException createDenial(TokenEntry token, String reason) {
        return LeaseFsException.create(
                ErrorCode.PERMISSION_DENIED,
                "permission denied: token \"%s\" %s",
                token.record().getName(),
                reason);
    }
}
