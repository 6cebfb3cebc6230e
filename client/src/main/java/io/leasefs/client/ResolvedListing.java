package io.leasefs.client;

import static io.leasefs.client.BlockingCalls.waitForResult;

import com.google.common.annotations.VisibleForTesting;
import io.leasefs.client.read.ReaderGroup;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.InodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lists for Hadoop and S3, which cannot mark a length as a lower bound. The lengths of the open files are resolved between
 * two reads of the page. If both reads have the same entries, each length held together with them. Otherwise this repeats.
 * It also repeats, for a few rounds, until two rounds give the same lengths, which then all held at one moment.
 */
public final class ResolvedListing {
    /** A page that changes in every round is returned after this many rounds and {@link #MIN_REPETITION_NANOS}. */
    private static final int MIN_ROUND_COUNT = 3;

    private static final long MIN_REPETITION_NANOS = Duration.ofSeconds(1).toNanos();

    /** Reads the same page at each call, from {@link InodeClient#listLoggedPage}. */
    public interface PageSource {
        ListingPage readPage() throws IOException;
    }

    /** An open file of the page is in neither collection if it has left the token's prefixes. */
    private record Lengths(Map<Long, Long> lengthsById, Set<Long> deletedIds) {}

    /** The fields of an entry that neither a flush nor an edit inside a subdirectory changes. */
    private record EntryKey(String path, long inodeId, boolean isOpen, long closedLength, long closedTimeMillis) {
        static EntryKey fromStatus(FileStatus status) {
            boolean isClosedFile = !status.isDirectory() && !status.isOpen();
            return new EntryKey(
                    status.path(),
                    status.inodeId(),
                    status.isOpen(),
                    isClosedFile ? status.length() : 0,
                    isClosedFile ? status.modificationTimeMillis() : 0);
        }
    }

    private final AsyncClient client;
    private final LongFunction<CompletableFuture<InodeStatus>> statusSource;
    private final boolean acceptsProvenLengths;

    /** @param acceptsProvenLengths whether a file whose end is unknown after a second is listed with its proven length */
    public ResolvedListing(LeaseFsClient client, boolean acceptsProvenLengths) {
        this(
                client,
                fileId -> startQuery(client.getAsyncClient().pickReaderGroup(), fileId, acceptsProvenLengths),
                acceptsProvenLengths);
    }

    /** @param statusSource returns the status of an open file by its id, with the length to list */
    @VisibleForTesting
    public ResolvedListing(LeaseFsClient client, LongFunction<CompletableFuture<InodeStatus>> statusSource) {
        this(client, statusSource, false);
    }

    private ResolvedListing(
            LeaseFsClient client,
            LongFunction<CompletableFuture<InodeStatus>> statusSource,
            boolean acceptsProvenLengths) {
        this.acceptsProvenLengths = acceptsProvenLengths;
        this.statusSource = statusSource;
        this.client = client.getAsyncClient();
    }

    /** Fails if the length of an open file is unknown after the operation timeout. */
    public ListingPage listPage(PageSource source) throws IOException {
        Duration timeout = client.pickReaderGroup().getOperationTimeout();
        long startNanos = client.getNanoTime();
        ListingPage page = source.readPage();
        Map<Long, Long> earlierLengths = Map.of();
        ListingPage stablePage = null;
        for (int roundCount = 1; ; roundCount++) {
            Lengths lengths = resolveLengths(page);
            if (hasUnchangedLengths(page, earlierLengths, lengths.lengthsById())) {
                return setLengths(page, lengths.lengthsById());
            }
            ListingPage nextPage = source.readPage();
            Set<EntryKey> nextKeys = listKeys(nextPage);
            long elapsedNanos = client.getNanoTime() - startNanos;
            boolean isStable = page.hasMore() == nextPage.hasMore() && nextKeys.equals(listKeys(page));
            if (isStable
                    || (stablePage == null && roundCount >= MIN_ROUND_COUNT && elapsedNanos >= MIN_REPETITION_NANOS)) {
                Map<Long, Long> selectedLengths = selectLengths(page, nextKeys, earlierLengths, lengths);
                List<FileStatus> openFiles = listOpenFiles(page);
                if (openFiles.stream().allMatch(file -> selectedLengths.containsKey(file.inodeId()))) {
                    if (!isStable || openFiles.size() == 1) {
                        return setLengths(page, selectedLengths);
                    }
                    stablePage = setLengths(page, selectedLengths);
                } else if (!isStable) {
                    ListingPage result = replaceDeletedFiles(page, selectedLengths, lengths.deletedIds());
                    if (result != null) {
                        return result;
                    }
                }
            }
            if (stablePage != null && (roundCount >= MIN_ROUND_COUNT || elapsedNanos >= timeout.toNanos())) {
                return stablePage;
            }
            if (roundCount > 1 && elapsedNanos >= timeout.toNanos()) {
                throw LeaseFsException.create(
                        ErrorCode.TIMEOUT,
                        "the lengths of the open files in a listing could not be determined within %s",
                        Units.formatDuration(timeout));
            }
            page = nextPage;
            earlierLengths = lengths.lengthsById();
        }
    }

