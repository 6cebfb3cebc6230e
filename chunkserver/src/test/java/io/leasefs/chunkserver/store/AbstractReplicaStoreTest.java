package io.leasefs.chunkserver.store;

import static io.leasefs.chunkserver.TestPackets.createProgress;
import static io.leasefs.chunkserver.store.StoreFixture.HEADER;
import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The contract of every {@link io.leasefs.chunkserver.store.ReplicaStore}, on a real and on a simulated disk. */
public abstract class AbstractReplicaStoreTest {
    protected abstract StoreFixture.StoreType getStoreType();

    protected abstract static class OnAnyDisk {
        StoreFixture fixture;

        @Test
        void keepsEmptyReplicaAndHeaderAcrossRestart() {
            fixture.createReplica();

            UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);

            assertThat(loaded.getHeader()).isEqualTo(HEADER);
            assertThat(loaded.getDurable()).isEqualTo(Progress.getDefaultInstance());
        }

        @Test
        void servesEveryRangeWhileOpenRestartedAndSealed() throws IOException {
            long startOffset = 5L << 32;
            long endOffset = startOffset + 3_000_000;
            UnsealedReplica replica = fixture.createReplica();
            fixture.appendRange(replica, startOffset, endOffset);
            verifyRandomRanges(replica, startOffset, endOffset);

            replica = fixture.restartWithOneReplica(UnsealedReplica.class);
            assertThat(replica.getDurable()).isEqualTo(createProgress(startOffset, endOffset, endOffset));
            verifyRandomRanges(replica, startOffset, endOffset);

            verifyRandomRanges(fixture.waitFor(replica.sealReplica(startOffset, endOffset)), startOffset, endOffset);
            verifyRandomRanges(fixture.restartWithOneReplica(SealedReplica.class), startOffset, endOffset);
            assertThat(fixture.process.getAllocator().getLiveBufferCount()).isZero();
        }

        @Test
        void limitsReadOfTinyPacketsToOneMessage() throws IOException {
            UnsealedReplica replica = fixture.createReplica();
            for (int offset = 0; offset < 100_000; offset++) {
                fixture.appendPacket(replica, offset, 1, true);
            }
            fixture.waitFor(replica.stopAppends());

            assertThat(verifyRange(replica, 0, 100_000)).isEqualTo(100_000);
        }

        @Test
        void sharesOneSyncAmongPacketsThatArriveDuringAnother() {
            UnsealedReplica replica = fixture.createReplica();
            for (int index = 0; index < 20; index++) {
                fixture.appendPacket(replica, index * 100L, 100, true);
            }
            fixture.waitFor(replica.stopAppends());

            assertThat(fixture.durableReports).hasSizeLessThanOrEqualTo(2).endsWith(createProgress(0, 2000, 2000));
        }

