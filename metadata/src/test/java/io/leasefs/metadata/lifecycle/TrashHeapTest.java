package io.leasefs.metadata.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.config.TrashSettings;
import io.leasefs.metadata.namespace.HeapLimits;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.metadata.namespace.TrashEntry;
import io.leasefs.metadata.namespace.TrashIndex;
import io.leasefs.metadata.report.ReportTiming;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.InodeIds;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.RetentionPolicy;
import io.leasefs.protocol.wire.SetRetention;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The entries of all files would take five times the hard limit. */
class TrashHeapTest {
    private static final HeapLimits LIMITS = new HeapLimits(8 << 20);
    private static final String DIRECTORY = ("/" + "d".repeat(249)).repeat(15);
    private static final int FILE_COUNT = 1200;

    private final StateDriver driver = new StateDriver();
    private final MetadataState state = driver.getState();
    private final TrashIndex trash = state.getNamespace().getTrash();

    TrashHeapTest() throws IOException {
        driver.closeFile(driver.createFile("/door/precious", 0), 0);
        for (int index = 0; index < FILE_COUNT; index++) {
            driver.closeFile(driver.createFile(getPath(index), 0), 0);
        }
    }

    @Test
    void deletionsEvictTheirOwnEntriesBelowTheNameLimit() throws IOException {
        var purger = new TrashPurger(
                state,
                TrashSettings.DEFAULT,
                LIMITS,
                new ShortageEstimator(() -> null, 1),
                new ReportTiming(state, MetadataSettings.DEFAULT));
        deletePath("/door/precious");

        for (int index = 0; index < FILE_COUNT; index++) {
            deletePath(getPath(index));
            List<Long> entryIds = purger.chooseEntries(index);
            driver.applyEdit(
                    Edit.newBuilder().setPurgeTrashEntries(InodeIds.newBuilder().addAllIds(entryIds)));
            assertThat(state.getEstimatedHeapBytes()).isLessThan(LIMITS.getNameLimitBytes());
        }

        assertThat(trash.getEntries())
                .hasSizeGreaterThan(100)
                .map(TrashEntry::name)
                .contains("/door/precious");
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        purger.describeTrash(status, FILE_COUNT);
        assertThat(status.getAlertsList()).map(Alert::getKind).containsExactly("trash_heap_full");
        assertThat(status.getTrash().getEvictedEntryCount())
                .isEqualTo(FILE_COUNT + 1 - trash.getEntries().size());
    }

    @Test
    void expiryWaitsBelowTheNameLimit() throws IOException {
        driver.applyRequest(EditRequest.newBuilder()
                .setSetRetention(SetRetention.newBuilder()
                        .setPath("/")
                        .setPolicy(RetentionPolicy.newBuilder().setPeriodMillis(1000))));
        var scanner = new RetentionScanner(state.getNamespace());

        for (int callIndex = 0; callIndex < 20; callIndex++) {
            long limitBytes = LIMITS.getTrashLimitBytes(state, trash.getExpiredFiles());
            List<Long> fileIds;
            try (var budget = new ExpiryBudget(state.getNamespace(), 1_000_000, limitBytes)) {
                fileIds = scanner.findExpiredFiles(1_000_000 + 1000L * callIndex, budget);
            }
            driver.applyEdit(
                    Edit.newBuilder().setExpireFiles(InodeIds.newBuilder().addAllIds(fileIds)));
        }

        assertThat(state.getEstimatedHeapBytes()).isLessThan(LIMITS.getNameLimitBytes());
        assertThat(trash.getEntries()).hasSizeGreaterThan(50);
        assertThat(scanner.findDelayedDirectory()).isNotNull();
    }

    private static String getPath(int index) {
        return DIRECTORY + "/" + index + "/file";
    }

    private void deletePath(String path) throws IOException {
        driver.applyRequest(
                EditRequest.newBuilder().setDelete(Delete.newBuilder().setPath(path)));
    }
}
