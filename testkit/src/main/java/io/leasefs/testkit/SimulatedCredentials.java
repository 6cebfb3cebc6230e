package io.leasefs.testkit;

import io.leasefs.protocol.security.ClusterSecrets;
import io.leasefs.protocol.security.GrantSigner;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.AccessGrant;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.LogPosition;

/** The fixed secrets of every simulated cluster, so that a seed reproduces every grant. */
public final class SimulatedCredentials {
    public static final Token ROOT_TOKEN = createToken(1);
    public static final GrantSigner GRANT_SIGNER = new GrantSigner(createToken(2));
    public static final ClusterSecrets SECRETS = new ClusterSecrets(GRANT_SIGNER, ROOT_TOKEN.computeHash());

    /** A grant with this position never expires. */
    private static final LogPosition LAST_POSITION =
            LogPosition.newBuilder().setGeneration(Integer.MAX_VALUE).build();

    private SimulatedCredentials() {}

    public static AccessGrant signReadGrant(long fileId) {
        return GRANT_SIGNER.signFileGrant(AccessGrant.Scope.READ, fileId, LAST_POSITION);
    }

    /** Returns the grant that the member at {@code member_index} expects. */
    public static AccessGrant signCreateGrant(CreateReplica create) {
        AccessGrant grant = GRANT_SIGNER.signCreateGrant(
                create.getFileId(), create.getVersion(), create.getMembersList(), LAST_POSITION);
        return create.getMemberIndex() == 0
                ? grant
                : GRANT_SIGNER.signForwardGrant(
                        create.toBuilder().setGrant(grant).build());
    }

    public static Token createToken(long number) {
        return Token.parse("leasefs_%064x".formatted(number));
    }
}
