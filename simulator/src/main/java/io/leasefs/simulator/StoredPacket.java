package io.leasefs.simulator;

import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Where a disk holds one intact packet, in either store. */
record StoredPacket(
        SimulatedDisk disk,
        String path,
        int position,
        int lengthBytes,
        long startOffset,
        long epoch,
        long acknowledgedFlushPoint) {
    /** Returns the nonempty packets of a file from {@code minOffset} on, by a search of all of the server's disks. */
    static List<StoredPacket> findPackets(SimulatedChunkServer server, long fileId, long minOffset) {
        List<StoredPacket> packets = new ArrayList<>();
        for (SimulatedDisk disk : server.listDevices()) {
            for (String path : disk.listFileSizes().keySet()) {
                ByteBuf bytes = Unpooled.wrappedBuffer(disk.readFile(path));
                for (int position = 0; position + Packets.VERSION_1_HEADER_BYTES < bytes.writerIndex(); position++) {
                    if (Packets.getFileId(bytes, position) == fileId
                            && Packets.getPayloadLength(bytes, position) > 0
                            && Packets.getStartOffset(bytes, position) >= minOffset
                            && isIntact(bytes, position, fileId)) {
                        packets.add(new StoredPacket(
                                disk,
                                path,
                                position,
                                Packets.getPacketLength(bytes, position),
                                Packets.getStartOffset(bytes, position),
                                Packets.getEpoch(bytes, position),
                                Packets.getAcknowledgedFlushPoint(bytes, position)));
                    }
                }
            }
        }
        return packets;
    }

    /** Flips a bit, as often in the header as in the payload. */
    void flipBit(Scheduler scheduler) {
        int endIndex = scheduler.drawChance(0.5) ? Packets.getHeaderLength(epoch) : lengthBytes;
        disk.flipBit(path, position + scheduler.getRandom().nextInt(endIndex));
    }

    /** Replaces the first {@code byteCount} bytes with zeros. */
    void zeroBytes(int byteCount) {
        try (DiskFile file = disk.mountDisk().openFile(path)) {
            file.writeBytes(position, ByteBuffer.allocate(byteCount));
            file.sync();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static boolean isIntact(ByteBuf bytes, int position, long fileId) {
        try {
            return Packets.verifyPacket(bytes, position, fileId) > 0;
        } catch (LeaseFsException _) {
            return false;
        }
    }
}
