package io.leasefs.chunkserver.store.migration;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.wire.ExtentList;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.protocol.disk.Disk;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to the index of a sealed replica costs none of its packets, in the log or in a dedicated file. */
final class DamagedIndexTest {
    private static final int REPLICA_BYTES = 70_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesAllPacketsAfterDamageToAnyByteOfIndex(boolean hasDedicatedFile) throws IOException {
        int indexLength = 1;
        for (int offset = 0; offset < indexLength; offset++) {
            var fixture = new StoreFixture(new LogStoreType(), 1, null);
            UnsealedReplica open = fixture.createReplica();
            fixture.appendRange(open, 0, REPLICA_BYTES);
            fixture.waitFor(open.sealReplica(0, REPLICA_BYTES));
            var written = (LogWriter.Replica) open;
            if (hasDedicatedFile) {
                ((LogWriter) fixture.store).moveToDedicatedFile(open);
            }
            SealRecord seal = written.seal;
            indexLength = seal.getIndexLength();
            fixture.simulatedDisk.flipBit(
                    Addresses.getFilePath(seal.getIndexAddress(), written.serialNumber),
                    (int) Addresses.getPosition(seal.getIndexAddress()) + offset);

            SealedReplica replica = fixture.restartWithOneReplica(SealedReplica.class);
            assertThatThrownBy(replica::readExtent).isInstanceOf(DamagedReplicaException.class);
            fixture.waitFor(replica.markCorrupt());

            assertThat(replica).as("offset %d", offset).satisfies(_ -> verifyRange(replica, 0, REPLICA_BYTES));
            MigrationFixture.waitForMigration(fixture, Duration.ofMinutes(1));
            verifyRange(fixture.restartWithOneReplica(SealedReplica.class), 0, REPLICA_BYTES);
        }
    }

    @Test
    void servesAllPacketsAfterLossOfAnySectorOfSmallIndex() throws IOException {
        int indexLength = 1;
        for (int offset = 0; offset < indexLength; offset += 256) {
            var fixture = new StoreFixture(new LogStoreType(), 1, null);
            UnsealedReplica open = fixture.createReplica();
            fixture.appendRange(open, 0, REPLICA_BYTES);
            fixture.waitFor(open.sealReplica(0, REPLICA_BYTES));
            var written = (LogWriter.Replica) open;
            SealRecord seal = written.seal;
            indexLength = seal.getIndexLength();
            SealedReplica replica = fixture.restartWithOneReplica(SealedReplica.class);
            int indexPosition = (int) Addresses.getPosition(seal.getIndexAddress());
            int sectorPosition = (indexPosition + offset) / Disk.BLOCK_BYTES * Disk.BLOCK_BYTES;
            for (int position = Math.max(sectorPosition, indexPosition);
                    position < Math.min(sectorPosition + Disk.BLOCK_BYTES, indexPosition + indexLength);
                    position++) {
                fixture.simulatedDisk.flipBit(
                        Addresses.getFilePath(seal.getIndexAddress(), written.serialNumber), position);
            }

            fixture.waitFor(replica.markCorrupt());

            assertThat(replica).as("offset %d", offset).satisfies(_ -> verifyRange(replica, 0, REPLICA_BYTES));
            MigrationFixture.waitForMigration(fixture, Duration.ofMinutes(1));
            verifyRange(fixture.restartWithOneReplica(SealedReplica.class), 0, REPLICA_BYTES);
        }
    }

    /** A read would never advance past such an extent. */
    @Test
    void refusesEmptyExtent() {
        ExtentList extents = ExtentList.newBuilder()
                .addAddresses(Addresses.createAddress(1, 0))
                .addLengths(0)
                .build();

        assertThatThrownBy(() -> ExtentMap.decodeExtents(extents)).hasMessageContaining("length 0");
    }
}