    /** A length never decreases, so one that is the same before and after the read of {@code page} is exact at that read. */
    private static boolean hasUnchangedLengths(
            ListingPage page, Map<Long, Long> earlierLengths, Map<Long, Long> laterLengths) {
        return listOpenFiles(page).stream()
                .allMatch(file -> laterLengths.getOrDefault(file.inodeId(), -1L)
                        == Math.max(file.length(), earlierLengths.getOrDefault(file.inodeId(), 0L)));
    }

    /** Prefers the earlier length of a file that was closed or moved after {@code page}, because the later one may follow that edit. */
    private static Map<Long, Long> selectLengths(
            ListingPage page, Set<EntryKey> nextKeys, Map<Long, Long> earlierLengths, Lengths laterLengths) {
        var lengths = new HashMap<>(laterLengths.lengthsById());
        for (FileStatus file : listOpenFiles(page)) {
            if (nextKeys.contains(EntryKey.fromStatus(file))) {
                continue;
            }
            Long earlierLength = earlierLengths.get(file.inodeId());
            if (earlierLength != null) {
                lengths.put(file.inodeId(), Math.max(earlierLength, file.length()));
            }
        }
        return lengths;
    }

    /**
     * The logged length of a deleted file can be below its flushed one, so its entry becomes the file that has its path now,
     * if any. Returns null if another open file lacks a length, or if no entry remains from which the next page could start.
     */
    private @Nullable ListingPage replaceDeletedFiles(
            ListingPage page, Map<Long, Long> lengthsById, Set<Long> deletedIds) throws IOException {
        var entries = new ArrayList<FileStatus>();
        for (FileStatus entry : setLengths(page, lengthsById).entries()) {
            if (!entry.isOpen() || lengthsById.containsKey(entry.inodeId())) {
                entries.add(entry);
            } else if (deletedIds.contains(entry.inodeId())) {
                findCurrentFile(entry.path()).ifPresent(entries::add);
            } else {
                return null;
            }
        }
        return entries.isEmpty() && (page.hasMore() || !page.isDirectory())
                ? null
                : new ListingPage(entries, page.hasMore(), page.isDirectory());
    }

    private Optional<FileStatus> findCurrentFile(String path) throws IOException {
        try {
            return Optional.of(
                            waitForResult(acceptsProvenLengths ? client.getPrefixStatus(path) : client.getStatus(path)))
                    .filter(status -> !status.isDirectory());
        } catch (NotFoundException error) {
            return Optional.empty();
        }
    }

    private Lengths resolveLengths(ListingPage page) throws IOException {
        var queriesById = new HashMap<Long, CompletableFuture<InodeStatus>>();
        var lengths = new Lengths(new HashMap<>(), new HashSet<>());
        try {
            for (FileStatus file : listOpenFiles(page)) {
                queriesById.computeIfAbsent(file.inodeId(), statusSource::apply);
            }
            for (var query : queriesById.entrySet()) {
                try {
                    lengths.lengthsById()
                            .put(query.getKey(), waitForResult(query.getValue()).getLength());
                } catch (NotFoundException error) {
                    lengths.deletedIds().add(query.getKey());
                } catch (PermissionDeniedException error) {
                    // The file has left the token's prefixes. If the token is revoked instead, the next read of the
                    // page fails.
                }
            }
            return lengths;
        } finally {
            queriesById.values().forEach(query -> query.cancel(false));
        }
    }

    private static CompletableFuture<InodeStatus> startQuery(
            ReaderGroup group, long fileId, boolean acceptsProvenLengths) {
        return acceptsProvenLengths
                ? group.resolveProvenStatus(fileId).thenApply(ReaderGroup.ProvenStatus::inode)
                : group.resolveStatus(fileId, group.getOperationTimeout());
    }

    private static List<FileStatus> listOpenFiles(ListingPage page) {
        return page.entries().stream().filter(FileStatus::isOpen).toList();
    }

    private static Set<EntryKey> listKeys(ListingPage page) {
        return page.entries().stream().map(EntryKey::fromStatus).collect(Collectors.toSet());
    }

    private static ListingPage setLengths(ListingPage page, Map<Long, Long> lengthsById) {
        List<FileStatus> entries = page.entries().stream()
                .map(entry -> entry.isOpen()
                        ? entry.withResolvedLength(lengthsById.getOrDefault(entry.inodeId(), entry.length()))
                        : entry)
                .toList();
        return new ListingPage(entries, page.hasMore(), page.isDirectory());
    }
}
