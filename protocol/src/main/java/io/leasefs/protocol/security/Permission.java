package io.leasefs.protocol.security;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.wire.TokenRecord;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** What a token may do at and below its path prefixes. */
public enum Permission {
    /** List directories and read files. */
    READ,
    /** Create, append and recover, and replace HLS and DASH manifests. It destroys no recording. */
    RECORD,
    /** {@link #RECORD}, and also overwrite, rename and delete. It does not include {@link #READ}. */
    WRITE,
    /** {@link #RECORD}, and also act as an ingest server, which gets the cameras' passwords. It needs the prefix "/". */
    INGEST,
    /** Run operator commands and manage tokens. It includes the other permissions, and needs the prefix "/". */
    ADMIN;

    public static TokenRecord createRecord(
            String name, ByteString secretHash, Set<Permission> permissions, List<String> pathPrefixes) {
        boolean isAdmin = permissions.contains(ADMIN);
        return TokenRecord.newBuilder()
                .setName(name)
                .setSecretHash(secretHash)
                .addAllPathPrefixes(pathPrefixes)
                .setCanRead(isAdmin || permissions.contains(READ))
                .setCanWrite(isAdmin || permissions.contains(WRITE))
                .setCanAdminister(isAdmin)
                .setCanRecord((permissions.contains(RECORD) || permissions.contains(INGEST))
                        && !isAdmin
                        && !permissions.contains(WRITE))
                .setCanIngest(permissions.contains(INGEST) && !isAdmin)
                .build();
    }

    public boolean isHeldBy(TokenRecord token) {
        return switch (this) {
            case READ -> token.getCanRead();
            case RECORD -> token.getCanRecord() || token.getCanWrite();
            case WRITE -> token.getCanWrite();
            case INGEST -> token.getCanIngest() || token.getCanAdminister();
            case ADMIN -> token.getCanAdminister();
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
