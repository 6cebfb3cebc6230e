package io.leasefs.protocol.report;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.CommittedFlushes;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ServerHeartbeat;
import io.leasefs.protocol.wire.ServerUsage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeartbeatScheduleTest {
    private static final int TICK_MILLIS = 500;

    @Test
    void heartbeatsKeepTheirStatedIntervalAndOmitNoActivity() {
        for (long seed = 0; seed < 200; seed++) {
            checkRandomTicks(new SplittableRandom(seed));
        }
    }

    @Test
    void serversThatLearnOfIntervalTogetherSpreadTheirHeartbeats() {
        var random = new SplittableRandom(1);
        int[] countsByTick = new int[60];
        for (int server = 0; server < 600; server++) {
            var schedule = new HeartbeatSchedule(random);
            schedule.recordCommand(createAnswer(3000));
            schedule.createHeartbeat(ServerUsage.getDefaultInstance());
            for (int tick = 0; tick < countsByTick.length; tick++) {
                // Figures that change all the time cause no heartbeat.
                ServerUsage usage = ServerUsage.newBuilder().setUsedBytes(tick).build();
                schedule.addTick(ServerHeartbeat.getDefaultInstance(), usage);
                if (schedule.isDue()) {
                    schedule.createHeartbeat(usage);
                    countsByTick[tick]++;
                }
            }
        }

        assertThat(Arrays.stream(countsByTick).boxed()).allMatch(count -> count > 60 && count < 140);
        assertThat(Arrays.stream(countsByTick).sum()).isEqualTo(600 * 10);
    }

    private static void checkRandomTicks(SplittableRandom random) {
        var schedule = new HeartbeatSchedule(random);
        ServerUsage.Builder usage = ServerUsage.newBuilder();
        Map<Long, Boolean> expectedIdleness = new HashMap<>();
        Map<Long, Long> expectedFlushPoints = new HashMap<>();
        int remainingMillis = TICK_MILLIS;
        for (int tick = 1; tick <= 200; tick++) {
            if (random.nextInt(20) == 0) {
                schedule.recordCommand(createAnswer(random.nextInt(-1000, 5000)));
            }
            boolean hasNewStatus = random.nextInt(15) == 0;
            usage.setIsSlow(usage.getIsSlow() ^ hasNewStatus);
            long fileId = random.nextInt(3);
            boolean isIdle = random.nextBoolean();
            ServerHeartbeat.Builder activity = ServerHeartbeat.newBuilder()
                    .addActiveLeases(LeaseId.newBuilder().setFileId(fileId).setIsIdle(isIdle));
            expectedIdleness.merge(fileId, isIdle, Boolean::logicalAnd);
            if (!isIdle) {
                activity.getFlushesBuilder().addFileIds(fileId).addEpochs(0).addFlushPoints(tick);
                expectedFlushPoints.put(fileId, (long) tick);
            }

            schedule.addTick(activity.build(), usage.build());

            remainingMillis -= TICK_MILLIS;
            assertThat(schedule.isDue() || (remainingMillis > 0 && !hasNewStatus))
                    .isTrue();
            if (schedule.isDue()) {
                ServerHeartbeat heartbeat =
                        schedule.createHeartbeat(usage.build()).build();
                remainingMillis = heartbeat.getIntervalMillis();
                assertThat(remainingMillis).isBetween(TICK_MILLIS, 3000);
                assertThat(heartbeat.getActiveLeasesList().stream()
                                .collect(toMap(LeaseId::getFileId, LeaseId::getIsIdle)))
                        .isEqualTo(expectedIdleness);
                CommittedFlushes flushes = heartbeat.getFlushes();
                assertThat(IntStream.range(0, flushes.getFileIdsCount())
                                .boxed()
                                .collect(toMap(flushes::getFileIds, flushes::getFlushPoints)))
                        .isEqualTo(expectedFlushPoints);
                expectedIdleness.clear();
                expectedFlushPoints.clear();
            }
        }
    }

    private static ReportCommand createAnswer(int intervalMillis) {
        return ReportCommand.newBuilder()
                .setHeartbeatIntervalMillis(intervalMillis)
                .build();
    }
}
