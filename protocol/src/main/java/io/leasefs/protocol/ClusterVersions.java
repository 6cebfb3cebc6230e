package io.leasefs.protocol;

/**
 * The cluster version is the logged switch for everything that nodes of an earlier release cannot process. Only {@code admin
 * finalize-upgrade} raises it. Each client and chunk server states the highest version that it supports.
 */
public final class ClusterVersions {
    /** Release 0.3.0 and earlier, whose nodes state no version. */
    public static final int VERSION_0 = 0;

    /** Release 0.4.0: packets of version 2. */
    public static final int VERSION_1 = 1;

    public static final int CURRENT_VERSION = VERSION_1;

    /** The first release that supports {@link #CURRENT_VERSION}. */
    public static final String CURRENT_RELEASE = "0.4.0";

    private ClusterVersions() {}
}
