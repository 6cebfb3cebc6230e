package io.leasefs.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.FileStatus;
import io.leasefs.client.InodeClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.ListingPage;
import io.leasefs.client.ResolvedListing;
import io.leasefs.protocol.wire.InodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The listing of Hadoop and S3, with edits between each read of a page and the queries for its lengths. */
class ResolvedListingTest extends EmbeddedGatewayTestCase {
    private static int directoryCount;

    private final String directory = "/listing-" + ++directoryCount;
    private final List<LeaseFsOutputStream> outputs = new ArrayList<>();
    private LeaseFsOutputStream output;

    private interface Edit {
        void applyEdit(int pageIndex) throws IOException;
    }

    @BeforeEach
    void createLiveFile() throws IOException {
        gateway.client.createDirectory(directory, false);
        output = createFile("a");
        appendByte(output);
    }

    @AfterEach
    void abortOutputs() {
        outputs.forEach(LeaseFsOutputStream::abort);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lengthAppearsWithEntryCreatedBeforeItsFlush(boolean closesFile) throws IOException {
        List<Long> lengths = listLengths(pageIndex -> {
            if (pageIndex == 0) {
                createFile("b");
                appendByte(output);
                if (closesFile) {
                    output.close();
                }
            }
        });

        assertThat(lengths).isIn(List.of(1L), List.of(2L, 0L));
    }

    @Test
    void endsWhileFileGrows() throws IOException {
        assertThat(listLengths(_ -> appendByte(output))).containsExactly(2L);
    }

    @Test
    void endsWhileOpenFileIsReplaced() throws IOException {
        createFile("b");

        assertThat(listLengths(_ -> createFile("b"))).containsExactly(1L, 0L);
    }

    @Test
    void pageThatChangesInEveryRoundHasLengthFromTheCall() throws IOException {
        List<Long> lengths = listLengths(pageIndex -> {
            gateway.client.createDirectory(directory + "/b" + pageIndex, false);
            // Keeps the entries within one page until the listing ends.
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
            appendByte(output);
        });

        // The first byte preceded the call. The length was queried after the page's read, which one more flush
        // followed.
        assertThat(lengths.getFirst())
                .isBetween(
                        (long) lengths.size(),
                        gateway.client.getStatus(directory + "/a").length());
    }

    /** Each page has a file with one flushed byte that the leader has not logged, and that file is gone before its query. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverListsLoggedLengthOfDeletedFile(boolean keepsPath) throws IOException {
        moveInLiveFile("b0");

        List<Long> lengths = listLengths(pageIndex -> {
            if (!keepsPath) {
                gateway.client.deletePathPermanently(directory + "/b" + pageIndex, false);
            }
            moveInLiveFile("b" + (keepsPath ? 0 : pageIndex + 1));
        });

        assertThat(lengths).isEqualTo(keepsPath ? List.of(1L, 1L) : List.of(1L));
    }

    private void moveInLiveFile(String name) throws IOException {
        outputs.add(gateway.client.createFile(directory + "-outside"));
        appendByte(outputs.getLast());
        gateway.client.renamePath(directory + "-outside", directory + "/" + name, true);
    }

    @Test
    void lengthsOfTwoFilesAreFromOneMoment() throws IOException {
        assertThat(listLengthsDuringFlushes(1)).isSortedAccordingTo(Comparator.reverseOrder());
    }

    @Test
    void filesThatGrowInEveryRoundHaveLengthsOfTheLastRound() throws IOException {
        // The last of three rounds queries "a" before its flushes, and "b" after them.
        assertThat(listLengthsDuringFlushes(Integer.MAX_VALUE)).containsExactly(3L, 4L);
    }

    /** Extends "a" and then "b" between their queries in the first {@code roundCount} rounds, so "b" is never the longer one. */
    private List<Long> listLengthsDuringFlushes(int roundCount) throws IOException {
        LeaseFsOutputStream secondOutput = createFile("b");
        appendByte(secondOutput);
        var inodes = new InodeClient(gateway.client);
        var flushCount = new AtomicInteger();
        var listing = new ResolvedListing(gateway.client, fileId -> {
            try {
                FileStatus status = inodes.getFileStatus(fileId);
                if (status.getName().equals("a") && flushCount.getAndIncrement() < roundCount) {
                    appendByte(output);
                    appendByte(secondOutput);
                }
                return CompletableFuture.completedFuture(
                        InodeStatus.newBuilder().setLength(status.length()).build());
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        });
        return listing.listPage(() -> inodes.listLoggedPage(directory, "", 0)).entries().stream()
                .map(FileStatus::length)
                .toList();
    }

    private List<Long> listLengths(Edit edit) throws IOException {
        var pageCount = new AtomicInteger();
        ListingPage result = new ResolvedListing(gateway.client, false).listPage(() -> {
            ListingPage page = new InodeClient(gateway.client).listLoggedPage(directory, "", 0);
            edit.applyEdit(pageCount.getAndIncrement());
            return page;
        });
        return result.entries().stream().map(FileStatus::length).toList();
    }

    private LeaseFsOutputStream createFile(String name) throws IOException {
        outputs.add(gateway.client.createFile(directory + "/" + name, CreateOptions.DEFAULT.withOverwrite(true)));
        return outputs.getLast();
    }

    private static void appendByte(LeaseFsOutputStream output) throws IOException {
        output.write(0);
        output.flush();
    }
}
