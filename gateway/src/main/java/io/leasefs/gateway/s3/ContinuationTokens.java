package io.leasefs.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;

/** A continuation token contains the last key or bucket name of its page. */
final class ContinuationTokens {
    private ContinuationTokens() {}

    static String encodeToken(String lastName) {
        return BaseEncoding.base64Url().omitPadding().encode(lastName.getBytes(UTF_8));
    }

    static String decodeToken(String token) throws S3Exception {
        try {
            return new String(BaseEncoding.base64Url().decode(token), UTF_8);
        } catch (IllegalArgumentException _) {
            throw S3Exception.createInvalidArgument("continuation-token is not one that a listing returned");
        }
    }
}
