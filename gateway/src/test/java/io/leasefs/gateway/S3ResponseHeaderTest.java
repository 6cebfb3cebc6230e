package io.leasefs.gateway;

import static io.leasefs.gateway.GatewayClient.getHeader;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class S3ResponseHeaderTest extends EmbeddedGatewayTestCase {
    @Test
    void sendsDispositionBeyondLatin1AsUtf8() throws Exception {
        String disposition = "attachment; filename=\"вход.ts\"";
        gateway.putFile("/bucket/a.ts", new byte[1]);

        var response = gateway.sendRequest(S3Requests.createSignedRead(
                gateway, "/bucket/a.ts", Map.of("response-content-disposition", disposition)));

        assertThat(getHeader(response, "Content-Disposition").getBytes(ISO_8859_1))
                .asString(UTF_8)
                .isEqualTo(disposition);
    }
}
