package io.leasefs.protocol;

import java.util.regex.Pattern;

/** Names the feed into which a recorder uploads its spool while another one may own the camera's feed. */
public final class DrainNames {
    private static final String INFIX = "/drain-";
    private static final Pattern SUFFIX = Pattern.compile(INFIX + "[0-9a-f]{1,16}$");

    private DrainNames() {}

    public static String formatName(String feedName, long recorderId) {
        return feedName + INFIX + Long.toHexString(recorderId);
    }

    /** Returns the name of the camera's feed, which is {@code name} unless that is a drain's. */
    public static String getCameraName(String name) {
        return name.lastIndexOf(INFIX) > 0 ? SUFFIX.matcher(name).replaceFirst("") : name;
    }
}
