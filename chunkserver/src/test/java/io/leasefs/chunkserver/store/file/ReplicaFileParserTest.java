package io.leasefs.chunkserver.store.file;

import static io.leasefs.chunkserver.store.StoreFixture.HEADER;
import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Seeded properties of the parser of replica files: damage is detected, and never yields a wrong byte. */
final class ReplicaFileParserTest {
    private static final int SEED_COUNT = 300;
    private static final int PAYLOAD_BYTES = 10_000;
    private static final int PACKET_BYTES = Packets.HEADER_BYTES + PAYLOAD_BYTES;
    private static final int PACKET_COUNT = 12;
    private static final int END_OFFSET = PACKET_COUNT * PAYLOAD_BYTES;

    private StoreFixture fixture;
    private SplittableRandom random;

    @Test
    void loadsExactlyThePacketsBeforeAnyDamage() throws IOException {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            writeReplica(seed);
            int damagedPosition = damageFile();

            UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);

            long expectedEndOffset = (long) (damagedPosition / PACKET_BYTES) * PAYLOAD_BYTES;
            assertThat(loaded.getHeader()).isEqualTo(HEADER);
            assertThat(loaded.getDurable().getEndOffset()).as("seed %d", seed).isEqualTo(expectedEndOffset);
            verifyRange(loaded, 0, expectedEndOffset);
        }
    }

    @Test
    void failsVerificationOfDamagedOpenReplica() throws IOException {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            UnsealedReplica replica = writeReplica(seed);
            int damagedPosition = damageFile();

            fixture.waitFor(replica.verifyPackets());

            assertThat(replica.getDamage()).as("seed %d", seed).isNotNull();
            assertThat(replica.getDurable().getEndOffset())
                    .isEqualTo((long) (damagedPosition / PACKET_BYTES) * PAYLOAD_BYTES);
        }
    }

    @Test
    void detectsAnyDamageOfSealedReplicaAndStillServesThePacketsBeforeIt() throws IOException {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            sealReplica(seed);
            int damagedPosition = damageFile();
            SealedReplica loaded = fixture.restartWithOneReplica(SealedReplica.class);

            assertThatThrownBy(() -> verifyRange(loaded, 0, END_OFFSET), "seed %d", seed)
                    .isInstanceOf(DamagedReplicaException.class);

            fixture.waitFor(loaded.markCorrupt());
            verifyRange(loaded, 0, (long) Math.min(damagedPosition / PACKET_BYTES, PACKET_COUNT) * PAYLOAD_BYTES);
            assertThat(fixture.process.getAllocator().getLiveBufferCount()).isZero();
        }
    }

    @Test
    void servesNoWrongByteFromInvalidIndexWithValidChecksum() throws IOException {
        int refusedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            sealReplica(seed);
            ByteBuffer content = ByteBuffer.wrap(fixture.simulatedDisk.readFile(getPath()));
            int footerPosition = PACKET_COUNT * PACKET_BYTES;
            int checksumPosition = content.limit() - Integer.BYTES;
            content.put(random.nextInt(footerPosition, checksumPosition), (byte) random.nextInt());
            var checksum = new CRC32C();
            checksum.update(content.slice(footerPosition, checksumPosition - footerPosition));
            content.putInt(checksumPosition, (int) checksum.getValue());
            try (DiskFile file = fixture.simulatedDisk.mountDisk().openFile(getPath())) {
                file.writeBytes(0, content);
                file.sync();
            }

            try {
                verifyRange(fixture.restartWithOneReplica(SealedReplica.class), 0, END_OFFSET);
            } catch (IOException _) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isGreaterThan(SEED_COUNT / 2);
    }

    @Test
    void ignoresAndKeepsFilesWithMalformedNames() throws IOException {
        fixture = new StoreFixture(new FileReplicaStoreTest.FileStoreType(), 1, null);
        List<String> names = List.of(
                "notes",
                ".sealed",
                "1_2_3.sealed",
                "1_2_3_04.sealed",
                "1_2_3_4.SEALED",
                "1_2_3_4.open",
                "1_2_3_4_5_xyz.open",
                "-1_2_3_4.sealed",
                "1_99999999999_3_4.sealed",
                "1_2_3_4.sealed.backup");
        for (String name : names) {
            fixture.simulatedDisk.mountDisk().createFile("replicas/" + name).close();
        }
        fixture.host.crashProcess();

        assertThat(fixture.restartStore()).isEmpty();
        assertThat(fixture.listReplicaPaths()).hasSameSizeAs(names);
    }

    private UnsealedReplica writeReplica(int seed) {
        fixture = new StoreFixture(new FileReplicaStoreTest.FileStoreType(), seed, null);
        random = new SplittableRandom(seed);
        UnsealedReplica replica = fixture.createReplica();
        for (int offset = 0; offset < END_OFFSET; offset += PAYLOAD_BYTES) {
            fixture.appendPacket(replica, offset, PAYLOAD_BYTES, true);
        }
        fixture.waitFor(replica.stopAppends());
        return replica;
    }

    private void sealReplica(int seed) {
        UnsealedReplica replica = writeReplica(seed);
        fixture.waitFor(replica.sealReplica(0, END_OFFSET));
    }

    /** Flips a bit, overwrites a range or truncates, often in a header or near the end. Returns the first change. */
    private int damageFile() throws IOException {
        byte[] content = fixture.simulatedDisk.readFile(getPath());
        int position = switch (random.nextInt(3)) {
            case 0 -> random.nextInt(PACKET_COUNT) * PACKET_BYTES + random.nextInt(Packets.HEADER_BYTES);
            case 1 -> content.length - 1 - random.nextInt(100);
            default -> random.nextInt(content.length);
        };
        try (DiskFile file = fixture.simulatedDisk.mountDisk().openFile(getPath())) {
            switch (random.nextInt(3)) {
                case 0 -> fixture.simulatedDisk.flipBit(getPath(), position);
                case 1 -> file.truncate(position);
                default -> {
                    byte[] garbage = new byte[random.nextInt(1, 5000)];
                    random.nextBytes(garbage);
                    garbage[0] = (byte) ~content[position];
                    file.writeBytes(position, ByteBuffer.wrap(garbage));
                }
            }
            file.sync();
        }
        return position;
    }

    private String getPath() {
        return Iterables.getOnlyElement(fixture.listReplicaPaths());
    }
}
