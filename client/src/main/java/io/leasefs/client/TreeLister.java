package io.leasefs.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.DirectoryPage;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ListDirectory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Lists the directories of one traversal. The leader adds the entries of small subdirectories to a page, so that a request returns
 * about 1,000 entries of any tree. Such a subdirectory is listed as it was when that page was read. Not thread-safe.
 */
public final class TreeLister {
    private final StatusReader reader;
    private final Map<String, DirectoryPage> nestedPagesByPath = new HashMap<>();

    /** The sum of the lengths of a tree's files. */
    public record TreeBytes(long byteCount, boolean isLowerBound) {}

    /** A page whose {@code marker} is the listed directory itself, with a slash after its path, if S3 has stored its key. */
    public record KeyPage(ListingPage listing, @Nullable FileStatus marker) {}

    public TreeLister(LeaseFsClient client) {
        reader = client.getAsyncClient().getStatusReader();
    }

    /** Like {@link LeaseFsClient#listDirectoryPage}. All calls must have the same {@code includeHealth}. */
    public ListingPage listPage(String path, String startAfterName, boolean includeHealth) throws IOException {
        ListDirectory.Builder request = createRequest(path, startAfterName, 0)
                .setIncludeHealth(includeHealth)
                .setNestsSubdirectories(true);
        DirectoryPage nestedPage = removeNestedPage(request);
        if (nestedPage != null) {
            return StatusReader.createLoggedPage(request.getPath(), addNestedPages(request, nestedPage));
        }
        ResolvedPage page = resolvePage(request);
        addNestedPages(request, page.response());
        return page.listing();
    }

    /** Like {@link InodeClient#listLoggedPageInUtf8Order}. A nested page may exceed {@code maxEntryCount}. */
    public KeyPage listLoggedPageInUtf8Order(String path, String startAfterName, int maxEntryCount) throws IOException {
        ListDirectory.Builder request = createRequest(path, startAfterName, maxEntryCount)
                .setIsUtf8Order(true)
                .setNestsSubdirectories(true);
        DirectoryPage page = removeNestedPage(request);
        if (page == null) {
            page = BlockingCalls.waitForResult(reader.fetchPage(request));
        }
        return new KeyPage(
                StatusReader.createLoggedPage(request.getPath(), addNestedPages(request, page)),
                page.hasMarker() ? FileStatus.fromInode(request.getPath() + "/", page.getMarker(), false) : null);
    }

    /** Takes the leader's sum for each tree without an open file, and lists only the directories above open files. */
    public TreeBytes measureTree(String path) throws IOException {
        var directoryPaths = new ArrayDeque<>(List.of(path));
        long byteCount = 0;
        boolean isLowerBound = false;
        for (boolean isRoot = true; !directoryPaths.isEmpty(); isRoot = false) {
            String directoryPath = directoryPaths.pop();
            try {
                TreeBytes bytes = measureDirectory(directoryPath, directoryPaths);
                byteCount += bytes.byteCount();
                isLowerBound |= bytes.isLowerBound();
            } catch (NotFoundException error) {
                if (isRoot) {
                    throw error;
                }
            }
        }
        return new TreeBytes(byteCount, isLowerBound);
    }

    /** Adds the subdirectories that the result omits to {@code directoryPaths}. */
    private TreeBytes measureDirectory(String path, Deque<String> directoryPaths) throws IOException {
        ListDirectory.Builder request = createRequest(path, "", 0).setIncludesUsage(true);
        long byteCount = 0;
        boolean isLowerBound = false;
        ResolvedPage page = resolvePage(request);
        if (page.response().hasUsage() && page.response().getUsage().getOpenFileCount() == 0) {
            return new TreeBytes(page.response().getUsage().getByteCount(), false);
        }
        while (true) {
            for (int index = 0; index < page.listing().entries().size(); index++) {
                FileStatus entry = page.listing().entries().get(index);
                InodeStatus inode = page.response().getEntries(index);
                if (!entry.isDirectory()) {
                    byteCount += entry.length();
                    isLowerBound |= entry.isLengthLowerBound();
                } else if (inode.hasUsage() && inode.getUsage().getOpenFileCount() == 0) {
                    byteCount += inode.getUsage().getByteCount();
                } else if (Utf8.encodedLength(entry.path()) <= FilePath.MAX_PATH_BYTES) {
                    directoryPaths.push(entry.path());
                } else {
                    isLowerBound = true;
                }
                request.setStartAfterName(entry.getName());
            }
            if (!page.listing().hasMore()) {
                return new TreeBytes(byteCount, isLowerBound);
            }
            page = resolvePage(request);
        }
    }

    private record ResolvedPage(DirectoryPage response, ListingPage listing) {}

    private ResolvedPage resolvePage(ListDirectory.Builder request) throws IOException {
        var lastResponse = new AtomicReference<>(DirectoryPage.getDefaultInstance());
        ListingPage listing = BlockingCalls.waitForResult(reader.listDirectoryPage(
                request.getPath(),
                () -> reader.fetchPage(request).thenApply(page -> {
                    lastResponse.set(page);
                    return page;
                })));
        return new ResolvedPage(requireNonNull(lastResponse.get()), listing);
    }

    private @Nullable DirectoryPage removeNestedPage(ListDirectory.Builder request) {
        DirectoryPage page = nestedPagesByPath.remove(request.getPath());
        return request.getStartAfterName().isEmpty() ? page : null;
    }

    @CanIgnoreReturnValue
    private DirectoryPage addNestedPages(ListDirectory.Builder request, DirectoryPage page) {
        String prefix = request.getPath().endsWith("/") ? request.getPath() : request.getPath() + "/";
        for (InodeStatus entry : page.getEntriesList()) {
            if (entry.hasChildren()) {
                nestedPagesByPath.put(prefix + entry.getName(), entry.getChildren());
            }
        }
        return page;
    }

    private static ListDirectory.Builder createRequest(String path, String startAfterName, int maxEntryCount)
            throws LeaseFsException {
        return StatusReader.createListRequest(FilePath.parse(path).toString(), startAfterName, maxEntryCount);
    }
}
