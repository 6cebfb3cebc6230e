package io.leasefs.protocol.security;

import java.util.Locale;

/** The kind of node to which a certificate is issued. */
public enum NodeRole {
    METADATA_SERVER,
    CHUNK_SERVER,
    GATEWAY;

    /**
     * The DNS names of roles lie under a reserved top-level domain, so that no real host name is also the name of a
     * role.
     */
    public static final String DNS_SUFFIX = ".leasefs.invalid";

    /** Returns the name that a certificate of this role holds, and that peers verify in place of a host name. */
    public String getDnsName() {
        return this + DNS_SUFFIX;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
