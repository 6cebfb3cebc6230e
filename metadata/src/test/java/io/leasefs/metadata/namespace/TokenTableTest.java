package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.TokenRecord;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TokenTableTest {
    @Test
    void imageKeepsTokensAndTheOwnersOfSessions() throws IOException {
        var driver = new StateDriver();
        ByteString hash = Token.generateToken().computeHash();
        TokenRecord token = Permission.createRecord("camera", hash, Set.of(Permission.WRITE), List.of("/a", "/b"));
        Edit.Builder openSession =
                Edit.newBuilder().setOpenSession(Empty.getDefaultInstance()).setOwnerTokenHash(hash);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(driver.applyEdit(Edit.newBuilder().setCreateToken(token)).hasFailure())
                    .isFalse();
            assertThat(driver.applyEdit(openSession).hasSession()).isTrue();
        }

        driver.reloadState();
        assertThat(driver.getState().getTokens().listTokens("")).containsExactly(token);
        driver.applyEdit(Edit.newBuilder().setRevokeTokenHash(hash));
        driver.applyEdit(Edit.newBuilder().setRevokeTokenHash(ByteString.EMPTY));

        assertThat(driver.applyEdit(openSession).getFailure().getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(driver.getState().getSessions().listSessionIds()).containsExactly(driver.getSessionId());
    }
}
