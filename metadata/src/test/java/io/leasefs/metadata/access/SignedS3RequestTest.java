package io.leasefs.metadata.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.wire.S3Signature;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class SignedS3RequestTest {
    private static final long NOW_MILLIS = Instant.parse("2027-01-08T12:00:00Z").toEpochMilli();

    @Test
    void takesPathAndExpiryFromTheSignedBytes() throws IOException {
        assertThat(parseRequest("GET", "/cameras/17/a%2Bb%20c.ts", "X-Amz-Expires=60"))
                .isEqualTo(new SignedS3Request(
                        FilePath.parse("/cameras/17/a+b c.ts"), true, SignedS3Request.Kind.READ, NOW_MILLIS + 60_000));
        assertThat(parseRequest("GET", "/cameras", "list-type=2&prefix=17%2Fday"))
                .isEqualTo(new SignedS3Request(
                        FilePath.parse("/cameras/17"), false, SignedS3Request.Kind.READ, NOW_MILLIS + 900_000));
    }

    @Test
    void refusesOtherMethodsLongValiditiesFutureTimesAndInvalidPaths() {
        assertThatThrownBy(() -> parseRequest("PATCH", "/cameras/a", "")).hasMessageContaining("the method must be");
        assertThatThrownBy(() -> parseRequest("GET", "/cameras/a", "X-Amz-Expires=604801"))
                .hasMessageContaining("X-Amz-Expires");
        assertThatThrownBy(() -> parseRequest("GET", "/cameras/17/../18/a", "")).isInstanceOf(NotFoundException.class);
        assertThatThrownBy(() -> parseRequest("GET", "/cameras/%zz", "")).hasMessageContaining("malformed");
        assertThatThrownBy(() -> SignedS3Request.parseSignature(createSignature("GET", "/", ""), NOW_MILLIS - 901_000))
                .isInstanceOf(PermissionDeniedException.class);
    }

    @Test
    void refusesExtremeTimesAndValidities() {
        for (String year : List.of("+999999999", "-999999999", "+292278994", "0000", "99999")) {
            for (long validity : List.of(Long.MIN_VALUE, 0L, Long.MAX_VALUE)) {
                S3Signature signature = createSignature("GET", "/a/b", "X-Amz-Expires=" + validity).toBuilder()
                        .setRequestTime(year + "0101T000000Z")
                        .build();
                assertThatThrownBy(() -> SignedS3Request.parseSignature(signature, NOW_MILLIS))
                        .isInstanceOf(LeaseFsException.class);
            }
        }
    }

    private static SignedS3Request parseRequest(String method, String path, String query) throws IOException {
        return SignedS3Request.parseSignature(createSignature(method, path, query), NOW_MILLIS);
    }

    private static S3Signature createSignature(String method, String path, String query) {
        return S3Signature.newBuilder()
                .setRequestTime("20270108T120000Z")
                .setCanonicalRequest(
                        String.join("\n", method, path, query, "host:gateway", "", "host", "UNSIGNED-PAYLOAD"))
                .build();
    }
}
