package io.leasefs.verification.blackbox.workload;

import java.util.Optional;

/**
 * The parts of the load beyond the Java clients' own.
 *
 * @param hasTokensAndTrash whether tokens are created and revoked, and files deleted and restored
 */
public record ExtraLoad(Optional<HadoopClient> hadoop, Optional<GatewayClient> gateway, boolean hasTokensAndTrash) {
    public static final ExtraLoad NONE = new ExtraLoad(Optional.empty(), Optional.empty(), false);
}
