package io.leasefs.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;

/** The names that writers state for their feeds. A name has the form of a path, and needs the permission to record there. */
public final class FeedNames {
    private FeedNames() {}

    /**
     * Returns {@code text} as an absolute path.
     *
     * @throws IllegalArgumentException if it is no valid path, is the root, or contains "*", which marks a group of feeds
     */
    public static String parseName(String text) {
        checkArgument(!text.contains("*"), "a feed's name must not contain \"*\"");
        try {
            FilePath path = FilePath.parse(text.startsWith("/") ? text : "/" + text);
            checkArgument(!path.isRoot(), "a feed's name must not be empty or \"/\"");
            return path.toString();
        } catch (LeaseFsException error) {
            throw new IllegalArgumentException("a feed's name must be a valid path: " + error.getMessage(), error);
        }
    }
}
