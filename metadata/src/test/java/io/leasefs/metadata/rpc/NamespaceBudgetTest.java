package io.leasefs.metadata.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.wire.AddChunks;
import io.leasefs.protocol.wire.ChangeFeeds;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class NamespaceBudgetTest {
    @Test
    void countsEditsThatAreNotAppliedYet() throws IOException {
        var budget = new NamespaceBudget(new StateDriver().getState(), 10 << 20, _ -> false);
        MetadataRequest.Builder request = MetadataRequest.newBuilder();
        request.getEditBuilder().getMakeDirectoryBuilder().setPath("/a".repeat(2000));
        List<Consumer<MetadataResponse>> admittedCallbacks = new ArrayList<>();
        List<MetadataResponse> responses = new ArrayList<>();

        for (int index = 0; index < 100; index++) {
            budget.admitRequest(request.build(), responses::add, admittedCallbacks::add);
        }

        assertThat(admittedCallbacks).hasSize(6);
        assertThat(responses)
                .hasSize(94)
                .allMatch(response -> response.getFailure().getCode() == ErrorCode.UNAVAILABLE);
        admittedCallbacks.removeFirst().accept(MetadataResponse.getDefaultInstance());
        budget.admitRequest(request.build(), responses::add, admittedCallbacks::add);
        assertThat(admittedCallbacks).hasSize(6);
    }

    @Test
    void admitsRetryOfTheEditThatFilledTheNamespace() throws IOException {
        var driver = new StateDriver();
        var budget = new NamespaceBudget(
                driver.getState(),
                100_000,
                request -> driver.getState().getSessions().hasResponse(request.getEdit()));
        Edit.Builder edit = driver.createEdit(driver.createFileRequest("/a".repeat(2000)));
        assertThat(driver.applyEdit(edit).hasFailure()).isFalse();

        assertThat(findRefusal(budget, edit)).isNull();
        assertThat(findRefusal(budget, driver.createEdit(driver.createFileRequest("/b"))))
                .isEqualTo(ErrorCode.NO_SPACE);
    }

    @Test
    void limitsTheResponsesThatTheSessionsOfOneTokenKeep() throws IOException {
        var driver = new StateDriver();
        var budget = new NamespaceBudget(driver.getState(), 10 << 20, _ -> false);
        long burstSessionId = driver.getSessionId();
        int admittedCount = 0;
        while (findRefusal(budget, createFailingEdit(driver, admittedCount, 0)) == null && admittedCount < 1000) {
            driver.applyEdit(createFailingEdit(driver, admittedCount++, 0));
        }
        assertThat(admittedCount).isBetween(100, 140);

        driver.reloadState();
        budget = new NamespaceBudget(driver.getState(), 10 << 20, _ -> false);
        assertThat(findRefusal(budget, createFailingEdit(driver, admittedCount, 0)))
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(findRefusal(budget, createFailingEdit(driver, 0, 0))).isNull();
        assertThat(findRefusal(budget, createFailingEdit(driver, admittedCount, admittedCount)))
                .isNull();

        driver.openSession();
        assertThat(findRefusal(budget, createFailingEdit(driver, 0, 0))).isNull();
        driver.applyEdit(createFailingEdit(driver, 0, 0));
        assertThat(findRefusal(budget, createFailingEdit(driver, 1, 0))).isEqualTo(ErrorCode.UNAVAILABLE);
        // The session's lowest pending edit is admitted although a later one has a response.
        driver.applyEdit(createFailingEdit(driver, 2, 0));
        assertThat(findRefusal(budget, createFailingEdit(driver, 1, 1))).isNull();
        driver.applyEdit(Edit.newBuilder().setEndSessionId(burstSessionId));
        assertThat(findRefusal(budget, createFailingEdit(driver, 1, 0))).isNull();
    }

    @Test
    void refusesEveryKindOfGrowthBeyondTheLimits() throws IOException {
        var driver = new StateDriver();
        var budget = new NamespaceBudget(driver.getState(), 100_000, _ -> false);
        EditRequest.Builder knownClaim = createClaim("/known");
        driver.applyRequest(knownClaim);
        driver.applyRequest(driver.createFileRequest("/a".repeat(2000)));
        EditRequest.Builder alert = EditRequest.newBuilder();
        alert.getFeedBuilder()
                .setName("/known")
                .getReportBuilder()
                .getRaiseAlertBuilder()
                .setMessage("message");
        EditRequest.Builder definition = EditRequest.newBuilder();
        definition
                .getChangeFeedsBuilder()
                .setOperation(ChangeFeeds.Operation.ADD)
                .addFeedsBuilder()
                .setDirectory("/new");

        assertThat(List.of(
                        createClaim("/new"),
                        alert,
                        definition,
                        EditRequest.newBuilder().setAppendPath("/file"),
                        EditRequest.newBuilder().setAddChunks(AddChunks.getDefaultInstance())))
                .allMatch(edit -> findRefusal(budget, driver.createEdit(edit)) == ErrorCode.NO_SPACE);

        definition.getChangeFeedsBuilder().setOperation(ChangeFeeds.Operation.REMOVE);
        assertThat(List.of(knownClaim, definition, createDeletion("/a", false), createDeletion("/a", true)))
                .allMatch(edit -> findRefusal(budget, driver.createEdit(edit)) == null);
    }

    @Test
    void deletionWaitsForEvictionsUnlessItIsPermanent() throws IOException {
        var driver = new StateDriver();
        var budget = new NamespaceBudget(driver.getState(), 1 << 20, _ -> false);
        String path = ("/" + "d".repeat(249)).repeat(15);
        for (int index = 0; index < 100; index++) {
            driver.closeFile(driver.createFile(path, 0), 0);
            driver.applyRequest(createDeletion(path, false));
        }

        assertThat(findRefusal(budget, driver.createEdit(createDeletion(path, false))))
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(findRefusal(budget, driver.createEdit(createDeletion(path, true))))
                .isNull();
    }

    private static EditRequest.Builder createClaim(String name) {
        return EditRequest.newBuilder()
                .setFeed(FeedEdit.newBuilder()
                        .setName(name)
                        .setClaim(ClaimFeed.newBuilder()
                                .setMode(ClaimFeed.Mode.START)
                                .setRecorderId(1)));
    }

    private static EditRequest.Builder createDeletion(String path, boolean isPermanent) {
        return EditRequest.newBuilder()
                .setDelete(Delete.newBuilder().setPath(path).setPermanent(isPermanent));
    }

    /** Returns the deletion of a missing path, whose failure has about 4,000 bytes. */
    private static Edit.Builder createFailingEdit(StateDriver driver, long requestId, long lowestPendingId) {
        return Edit.newBuilder()
                .setClientEdit(EditRequest.newBuilder()
                        .setSessionId(driver.getSessionId())
                        .setRequestId(requestId)
                        .setLowestPendingRequestId(lowestPendingId)
                        .setDelete(Delete.newBuilder().setPath("/a".repeat(2000))));
    }

    private static @Nullable ErrorCode findRefusal(NamespaceBudget budget, Edit.Builder edit) {
        List<MetadataResponse> responses = new ArrayList<>();
        budget.admitRequest(
                MetadataRequest.newBuilder().setEdit(edit.getClientEdit()).build(), responses::add, _ -> {});
        return responses.isEmpty() ? null : responses.getFirst().getFailure().getCode();
    }
}