        @Test
        void appendsToManyReplicasAtOnce() throws IOException {
            List<UnsealedReplica> replicas = new ArrayList<>();
            for (int chunkIndex = 0; chunkIndex < 10; chunkIndex++) {
                replicas.add(fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(chunkIndex))));
            }
            for (int offset = 0; offset < 300; offset += 100) {
                for (UnsealedReplica replica : replicas) {
                    fixture.appendPacket(replica, offset, 100, true);
                }
            }
            replicas.forEach(replica -> fixture.waitFor(replica.stopAppends()));

            List<StoredReplica> inventory = fixture.restartStore();
            assertThat(inventory).hasSize(10);
            for (StoredReplica replica : inventory) {
                assertThat(verifyRange(replica, 0, 300)).isEqualTo(300);
            }
        }

        @Test
        void fenceSyncsQueuedPacketsAndSurvivesRestart() {
            UnsealedReplica replica = fixture.createReplica();
            fixture.appendPacket(replica, 10, 100, true);
            fixture.appendPacket(replica, 110, 50, false);

            fixture.waitFor(replica.fenceReplica(9));

            assertThat(replica.getDurable()).isEqualTo(createProgress(10, 160, 110));
            assertThatThrownBy(() -> fixture.appendPacket(replica, 160, 1, true))
                    .isInstanceOf(IllegalStateException.class);
            UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);
            assertThat(loaded.getHeader()).isEqualTo(HEADER.withFence(9));
            assertThat(loaded.getDurable()).isEqualTo(createProgress(10, 160, 110));
        }

        @Test
        void servesOnlySealedExtent() throws IOException {
            UnsealedReplica replica = fixture.createReplica();
            fixture.appendRange(replica, 100, 500);
            fixture.appendRange(replica, 500, 900);
            fixture.waitFor(replica.sealReplica(100, 500));

            SealedReplica sealed = fixture.restartWithOneReplica(SealedReplica.class);

            assertThat(sealed.getVersion()).isEqualTo(HEADER.version());
            assertThat(sealed.readExtent()).isEqualTo(createProgress(100, 500, 0));
            assertThat(verifyRange(sealed, 100, 500)).isEqualTo(500);
            for (long offset : new long[] {-1, 99, 500, Long.MAX_VALUE}) {
                assertThatThrownBy(() -> sealed.readPackets(offset, 10))
                        .isInstanceOfSatisfying(
                                LeaseFsException.class,
                                error -> assertThat(error.getCode()).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE));
            }
        }

        @Test
        void discardsCopyThatWasNotInstalled() {
            fixture.appendRange(fixture.waitFor(fixture.store.createCopy(HEADER)), 0, 1000);

            assertThat(fixture.restartStore()).isEmpty();
        }

        @Test
        void keepsInstalledCopyWhenReplacedReplicaIsDeleted() throws IOException {
            UnsealedReplica original = fixture.createReplica();
            fixture.appendRange(original, 0, 1000);
            SealedReplica replaced = fixture.waitFor(original.sealReplica(0, 1000));
            UnsealedReplica copy = fixture.waitFor(fixture.store.createCopy(HEADER));
            fixture.appendRange(copy, 0, 1000);

            fixture.waitFor(copy.sealReplica(0, 1000));
            fixture.waitFor(replaced.deleteReplica());

            assertThat(verifyRange(fixture.restartWithOneReplica(SealedReplica.class), 0, 1000))
                    .isEqualTo(1000);
        }

        @ParameterizedTest
        @ValueSource(longs = {Packets.NO_EPOCH, 2})
        void keepsPacketEpochThroughFenceSealAndRestarts(long packetEpoch) throws IOException {
            var header =
                    new ReplicaHeader(HEADER.chunkId(), HEADER.version(), packetEpoch, 0, HEADER.pipelineId(), false);
            UnsealedReplica copy = fixture.waitFor(fixture.store.createCopy(header));
            fixture.appendRange(copy, 0, 1000);
            fixture.waitFor(copy.fenceReplica(1L << 40));

            UnsealedReplica fenced = fixture.restartWithOneReplica(UnsealedReplica.class);
            assertThat(fenced.getPacketEpoch()).isEqualTo(packetEpoch);
            assertThat(fixture.waitFor(fenced.sealReplica(0, 1000)).getPacketEpoch())
                    .isEqualTo(packetEpoch);

            // The second start of the log store loads a checkpoint.
            for (int startCount = 0; startCount < 2; startCount++) {
                SealedReplica sealed = fixture.restartWithOneReplica(SealedReplica.class);
                assertThat(sealed.getPacketEpoch()).isEqualTo(packetEpoch);
                assertThat(verifyRange(sealed, 0, 1000)).isEqualTo(1000);
                fixture.scheduler.runFor(Duration.ofSeconds(5));
            }
        }

        @Test
        void keepsCorruptMarkAndServesIntactPackets() throws IOException {
            UnsealedReplica replica = fixture.createReplica();
            fixture.appendRange(replica, 0, 1000);
            fixture.waitFor(fixture.waitFor(replica.sealReplica(0, 1000)).markCorrupt());

            SealedReplica loaded = fixture.restartWithOneReplica(SealedReplica.class);

            assertThat(loaded.isCorrupt()).isTrue();
            assertThat(verifyRange(loaded, 0, 1000)).isEqualTo(1000);
            fixture.waitFor(loaded.deleteReplica());
            assertThat(fixture.restartStore()).isEmpty();
        }

        private void verifyRandomRanges(StoredReplica replica, long startOffset, long endOffset) throws IOException {
            assertThat(verifyRange(replica, startOffset, endOffset)).isEqualTo(endOffset);
            for (int trial = 0; trial < 50; trial++) {
                long offset = fixture.scheduler.getRandom().nextLong(startOffset, endOffset);
                verifyRange(
                        replica, offset, Math.min(endOffset, offset + fixture.scheduler.drawLogUniform(1, 200_000)));
            }
        }
    }

    @Nested
    final class OnLocalDisk extends OnAnyDisk {
        @BeforeEach
        void createFixture(@TempDir Path directory) {
            fixture = new StoreFixture(getStoreType(), 1, directory);
        }
    }

    @Nested
    final class OnSimulatedDisk extends OnAnyDisk {
        @BeforeEach
        void createFixture() {
            fixture = new StoreFixture(getStoreType(), 1, null);
        }

        @Test
        void keepsEveryConfirmedStepWhenPowerFailsAtAnyOperation() throws IOException {
            int interruptedCount = 0;
            for (int seed = 0; seed < 400; seed++) {
                fixture = new StoreFixture(getStoreType(), seed, null);
                int[] remainingOperationCount = {1 + seed % 20};
                fixture.simulatedDisk.observeOperations(_ -> {
                    if (--remainingOperationCount[0] == 0) {
                        fixture.host.cutPower();
                    }
                });
                CompletableFuture<UnsealedReplica> created = fixture.store.createReplica(HEADER);
                CompletableFuture<UnsealedReplica> fenced = created.thenCompose(replica -> {
                    for (int offset = 0; offset < 30_000; offset += 3000) {
                        fixture.appendPacket(replica, offset, 3000, true);
                    }
                    return replica.fenceReplica(9).thenApply(_ -> replica);
                });
                CompletableFuture<SealedReplica> sealed = fenced.thenCompose(replica -> replica.sealReplica(0, 27_000));
                fixture.waitUntil(() -> sealed.isDone() || !fixture.host.isRunning());
                remainingOperationCount[0] = -1;
                interruptedCount += sealed.isDone() ? 0 : 1;

                List<StoredReplica> inventory = fixture.restartStore();

                assertThat(inventory).as("seed %d", seed).hasSizeBetween(created.isDone() ? 1 : 0, 1);
                for (StoredReplica replica : inventory) {
                    verifyConfirmedSteps(replica, fenced.isDone(), sealed.isDone());
                }
            }
            assertThat(interruptedCount).isBetween(100, 399);
        }

        @Test
        void failsReplicaAfterOneFailedSync() throws IOException {
            UnsealedReplica replica = fixture.createReplica();
            fixture.appendRange(replica, 0, 10_000);
            fixture.simulatedDisk.failNextSyncs(1);

            fixture.appendPacket(replica, 10_000, 20_000, true);
            fixture.appendPacket(replica, 30_000, 20_000, true);
            fixture.scheduler.runFor(Duration.ofSeconds(1));

            assertThat(fixture.appendFailures).hasSize(1);
            assertThat(replica.isFailed()).isTrue();
            assertThat(fixture.durableReports).endsWith(createProgress(0, 10_000, 10_000));
            assertThatThrownBy(() -> fixture.waitFor(replica.fenceReplica(9))).hasCauseInstanceOf(IOException.class);
            assertThatThrownBy(() -> fixture.waitFor(replica.sealReplica(0, 10_000)))
                    .hasCauseInstanceOf(IOException.class);
            assertThat(fixture.process.getAllocator().getLiveBufferCount()).isZero();

            fixture.host.crashProcess();
            UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);
            assertThat(loaded.getDurable()).isEqualTo(createProgress(0, 10_000, 10_000));
            verifyRange(loaded, 0, 10_000);
        }

        @Test
        void makesLoadedPacketsDurableBeforeReportingThem() {
            for (int seed = 0; seed < 20; seed++) {
                fixture = new StoreFixture(getStoreType(), seed, null);
                UnsealedReplica replica = fixture.createReplica();
                int[] remainingOperationCount = {2};
                fixture.simulatedDisk.observeOperations(_ -> {
                    if (--remainingOperationCount[0] == 0) {
                        fixture.host.crashProcess();
                    }
                });
                fixture.appendPacket(replica, 0, 60_000, true);
                fixture.waitUntil(() -> !fixture.host.isRunning());

                Progress afterCrash =
                        fixture.restartWithOneReplica(UnsealedReplica.class).getDurable();

                assertThat(fixture.restartWithOneReplica(UnsealedReplica.class).getDurable())
                        .isEqualTo(afterCrash);
            }
        }

        @Test
        void fencesAndDeletesOnFullDiskAndSealsOnceSpaceIsFree() throws IOException {
            UnsealedReplica other = fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(1)));
            UnsealedReplica replica = fixture.createReplica();
            fixture.appendRange(replica, 0, 1000);
            fixture.simulatedDisk.setFull(true);

            // A journal takes small appends in the space that it has allocated.
            for (long offset = 1000; offset < 400_000; offset += 50_000) {
                fixture.appendPacket(replica, offset, 50_000, true);
            }
            fixture.waitFor(replica.fenceReplica(9));
            fixture.waitFor(other.deleteReplica());
            fixture.simulatedDisk.setFull(false);

            assertThat(fixture.appendFailures).singleElement().isInstanceOf(DiskFullException.class);
            assertThat(replica.isFailed()).isFalse();
            assertThat(verifyRange(fixture.waitFor(replica.sealReplica(0, 1000)), 0, 1000))
                    .isEqualTo(1000);
        }

        private void verifyConfirmedSteps(StoredReplica replica, boolean wasFenced, boolean wasSealed)
                throws IOException {
            Progress extent = replica.readExtent();
            verifyRange(replica, 0, extent.getEndOffset());
            if (wasFenced) {
                assertThat(replica.getVersion()).isEqualTo(9);
            }
            if (replica instanceof UnsealedReplica unsealed) {
                assertThat(wasSealed).isFalse();
                assertThat(fixture.durableReports)
                        .allMatch(confirmed -> PacketSequence.includesProgress(unsealed.getDurable(), confirmed));
            } else {
                assertThat(extent.getEndOffset()).isEqualTo(27_000);
            }
        }
    }
}
