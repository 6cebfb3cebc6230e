package io.leasefs.metadata.namespace;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.TokenRecord;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The tokens that administrators have created. It holds their hashes, and no secret. */
public final class TokenTable {
    /** The name of the token in a cluster's credentials, which is not in this table. */
    public static final String ROOT_TOKEN_NAME = "root";

    private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:@-]{0,127}");
    private static final int MAX_PREFIX_COUNT = 64;

    /** About 600,000 tokens with one prefix each. The table is part of an image's first block. */
    private static final long MAX_TOTAL_BYTES = 64 << 20;

    private static final int MAX_REVOKED_HASH_COUNT = 100_000;

    /** A token with its parsed prefixes. */
    public record TokenEntry(TokenRecord record, List<FilePath> prefixes) {
        public static TokenEntry parseRecord(TokenRecord record) throws LeaseFsException {
            var prefixes = new ArrayList<FilePath>();
            for (String prefix : record.getPathPrefixesList()) {
                prefixes.add(FilePath.parse(prefix));
            }
            return new TokenEntry(record, List.copyOf(prefixes));
        }

        public boolean coversAllPaths() {
            return coversPath(FilePath.ROOT);
        }

        public boolean coversPath(FilePath path) {
            for (FilePath prefix : prefixes) {
                if (path.startsWith(prefix)) {
                    return true;
                }
            }
            return false;
        }
    }

    private final NavigableMap<String, TokenRecord> recordsByName = new TreeMap<>();
    private final Map<ByteString, TokenEntry> entriesByHash = new HashMap<>();

    /** Keeps a repeated or delayed creation from undoing a revocation. Oldest first. */
    private final LongLinkedOpenHashSet revokedHashPrefixes = new LongLinkedOpenHashSet();

    private long totalBytes;
    private ByteString signingSalt = ByteString.EMPTY;

    TokenTable() {}

    public @Nullable TokenEntry findToken(ByteString secretHash) {
        return entriesByHash.get(secretHash);
    }

    public @Nullable TokenEntry findTokenByName(String name) {
        TokenRecord record = recordsByName.get(name);
        return record == null ? null : findToken(record.getSecretHash());
    }

    /** Returns the name of the token that owns a session. */
    String getOwnerName(ByteString ownerTokenHash) {
        TokenEntry entry = entriesByHash.get(ownerTokenHash);
        return entry == null ? ROOT_TOKEN_NAME : entry.record().getName();
    }

    /** Returns the random input of all signing keys, which is empty until the first one is needed. */
    public ByteString getSigningSalt() {
        return signingSalt;
    }

    void setSigningSalt(ByteString salt) {
        if (signingSalt.isEmpty()) {
            signingSalt = salt;
        }
    }

    /** Returns whether the owner of a session has the admin permission. */
    boolean isAdministrator(ByteString ownerTokenHash) {
        TokenEntry entry = entriesByHash.get(ownerTokenHash);
        return entry == null ? ownerTokenHash.isEmpty() : entry.record().getCanAdminister();
    }

    /** Returns whether the owner of a session has the write permission. */
    boolean canWrite(ByteString ownerTokenHash) {
        TokenEntry entry = entriesByHash.get(ownerTokenHash);
        return entry == null ? ownerTokenHash.isEmpty() : entry.record().getCanWrite();
    }

    /** Returns the owner of a session that {@code token} opens. The token was authenticated in this same state. */
    public ByteString getSessionOwnerHash(ByteString token) {
        ByteString hash = Token.computeHash(token);
        return entriesByHash.containsKey(hash) ? hash : ByteString.EMPTY;
    }

    /** Returns a view of the tokens whose names follow {@code startAfterName}, in name order. */
    public Collection<TokenRecord> listTokens(String startAfterName) {
        return recordsByName.tailMap(startAfterName, false).values();
    }

    void createToken(TokenRecord record) throws LeaseFsException {
        TokenEntry entry = TokenEntry.parseRecord(record);
        checkRecord(
                NAME_SYNTAX.matcher(record.getName()).matches(),
                "a token's name has 1 to 128 ASCII letters, digits or characters of \"._:@-\", and starts with a letter or digit");
        checkRecord(record.getSecretHash().size() == Token.HASH_BYTES, "secret_hash is not a SHA-256 hash");
        checkRecord(
                record.getPathPrefixesCount() >= 1 && record.getPathPrefixesCount() <= MAX_PREFIX_COUNT,
                "a token has 1 to " + MAX_PREFIX_COUNT + " path prefixes");
        checkRecord(
                record.getCanRead() || record.getCanWrite() || record.getCanRecord(),
                "a token needs at least one permission");
        checkRecord(!record.getCanIngest() || entry.coversAllPaths(), "the ingest permission needs the prefix \"/\"");
        checkRecord(
                !record.getCanAdminister()
                        || (record.getCanRead()
                                && record.getCanWrite()
                                && entry.prefixes().stream().allMatch(FilePath::isRoot)),
                "an admin token can create any other token, so its only path prefix must be /");
        if (record.equals(recordsByName.get(record.getName()))) {
            return;
        }
        if (revokedHashPrefixes.contains(getHashPrefix(record.getSecretHash()))) {
            throw LeaseFsException.create(
                    ErrorCode.ALREADY_EXISTS,
                    "token \"%s\" was already created with this secret, and has been revoked",
                    record.getName());
        }
        if (recordsByName.containsKey(record.getName())
                || record.getName().equals(ROOT_TOKEN_NAME)
                || entriesByHash.containsKey(record.getSecretHash())) {
            throw LeaseFsException.create(ErrorCode.ALREADY_EXISTS, "token \"%s\" already exists", record.getName());
        }
        if (totalBytes + record.getSerializedSize() > MAX_TOTAL_BYTES) {
            throw LeaseFsException.create(
                    ErrorCode.NO_SPACE, "the tokens would exceed %d bytes; revoke unused ones", MAX_TOTAL_BYTES);
        }
        totalBytes += record.getSerializedSize();
        recordsByName.put(record.getName(), record);
        entriesByHash.put(record.getSecretHash(), entry);
    }

    void loadToken(TokenRecord record) {
        try {
            createToken(record);
        } catch (LeaseFsException error) {
            throw new IllegalArgumentException(error.getMessage(), error);
        }
    }

    /** Returns whether the token existed. */
    boolean removeToken(ByteString secretHash) {
        TokenEntry entry = entriesByHash.remove(secretHash);
        if (entry != null) {
            recordsByName.remove(entry.record().getName());
            totalBytes -= entry.record().getSerializedSize();
        }
        return entry != null;
    }

    /** @param secretHash the hash of a token that existed */
    void recordRevocation(ByteString secretHash) {
        addRevokedHashPrefix(getHashPrefix(secretHash));
    }

    void addRevokedHashPrefix(long prefix) {
        if (revokedHashPrefixes.add(prefix) && revokedHashPrefixes.size() > MAX_REVOKED_HASH_COUNT) {
            revokedHashPrefixes.removeFirstLong();
        }
    }

    Collection<Long> getRevokedHashPrefixes() {
        return revokedHashPrefixes;
    }

    private static long getHashPrefix(ByteString secretHash) {
        return secretHash.asReadOnlyByteBuffer().getLong();
    }

    /** Refuses a session of a token that was revoked after the leader accepted the request. */
    void checkSessionOwner(ByteString ownerTokenHash) throws LeaseFsException {
        if (!ownerTokenHash.isEmpty() && !entriesByHash.containsKey(ownerTokenHash)) {
            throw LeaseFsException.create(ErrorCode.UNAUTHENTICATED, "the token was revoked");
        }
    }

    private static void checkRecord(boolean isValid, String requirement) throws LeaseFsException {
        if (!isValid) {
            throw LeaseFsException.create(ErrorCode.INVALID_ARGUMENT, "%s", requirement);
        }
    }
}
