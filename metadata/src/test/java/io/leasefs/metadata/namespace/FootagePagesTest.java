package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.CaptureRuns;
import io.leasefs.protocol.wire.CaptureRun;
import io.leasefs.protocol.wire.ChangeFeeds;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.FootagePage;
import io.leasefs.protocol.wire.ListFootage;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.SealChunks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FootagePagesTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    private final StateDriver driver = new StateDriver(LogFormat.VERSION_8);

    FootagePagesTest() throws IOException {}

    @Test
    void keepsUsualFileInEightBytesAndOthersWithinLimit() throws IOException {
        List<CaptureRun> pausedRuns = IntStream.range(0, CaptureRuns.MAX_LOGGED_RUN_COUNT)
                .mapToObj(FootagePagesTest::createRun)
                .toList();
        recordFile("/usual.ts", List.of(createRun(0)));
        recordFile("/paused.ts", pausedRuns);
        driver.reloadState();

        assertThat(driver.getFile("/usual.ts").encodedCaptureRuns()).isEmpty();
        assertThat(driver.getFile("/usual.ts").listCaptureRuns()).containsExactly(createRun(0));
        assertThat(driver.getFile("/paused.ts").listCaptureRuns()).isEqualTo(pausedRuns);
        assertThat(recordFile(
                                "/many.ts",
                                IntStream.rangeClosed(0, pausedRuns.size())
                                        .mapToObj(FootagePagesTest::createRun)
                                        .toList())
                        .getFailure()
                        .getCode())
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(recordFile("/unordered.ts", List.of(createRun(1), createRun(0)))
                        .getFailure()
                        .getCode())
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void keepsRunOfEarlierLeaseThatWasMergedWithOneOfTheCurrentLease() throws IOException {
        recordFile("/appended.ts", List.of(createRun(0)));
        FileInode file = driver.getFile("/appended.ts");
        List<CaptureRun> runs = IntStream.rangeClosed(1, CaptureRuns.MAX_LOGGED_RUN_COUNT)
                .mapToObj(FootagePagesTest::createRun)
                .toList();

        for (int sealCount = 0; sealCount < 2; sealCount++) {
            file = file.withContent(0, runs.getLast().getEndOffset(), file.extents(), null, runs);
        }

        assertThat(file.listCaptureRuns())
                .hasSize(CaptureRuns.MAX_LOGGED_RUN_COUNT)
                .first()
                .matches(run -> run.getStartOffset() == 0 && run.getStartMillis() == START_MILLIS);
    }

    @Test
    void listsEachFileOfRangeOnceAcrossPages() throws IOException {
        var expectedPaths = new ArrayList<String>();
        for (int index = 0; index < 20_000; index++) {
            String path = "%02d/%d/%05d.ts".formatted(index / 1000, index / 7 % 3, index);
            recordFile(
                    "/feed/" + path,
                    List.of(createRun(index % 3).toBuilder().setStartOffset(0).build()));
            if (index % 3 == 1) {
                expectedPaths.add(path);
            }
        }

        var paths = new ArrayList<String>();
        int pageCount = 0;
        ListFootage.Builder request = ListFootage.newBuilder()
                .setPath("/feed")
                .setFromMillis(START_MILLIS + 6000)
                .setToMillis(START_MILLIS + 12_000);
        do {
            FootagePage page = FootagePages.buildPage(driver.getState(), request.build());
            page.getFilesList().forEach(file -> paths.add(file.getRelativePath()));
            request.clearStartAfterNames().addAllStartAfterNames(page.getNextStartAfterNamesList());
            pageCount++;
        } while (request.getStartAfterNamesCount() > 0);

        assertThat(pageCount).isEqualTo(3);
        assertThat(paths).isEqualTo(expectedPaths.stream().sorted().toList());
    }

    /** The leader knows no file of a feed that has been paused for a day, and none in the directory of an earlier day. */
    @ParameterizedTest
    @CsvSource({"/cameras/1, 1", "/cameras/1/2027-01-09, 1", "/cameras/10, 0"})
    void reportsDefinedFeedWhoseDirectoryContainsPath(String path, int expectedFeedCount) throws IOException {
        driver.applyRequest(EditRequest.newBuilder()
                .setChangeFeeds(ChangeFeeds.newBuilder()
                        .setOperation(ChangeFeeds.Operation.ADD)
                        .addFeeds(FeedDefinition.newBuilder()
                                .setDirectory("/cameras/1")
                                .setSource(ByteString.copyFromUtf8("rtsp://camera/stream")))));
        recordFile("/cameras/1/2027-01-09/a.ts", List.of(createRun(0)));
        recordFile("/cameras/10/a.ts", List.of(createRun(0)));

        assertThat(countFeeds(path)).isEqualTo(expectedFeedCount);
    }

    private int countFeeds(String path) throws IOException {
        return FootagePages.buildPage(
                        driver.getState(),
                        ListFootage.newBuilder().setPath(path).build())
                .getFeedHashesCount();
    }

    private static CaptureRun createRun(int index) {
        return CaptureRun.newBuilder()
                .setStartOffset(100L * index)
                .setEndOffset(100L * index + 100)
                .setStartMillis(START_MILLIS + 10_000L * index)
                .setEndMillis(START_MILLIS + 10_000L * index + 5000)
                .setIsDiscontinuity(true)
                .build();
    }

    private MetadataResponse recordFile(String path, List<CaptureRun> runs) throws IOException {
        long length = runs.getLast().getEndOffset();
        return driver.applyRequest(EditRequest.newBuilder()
                .setClose(SealChunks.newBuilder()
                        .setLease(driver.createFile(path, 1))
                        .addSeals(StateDriver.createSeal(0, 0, length))
                        .setFlushPoint(length)
                        .addAllCaptureRuns(runs)));
    }
}
