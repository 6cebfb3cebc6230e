package io.leasefs.protocol.config;

import java.io.IOException;

/** A configuration file is unreadable or invalid. The message names the file, and the key if there is one. */
public final class ConfigException extends IOException {
    public ConfigException(String message) {
        super(TokenRedactor.redactTokens(message));
    }
}
