package io.leasefs.protocol.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The process's limit on open files, of which each kind of peer may use a share. */
public final class FileDescriptors {
    private static final UnixOperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);

    private FileDescriptors() {}

    /** Returns the present limit, so that a change with {@code prlimit} takes effect. */
    public static long getLimit() {
        return SYSTEM.getMaxFileDescriptorCount();
    }
}
