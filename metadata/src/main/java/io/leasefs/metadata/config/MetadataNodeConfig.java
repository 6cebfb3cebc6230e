package io.leasefs.metadata.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.protocol.config.Addresses;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one metadata server process.
 *
 * @param address this member's {@code host:port}, spelled as in {@code memberAddresses}
 * @param memberAddresses every member of the group, this one included
 * @param imageThresholdBytes the log bytes after which this member writes a new image
 * @param backups null if this member writes no scheduled backups
 */
public record MetadataNodeConfig(
        String clusterId,
        String address,
        List<String> memberAddresses,
        Path dataDirectory,
        MetadataSettings settings,
        long imageThresholdBytes,
        @Nullable BackupSettings backups) {
    public static final long DEFAULT_IMAGE_THRESHOLD_BYTES = 64 << 20;

    public MetadataNodeConfig {
        checkArgument(
                isDeploymentSize(memberAddresses.size()),
                "a metadata group has 1, 3 or 5 members, got %s",
                memberAddresses);
        memberAddresses = validateMembers(memberAddresses);
        checkArgument(!clusterId.isBlank(), "cluster id must not be blank");
        checkArgument(
                memberAddresses.contains(address),
                "address %s is not one of the metadata addresses %s",
                address,
                memberAddresses);
        checkArgument(
                imageThresholdBytes >= 1 << 10 && imageThresholdBytes <= 64L << 30,
                "image threshold must be between 1KiB and 64GiB, got %s bytes",
                imageThresholdBytes);
        checkArgument(
                backups == null || !backups.directory().startsWith(dataDirectory),
                "the backup directory must be outside the data directory %s",
                dataDirectory);
    }

    public MetadataNodeConfig(
            String clusterId,
            String address,
            List<String> memberAddresses,
            Path dataDirectory,
            MetadataSettings settings) {
        this(clusterId, address, memberAddresses, dataDirectory, settings, DEFAULT_IMAGE_THRESHOLD_BYTES, null);
    }

    /** Returns what an operator must know about a group of {@code memberCount} metadata servers, if anything. */
    public static Optional<String> findGroupSizeNote(int memberCount) {
        return Optional.ofNullable(
                switch (memberCount) {
                    case 2 ->
                        "With two metadata servers, there is no leader while either is down. Add a third with `leasefs admin set-members`.";
                    case 3 ->
                        "With three metadata servers, one down and another restarting leaves no leader until the third returns or an operator overrides the vote gate. Run five in production.";
                    default -> null;
                });
    }

    /** Returns whether {@code metadata.addresses} may have this size. A group has an even size only while a member is down. */
    public static boolean isDeploymentSize(int memberCount) {
        return Set.of(1, 3, 5).contains(memberCount);
    }

    /** Returns a copy of {@code memberAddresses}, or throws {@link IllegalArgumentException}. */
    public static List<String> validateMembers(List<String> memberAddresses) {
        checkArgument(
                !memberAddresses.isEmpty() && memberAddresses.size() <= 5,
                "a metadata group has 1 to 5 members, got %s",
                memberAddresses);
        checkArgument(
                Set.copyOf(memberAddresses).size() == memberAddresses.size(),
                "metadata addresses must be distinct, got %s",
                memberAddresses);
        return memberAddresses.stream().map(Addresses::validateAddress).toList();
    }
}
