package io.leasefs.protocol.config;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** A key of a configuration file. The reference of settings is generated from these, so both texts are Markdown. */
public record Setting(String key, String defaultText, String description) {
    public static Setting createRequired(String key, String description) {
        return new Setting(key, "required", description);
    }

    public static Setting createOptional(String key, String description) {
        return new Setting(key, "none", description);
    }

    public static Setting createValue(String key, Object defaultValue, String description) {
        return new Setting(key, "`" + defaultValue + "`", description);
    }

    public static Setting createSize(String key, long defaultBytes, String description) {
        return createValue(key, Units.formatSize(defaultBytes), description);
    }

    public static Setting createDuration(String key, Duration defaultDuration, String description) {
        return createValue(key, Units.formatDuration(defaultDuration), description);
    }

    @SafeVarargs
    public static List<String> listKeys(List<Setting>... groups) {
        return Arrays.stream(groups).flatMap(List::stream).map(Setting::key).toList();
    }
}
