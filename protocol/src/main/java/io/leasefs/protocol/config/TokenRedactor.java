package io.leasefs.protocol.config;

import java.util.regex.Pattern;

/** Keeps tokens out of messages that quote a user's input. */
public final class TokenRedactor {
    public static final String TOKEN_PREFIX = "leasefs_";
    public static final String REDACTED_TEXT = TOKEN_PREFIX + "[redacted]";

    /** Matches a truncated token too. */
    private static final Pattern TOKEN_SYNTAX = Pattern.compile(TOKEN_PREFIX + "[0-9a-f]{16,}");

    private TokenRedactor() {}

    public static String redactTokens(String text) {
        return TOKEN_SYNTAX.matcher(text).replaceAll(REDACTED_TEXT);
    }
}
