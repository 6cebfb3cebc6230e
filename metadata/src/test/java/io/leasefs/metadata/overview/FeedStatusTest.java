package io.leasefs.metadata.overview;

import static io.leasefs.protocol.wire.RecordingStatus.State.ENDED;
import static io.leasefs.protocol.wire.RecordingStatus.State.ENDED_ABNORMALLY;
import static io.leasefs.protocol.wire.RecordingStatus.State.NEVER_STARTED;
import static io.leasefs.protocol.wire.RecordingStatus.State.NO_SUCCESSOR;
import static io.leasefs.protocol.wire.RecordingStatus.State.SOURCE_ENDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.FeedReport;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.RecordingStatus.State;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the status says about feeds through starts, stops and failures of their writers. */
class FeedStatusTest {
    private static final String GROUP = "/lot/camera-*.ts";
    private static final String FIRST = "/lot/camera-1.ts";
    private static final String SECOND = "/lot/camera-2.ts";
    private static final String THIRD = "/lot/camera-3.ts";
    private static final String NAME = "/gate";

    private FeedFixture feeds = new FeedFixture(LogFormat.CURRENT_VERSION);

    FeedStatusTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cameraThatDiesAfterRestartOfBothIsReported(boolean isNamed) throws IOException {
        feeds.startFile(isNamed ? FIRST : GROUP, FIRST);
        feeds.startFile(isNamed ? SECOND : GROUP, SECOND);
        feeds.advanceSeconds(15);
        feeds.closeFile(FIRST);
        feeds.closeFile(SECOND);
        feeds.startFile(isNamed ? FIRST : GROUP, FIRST);
        feeds.startFile(isNamed ? SECOND : GROUP, SECOND);

        feeds.killWriter(FIRST);

        assertThat(feeds.listEndedFeeds()).isEqualTo(Map.of(FIRST, ENDED_ABNORMALLY));
    }

    @Test
    void startOfNeighborKeepsAlert() throws IOException {
        feeds.startFile(GROUP, FIRST);
        feeds.killWriter(FIRST);

        feeds.startFile(GROUP, SECOND);

        assertThat(feeds.listEndedFeeds()).isEqualTo(Map.of(FIRST, ENDED_ABNORMALLY));
    }

    @Test
    void silentNumberedCameraHasNeverStarted() throws IOException {
        feeds.startFile(GROUP, FIRST);
        feeds.startFile(GROUP, SECOND);
        feeds.advanceSeconds(11);

        assertThat(feeds.summarizeProblemsOfRunningLeader().getRecordingProblemsList())
                .singleElement()
                .satisfies(problem -> {
                    assertThat(problem.getState()).isEqualTo(NEVER_STARTED);
                    assertThat(problem.getNamesList()).containsExactlyInAnyOrder(FIRST, SECOND);
                });
    }

    @Test
    void cleanStopsOfNamedCamerasRaiseNoAlertAndAreListedForOneDay() throws IOException {
        feeds.startFile(FIRST, FIRST);
        feeds.closeFile(FIRST);
        feeds.startFile(SECOND, SECOND);
        feeds.closeFile(SECOND);
        feeds.advanceSeconds(3600);
        feeds.startFile(THIRD, THIRD);

        assertThat(feeds.listEndedFeeds()).isEqualTo(Map.of(FIRST, ENDED, SECOND, ENDED));
        assertThat(feeds.dismissFeeds(FIRST)).isOne();
        assertThat(feeds.listEndedFeeds()).containsOnlyKeys(SECOND);
        feeds.advanceSeconds(24 * 3600);
        assertThat(feeds.listEndedFeeds()).isEmpty();
    }

    @Test
    void unnamedPartsFormOneSeriesWithOrWithoutOverlap() throws IOException {
        feeds.startFile(GROUP, FIRST);
        feeds.advanceSeconds(60);
        feeds.markSourceEnded(GROUP, FIRST);
        feeds.closeFile(FIRST);
        feeds.startFile(GROUP, SECOND);
        feeds.advanceSeconds(60);
        feeds.startFile(GROUP, THIRD);
        feeds.closeFile(SECOND);
        assertThat(feeds.listEndedFeeds()).isEmpty();

        feeds.closeFile(THIRD);
        feeds.advanceSeconds(11);
        assertThat(feeds.listEndedFeeds()).isEqualTo(Map.of(THIRD, NO_SUCCESSOR));
    }

    @Test
    void endedSourceOutlivesItsFileUntilItIsDismissed() throws IOException {
        feeds.startFile(NAME, FIRST);
        feeds.markSourceEnded(NAME, FIRST);
        feeds.closeFile(FIRST);
        feeds.advanceSeconds(7 * 24 * 3600);
        feeds.startFile(SECOND, SECOND);
        assertThat(feeds.listEndedFeeds()).isEqualTo(Map.of(FIRST, SOURCE_ENDED));

        feeds.driver.applyRequest(
                EditRequest.newBuilder().setDelete(Delete.newBuilder().setPath(FIRST)));
        assertThat(feeds.listEndedFeeds()).isEqualTo(Map.of(NAME, SOURCE_ENDED));

        assertThat(feeds.dismissFeeds(NAME)).isOne();
        assertThat(feeds.listEndedFeeds()).isEmpty();
    }

