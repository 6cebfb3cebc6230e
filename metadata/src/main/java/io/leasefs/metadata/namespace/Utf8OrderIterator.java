package io.leasefs.metadata.namespace;

import com.google.common.collect.AbstractIterator;
import io.leasefs.protocol.FilePath;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the children of a directory in the UTF-8 order of their names. No edit may be applied meanwhile.
 *
 * <p>The index is in UTF-16 order. Among the names with one prefix, that has those which continue with a surrogate pair
 * before those which continue with U+E000 to U+FFFF. So this reads ranges of the index, and at each surrogate pair splits the
 * range to exchange the two. That costs three seeks per distinct prefix of a pair.
 */
public final class Utf8OrderIterator extends AbstractIterator<Inode> {
    /** No name is as long as these suffixes. */
    private static final String END_OF_PAIRS = "\udbff\udfff".repeat(FilePath.MAX_NAME_BYTES / 4 + 1);

    private static final String END_OF_NAMES = "\uffff".repeat(FilePath.MAX_NAME_BYTES / 3 + 1);

    /** The names above {@code afterName} and up to {@code lastName}. Both orders agree on their first {@code orderedLength} characters. */
    private record Range(String afterName, String lastName, int orderedLength) {}

    private final Namespace namespace;
    private final DirectoryInode directory;
    private final ArrayDeque<Range> ranges = new ArrayDeque<>();

    /** The position in the first range, or null before its seek. */
    private @Nullable LongIterator childIds;

    public Utf8OrderIterator(Namespace namespace, DirectoryInode directory, String startAfterName) {
        this.namespace = namespace;
        this.directory = directory;
        String lastName = END_OF_NAMES;
        int orderedLength = 0;
        for (int index = 0; index < Math.min(startAfterName.length(), FilePath.MAX_NAME_BYTES); index++) {
            char character = startAfterName.charAt(index);
            if (character >= Character.MIN_SURROGATE && !Character.isLowSurrogate(character)) {
                String prefix = startAfterName.substring(0, index);
                ranges.push(new Range(prefix + END_OF_NAMES, lastName, orderedLength));
                orderedLength = index + 1;
                if (Character.isHighSurrogate(character)) {
                    lastName = prefix + END_OF_PAIRS;
                } else {
                    ranges.push(new Range(prefix + "\ud7ff" + END_OF_NAMES, prefix + END_OF_PAIRS, orderedLength));
                    lastName = prefix + END_OF_NAMES;
                }
            }
        }
        ranges.push(new Range(startAfterName, lastName, orderedLength));
    }

    @Override
    protected @Nullable Inode computeNext() {
        while (!ranges.isEmpty()) {
            Range range = ranges.element();
            if (childIds == null) {
                childIds = directory.iterateChildIdsAfter(range.afterName());
            }
            Inode child = childIds.hasNext() ? namespace.getInode(childIds.nextLong()) : null;
            if (child == null || child.name().compareTo(range.lastName()) > 0) {
                ranges.pop();
            } else {
                int pairIndex = findSurrogatePair(child.name(), range.orderedLength());
                if (pairIndex < 0) {
                    return child;
                }
                String prefix = child.name().substring(0, pairIndex);
                ranges.pop();
                ranges.push(new Range(prefix + END_OF_NAMES, range.lastName(), range.orderedLength()));
                ranges.push(new Range(prefix + "\ud7ff" + END_OF_NAMES, prefix + END_OF_PAIRS, pairIndex + 1));
                ranges.push(new Range(prefix + END_OF_PAIRS, prefix + END_OF_NAMES, pairIndex + 1));
            }
            childIds = null;
        }
        return endOfData();
    }

    private static int findSurrogatePair(String name, int startIndex) {
        for (int index = startIndex; index < name.length(); index++) {
            if (Character.isHighSurrogate(name.charAt(index))) {
                return index;
            }
        }
        return -1;
    }
}
