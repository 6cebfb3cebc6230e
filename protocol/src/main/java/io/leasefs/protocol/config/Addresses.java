package io.leasefs.protocol.config;

import com.google.common.base.CharMatcher;
import com.google.common.net.HostAndPort;

/** Validates {@code host:port} addresses. */
public final class Addresses {
    private Addresses() {}

    /**
     * Returns {@code text} if it is a host and a nonzero port. The host is not resolved.
     *
     * @throws IllegalArgumentException otherwise
     */
    public static String validateAddress(String text) {
        String problem = "\"%s\" is not an address of the form host:port".formatted(text);
        HostAndPort address;
        try {
            address = HostAndPort.fromString(text);
        } catch (IllegalArgumentException error) {
            throw new IllegalArgumentException(problem, error);
        }
        if (address.getPortOrDefault(0) == 0
                || address.getHost().isEmpty()
                || CharMatcher.whitespace().or(CharMatcher.anyOf("/\"',")).matchesAnyOf(text)) {
            throw new IllegalArgumentException(problem);
        }
        return text;
    }
}
