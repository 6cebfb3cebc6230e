package io.leasefs.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;

/** Decodes the path and the credentials of a request. Error messages never quote them. */
final class RequestParsers {
    private static final Pattern AUTHORIZATION = Pattern.compile("(?i)(Bearer|Basic) +(\\S+)");

    /** Jetty substitutes this character for an unescaped byte that is not valid UTF-8. */
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    private RequestParsers() {}

    static String decodePath(String encodedPath) throws HttpStatusException {
        try {
            if (encodedPath.indexOf(REPLACEMENT_CHARACTER) >= 0) {
                throw new CharacterCodingException();
            }
            // One character per byte, because URLDecoder would replace invalid UTF-8 instead of refusing it.
            String encodedBytes = new String(encodedPath.replace("+", "%2B").getBytes(UTF_8), ISO_8859_1);
            byte[] bytes = URLDecoder.decode(encodedBytes, ISO_8859_1).getBytes(ISO_8859_1);
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException | IllegalArgumentException _) {
            throw new HttpStatusException(HttpStatus.BAD_REQUEST_400, "the path is not percent-encoded UTF-8");
        }
    }

    static String parseToken(String authorization) throws HttpStatusException {
        Matcher matcher = AUTHORIZATION.matcher(authorization);
        if (!matcher.matches()) {
            throw new HttpStatusException(
                    HttpStatus.UNAUTHORIZED_401,
                    "send a token as \"Authorization: Bearer TOKEN\", or as the password of Basic authentication");
        }
        if (Ascii.equalsIgnoreCase(matcher.group(1), "Bearer")) {
            return matcher.group(2);
        }
        try {
            String userAndPassword = new String(Base64.getDecoder().decode(matcher.group(2)), UTF_8);
            return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
        } catch (IllegalArgumentException _) {
            throw new HttpStatusException(HttpStatus.UNAUTHORIZED_401, "the Basic credentials are not valid Base64");
        }
    }
}
