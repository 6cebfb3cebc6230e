package io.leasefs.chunkserver.store.packet;

import io.leasefs.chunkserver.store.SealedBounds;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a scan found in the stored bytes of a replica.
 *
 * @param index covers every intact packet, also those after damaged bytes
 * @param prefix the intact packets before the first damaged byte
 * @param damage null if every stored byte belongs to an intact packet, or to a last packet that is cut short and not known to be synced
 * @param hasDeviceError whether a read failed for another reason than a missing file or record, so that it may succeed later
 */
public record PacketScan(
        PacketIndex index, Progress prefix, @Nullable ReplicaDamage damage, boolean hasDeviceError) {

    /** Describes a sealed replica of {@code storedBytes}, of which the last {@code footerBytes} are no packets. */
    public SealedBounds getSealedBounds(long storedBytes, int footerBytes) {
        boolean hasPackets = index.entryCount() > 0;
        return new SealedBounds(
                index.extent().toBuilder().clearFlushPoint().build(),
                hasPackets && index.positions()[0] == 0,
                hasPackets && index.packetBytes() + footerBytes == storedBytes,
                hasDeviceError);
    }

    public List<Progress> listIntactExtents() {
        return Stream.concat(Stream.of(prefix), damage == null ? Stream.empty() : damage.getLaterExtentsList().stream())
                .toList();
    }
}
