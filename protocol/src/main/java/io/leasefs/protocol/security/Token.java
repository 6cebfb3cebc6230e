package io.leasefs.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.config.TokenRedactor;
import io.leasefs.protocol.wire.RedeemedAccess;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A bearer secret of 256 random bits. {@link #toString} does not reveal it. */
public final class Token {
    /** The token of a caller without credentials. */
    public static final Token NONE = new Token(ByteString.EMPTY);

    public static final int HASH_BYTES = 32;

    private static final String PREFIX = TokenRedactor.TOKEN_PREFIX;
    private static final int SECRET_BYTES = 32;
    private static final Pattern SYNTAX = Pattern.compile(PREFIX + "[0-9a-f]{" + 2 * SECRET_BYTES + "}");

    private final ByteString bytes;

    private Token(ByteString bytes) {
        this.bytes = bytes;
    }

    public static Token generateToken() {
        var secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return fromText(PREFIX + HexFormat.of().formatHex(secret));
    }

    /** Wraps untrusted text. Text that does not have the syntax of a token yields {@link #NONE}. */
    public static Token fromText(String text) {
        return SYNTAX.matcher(text).matches() ? new Token(ByteString.copyFrom(text, UTF_8)) : NONE;
    }

    /** Wraps what the leader returned for a signed link or an S3 signature. */
    public static Token fromRedeemedAccess(RedeemedAccess access) {
        return new Token(access.getToken());
    }

    /** Like {@link #fromText}, but throws an {@link IllegalArgumentException} that does not quote {@code text}. */
    public static Token parse(String text) {
        Token token = fromText(text);
        Preconditions.checkArgument(
                !token.equals(NONE),
                "expected one token: \"%s\" and %s hexadecimal digits, without quotes or a comment",
                PREFIX,
                2 * SECRET_BYTES);
        return token;
    }

    /** Reads a file that holds one token. Surrounding white space is ignored. */
    public static Token readFile(Path path) throws ConfigException {
        try {
            return parse(PropertiesFile.readText(path).strip());
        } catch (IllegalArgumentException error) {
            throw new ConfigException(path + ": " + error.getMessage());
        }
    }

    /** Replaces every token in {@code text}, for messages that quote a user's input. */
    public static String redactTokens(String text) {
        return TokenRedactor.redactTokens(text);
    }

    /** Returns the SHA-256 hash of a token's bytes, which identifies it and is not secret. */
    public static ByteString computeHash(ByteString tokenBytes) {
        return ByteString.copyFrom(
                Hashing.sha256().hashBytes(tokenBytes.toByteArray()).asBytes());
    }

    public ByteString computeHash() {
        return computeHash(bytes);
    }

    public ByteString revealBytes() {
        return bytes;
    }

    public String revealText() {
        return bytes.toStringUtf8();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof Token token
                        && MessageDigest.isEqual(bytes.toByteArray(), token.bytes.toByteArray()));
    }

    @Override
    public int hashCode() {
        return bytes.hashCode();
    }

    @Override
    public String toString() {
        return bytes.isEmpty() ? "none" : TokenRedactor.REDACTED_TEXT;
    }
}
