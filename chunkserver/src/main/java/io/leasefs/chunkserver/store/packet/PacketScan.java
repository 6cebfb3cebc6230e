package io.leasefs.chunkserver.store.packet;

import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import org.jspecify.annotations.Nullable;

/**
 * What a scan found in the stored bytes of a replica.
 *
 * @param index covers every intact packet, also those after damaged bytes
 * @param prefix the intact packets before the first damaged byte
 * @param damage null if every stored byte belongs to an intact packet, or to an incomplete write at the end
 * @param hasDeviceError whether a read failed for another reason than a missing file or record, so that it may succeed later
 */
public record PacketScan(
        PacketIndex index, Progress prefix, @Nullable ReplicaDamage damage, boolean hasDeviceError) {}
