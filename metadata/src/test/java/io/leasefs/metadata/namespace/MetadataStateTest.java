package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataStateTest {
    static LongStream listSeeds() {
        return LongStream.range(0, 30);
    }

    @Test
    void refusesSessionsBeyondTheLimitUntilOneEnds() throws IOException {
        var driver = new StateDriver();
        while (driver.getState().getSessions().getSessionCount() < Protocols.MAX_SESSIONS) {
            driver.openSession();
        }
        Edit.Builder openSession = Edit.newBuilder().setOpenSession(Empty.getDefaultInstance());

        Failure failure = driver.applyEdit(openSession).getFailure();
        assertThat(failure.getCode()).isEqualTo(ErrorCode.NO_SPACE);
        assertThat(failure.getMessage()).contains("limit of 100000 client sessions");

        driver.applyEdit(Edit.newBuilder().setEndSessionId(driver.getSessionId()));
        assertThat(driver.applyEdit(openSession).hasSession()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"4, 0", "7, 25000"})
    void admitsSessionsOfOtherTokensAfterOneHasReachedTheLimit(int formatVersion, int expectedCount)
            throws IOException {
        var driver = new StateDriver(formatVersion);
        assertThat(openSessionsUntilRefusal(driver, "runaway")).isEqualTo(Protocols.MAX_SESSIONS - 1);
        driver.reloadState();

        assertThat(openSessionsUntilRefusal(driver, "runaway")).isZero();
        assertThat(openSessionsUntilRefusal(driver, "cameras")).isEqualTo(expectedCount);
        assertThat(openSessionsUntilRefusal(driver, "editors")).isEqualTo(expectedCount / 2);
    }

    private static List<Object> describeUsage(StateDriver driver) {
        Namespace namespace = driver.getState().getNamespace();
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        namespace.getQuotas().describeQuotas(status);
        return List.of(namespace.getDirectory(Inode.ROOT_ID).getUsage().toMessage(), status.build());
    }

    private static int openSessionsUntilRefusal(StateDriver driver, String tokenName) throws IOException {
        ByteString hash = Token.computeHash(ByteString.copyFromUtf8(tokenName));
        driver.applyEdit(Edit.newBuilder()
                .setCreateToken(Permission.createRecord(tokenName, hash, Set.of(Permission.RECORD), List.of("/"))));
        Edit.Builder openSession =
                Edit.newBuilder().setOpenSession(Empty.getDefaultInstance()).setOwnerTokenHash(hash);
        int sessionCount = 0;
        while (driver.applyEdit(openSession).hasSession()) {
            sessionCount++;
        }
        return sessionCount;
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void givesSameResponsesToArbitraryEditsAfterRestartsFromImages(long seed) throws IOException {
        var driver = new StateDriver();
        var restartedDriver = new StateDriver();
        var edits = new RandomEdits(seed, driver);
        for (int step = 0; step < 2000; step++) {
            Edit.Builder edit = edits.generateEdit();
            assertThat(restartedDriver.applyEdit(edit)).isEqualTo(driver.applyEdit(edit));
            if (step % 17 == 0) {
                restartedDriver.reloadState();
                assertThat(describeUsage(restartedDriver)).isEqualTo(describeUsage(driver));
            }
            driver.getState().getNamespace().iterateFiles().forEachRemaining(file -> {
                if (!file.isOpen()) {
                    assertThat(file.extents().getLength()).isEqualTo(file.flushPoint());
                }
            });
        }
        assertThat(restartedDriver.writeImage()).isEqualTo(driver.writeImage());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void snapshotIsUnchangedByLaterEdits(long seed) throws IOException {
        var driver = new StateDriver();
        var edits = new RandomEdits(seed, driver);
        for (int round = 0; round < 20; round++) {
            StateSnapshot snapshot = driver.getState().takeSnapshot();
            byte[] expectedImage = StateDriver.writeImage(snapshot);
            for (int step = 0; step < 50; step++) {
                driver.applyEdit(edits.generateEdit());
            }
            assertThat(StateDriver.writeImage(snapshot)).isEqualTo(expectedImage);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 6, MetadataState.LOG_FORMAT_VERSION + 1})
    void refusesEntryOfAnotherFormatVersion(int version) {
        LogEntry entry = LogEntry.newBuilder().setFormatVersion(version).build();

        assertThatThrownBy(() -> MetadataState.createEmpty().applyEntry(1, entry))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("format version " + version);
    }
}
