package io.leasefs.protocol.security;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;

/** What the logic of a metadata server needs from its credentials. */
public record ClusterSecrets(GrantSigner grantSigner, ByteString rootTokenHash) {
    /** Returns the secret by which the leader recognizes a gateway. No client or link holder has {@code rootTokenHash}. */
    public static ByteString deriveGatewaySecret(ByteString rootTokenHash) {
        return ByteString.copyFrom(Hashing.hmacSha256(rootTokenHash.toByteArray())
                .hashUnencodedChars("gateway")
                .asBytes());
    }
}