    @Test
    void nextFileOfNamedFeedEndsItsAlert() throws IOException {
        feeds.startFile(NAME, FIRST);
        feeds.killWriter(FIRST);
        feeds.advanceSeconds(60);

        feeds.startFile(NAME, SECOND);
        feeds.closeFile(SECOND);
        feeds.advanceSeconds(60);

        assertThat(feeds.listEndedFeeds()).isEqualTo(Map.of(SECOND, ENDED));
    }

    @Test
    void restartLoopWithoutDataDoesNotHideDeadCamera() throws IOException {
        for (int attempt = 0; attempt < 4; attempt++) {
            feeds.advanceSeconds(4);
            feeds.startFile(FIRST, FIRST);
            feeds.markSourceEnded(FIRST, FIRST);
            feeds.closeFile(FIRST, attempt == 0 ? 100 : 0);
            claimFeed(attempt + 1);
            sendReport(attempt + 1, FeedReport.newBuilder().setSourceEnded(true));
        }

        assertThat(feeds.listEndedFeeds()).isEqualTo(Map.of(FIRST, SOURCE_ENDED, NAME, SOURCE_ENDED));
    }

    @Test
    void recordersAlertLastsUntilItsOwnerClearsIt() throws IOException {
        claimFeed(1);
        raiseAlert(1, FeedAlert.Kind.UNPLAYABLE, "first");
        raiseAlert(1, FeedAlert.Kind.UNPLAYABLE, "use\033-f mpegts" + "x".repeat(5000));
        claimFeed(2);
        FeedReport.Builder clearance = FeedReport.newBuilder().setClearAlert(FeedAlert.Kind.UNPLAYABLE);

        assertThat(sendReport(1, clearance).getFailure().getCode()).isEqualTo(ErrorCode.LEASE_LOST);
        assertThat(feeds.listRecorderAlerts()).singleElement().satisfies(alert -> {
            assertThat(alert.getKind()).isEqualTo("feed_unplayable");
            assertThat(alert.getCause())
                    .contains("/gate (use -f mpegts")
                    .doesNotContain("first")
                    .hasSizeLessThan(1100);
        });
        assertThat(sendReport(2, clearance).hasFailure()).isFalse();
        assertThat(feeds.listRecorderAlerts()).isEmpty();
    }

    @Test
    void dismissalOfAlertKeepsClaim() throws IOException {
        claimFeed(1);
        raiseAlert(1, FeedAlert.Kind.UNPARSED_INPUT, "12 bytes");

        assertThat(feeds.dismissFeeds("/")).isOne();

        assertThat(feeds.listRecorderAlerts()).isEmpty();
        assertThat(raiseAlert(1, FeedAlert.Kind.UNPARSED_INPUT, "24 bytes").hasFailure())
                .isFalse();
        assertThat(raiseAlert(1, FeedAlert.Kind.UNSPECIFIED, "").getFailure().getCode())
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void upgradeSeparatesCamerasThatSharedOneFeed() throws IOException {
        feeds = new FeedFixture(LogFormat.VERSION_7);
        feeds.startFile(GROUP, FIRST);
        feeds.startFile(GROUP, SECOND);
        feeds.advanceSeconds(60);

        feeds.driver.setFormatVersion(LogFormat.VERSION_8);
        feeds.killWriter(FIRST);
        feeds.closeFile(SECOND);

        assertThat(feeds.listEndedFeeds()).isEqualTo(Map.of(FIRST, ENDED_ABNORMALLY, SECOND, ENDED));
    }

    @Test
    void noEditOfAnotherUnnamedWriterRemovesAnAlert() throws IOException {
        for (int seed = 0; seed < 50; seed++) {
            var random = new Random(seed);
            feeds = new FeedFixture(LogFormat.CURRENT_VERSION);
            var openPaths = new HashSet<String>();
            for (int step = 0; step < 60; step++) {
                feeds.advanceSeconds(random.nextInt(7));
                String path = "/lot/camera-%d.ts".formatted(random.nextInt(6));
                var expectedAlerts = new HashMap<String, State>(feeds.listEndedFeeds());
                expectedAlerts.values().removeIf(state -> state == ENDED);
                expectedAlerts.remove(path);
                if (openPaths.add(path)) {
                    feeds.startFile(GROUP, path);
                } else {
                    openPaths.remove(path);
                    if (random.nextInt(3) == 0) {
                        feeds.killWriter(path);
                        expectedAlerts.put(path, ENDED_ABNORMALLY);
                    } else {
                        feeds.markSourceEnded(GROUP, path);
                        feeds.closeFile(path);
                    }
                }

                assertThat(feeds.listEndedFeeds().entrySet())
                        .as("seed %d, step %d", seed, step)
                        .containsAll(expectedAlerts.entrySet());
            }
        }
    }

    private void claimFeed(long recorderId) throws IOException {
        feeds.applyEdit(
                NAME,
                FeedEdit.newBuilder()
                        .setClaim(ClaimFeed.newBuilder()
                                .setMode(ClaimFeed.Mode.TAKE_OVER)
                                .setRecorderId(recorderId)));
    }

    private MetadataResponse raiseAlert(long recorderId, FeedAlert.Kind kind, String message) throws IOException {
        return sendReport(
                recorderId,
                FeedReport.newBuilder()
                        .setRaiseAlert(FeedAlert.newBuilder().setKind(kind).setMessage(message)));
    }

    private MetadataResponse sendReport(long recorderId, FeedReport.Builder report) throws IOException {
        return feeds.applyEdit(NAME, FeedEdit.newBuilder().setReport(report.setRecorderId(recorderId)));
    }
}
