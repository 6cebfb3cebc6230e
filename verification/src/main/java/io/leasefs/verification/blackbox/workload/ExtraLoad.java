package io.leasefs.verification.blackbox.workload;

import java.nio.file.Path;
import java.util.Optional;

/**
 * The parts of the load beyond the Java clients' own.
 *
 * @param hasTusAndS3 whether the gateway also gets resumable uploads and S3 requests
 * @param mountDirectory where the whole namespace is mounted
 * @param hasTokensAndTrash whether tokens are created and revoked, and files deleted and restored
 */
public record ExtraLoad(
        Optional<HadoopClient> hadoop,
        Optional<GatewayClient> gateway,
        boolean hasTusAndS3,
        Optional<Path> mountDirectory,
        boolean hasTokensAndTrash) {
    public static final ExtraLoad NONE =
            new ExtraLoad(Optional.empty(), Optional.empty(), false, Optional.empty(), false);
}
