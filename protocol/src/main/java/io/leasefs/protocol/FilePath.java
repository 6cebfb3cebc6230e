package io.leasefs.protocol;

import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableList;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;

/**
 * A validated absolute path. Repeated and trailing slashes are ignored. Names are compared as they are, without
 * Unicode normalization.
 */
public record FilePath(ImmutableList<String> names) {
    public static final FilePath ROOT = new FilePath(ImmutableList.of());
    public static final int MAX_PATH_BYTES = 4096;
    public static final int MAX_NAME_BYTES = 255;

    /**
     * Parses {@code text}.
     *
     * @throws LeaseFsException with {@code INVALID_ARGUMENT} if it is relative, is too long, is not valid Unicode,
     *     or contains a control character, {@code .} or {@code ..}
     */
    public static FilePath parse(String text) throws LeaseFsException {
        boolean isPrintableAscii = text.length() <= MAX_PATH_BYTES && isPrintableAscii(text);
        if (!isPrintableAscii && isTooLong(text)) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT, "path is longer than %d bytes of UTF-8", MAX_PATH_BYTES);
        }
        for (int index = 0; !isPrintableAscii && index < text.length(); index++) {
            if (Character.isISOControl(text.charAt(index))) {
                throw LeaseFsException.create(
                        ErrorCode.INVALID_ARGUMENT,
                        "path has the control character U+%04X at index %d",
                        (int) text.charAt(index),
                        index);
            }
        }
        if (!text.startsWith("/")) {
            throw LeaseFsException.create(ErrorCode.INVALID_ARGUMENT, "path \"%s\" does not start with /", text);
        }
        ImmutableList<String> names = splitNames(text);
        for (String name : names) {
            if (name.equals(".") || name.equals("..")) {
                throw LeaseFsException.create(
                        ErrorCode.INVALID_ARGUMENT, "path \"%s\" has the component \"%s\"", text, name);
            }
            if ((isPrintableAscii ? name.length() : countUtf8Bytes(name)) > MAX_NAME_BYTES) {
                throw LeaseFsException.create(
                        ErrorCode.INVALID_ARGUMENT,
                        "path \"%s\" has a name longer than %d bytes of UTF-8",
                        text,
                        MAX_NAME_BYTES);
            }
        }
        return new FilePath(names);
    }

    /** Returns whether {@code text} exceeds the limit of a request, as the path of a file may after renames of its ancestors. */
    public static boolean isTooLong(String text) throws LeaseFsException {
        return text.length() > MAX_PATH_BYTES || countUtf8Bytes(text) > MAX_PATH_BYTES;
    }

    /** Is {@link #startsWith} for two paths as {@link #toString} returns them, of any length. */
    public static boolean isAtOrBelow(String path, String ancestor) {
        return path.startsWith(ancestor)
                && (ancestor.length() == 1
                        || path.length() == ancestor.length()
                        || path.charAt(ancestor.length()) == '/');
    }

    public boolean isRoot() {
        return names.isEmpty();
    }

    /** Returns the last component, or the empty string for the root. */
    public String getName() {
        return isRoot() ? "" : names.get(names.size() - 1);
    }

    /** Returns the path of the first {@code nameCount} components. */
    public FilePath getPrefix(int nameCount) {
        return new FilePath(names.subList(0, nameCount));
    }

    /** Returns whether this path equals {@code ancestor} or lies below it. */
    public boolean startsWith(FilePath ancestor) {
        return names.size() >= ancestor.names.size()
                && getPrefix(ancestor.names.size()).equals(ancestor);
    }

    @Override
    public String toString() {
        return "/" + String.join("/", names);
    }

    @SuppressWarnings("LoopOverCharArray") // Without uncommon traps, charAt tests the encoding at every call.
    private static boolean isPrintableAscii(String text) {
        for (char character : text.toCharArray()) {
            if (character < ' ' || character > '~') {
                return false;
            }
        }
        return true;
    }

    /** Guava's {@code Splitter} makes a virtual call per character, which doubles the cost of {@link #parse}. */
    private static ImmutableList<String> splitNames(String text) {
        ImmutableList.Builder<String> names = ImmutableList.builder();
        for (int startIndex = 1; startIndex < text.length(); ) {
            int slashIndex = text.indexOf('/', startIndex);
            int endIndex = slashIndex < 0 ? text.length() : slashIndex;
            if (endIndex > startIndex) {
                names.add(text.substring(startIndex, endIndex));
            }
            startIndex = endIndex + 1;
        }
        return names.build();
    }

    private static int countUtf8Bytes(String text) throws LeaseFsException {
        try {
            return Utf8.encodedLength(text);
        } catch (IllegalArgumentException error) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT, "path is not valid Unicode: %s", error.getMessage());
        }
    }
}
