package io.leasefs.protocol;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;

/**
 * The names that a recorder derives from one path: {@code 1000.ts} has the index 0, and {@code 1000_001.ts} the index 1. They sort
 * by index, so the indexes after 999 have the form {@code 1000_999_0001000.ts}.
 *
 * @param stem the name or path before the index
 * @param ending the extension and the suffix after the index
 */
public record NumberedNames(String stem, String ending) {
    private static final int MAX_SHORT_INDEX = 999;
    private static final int LONG_INDEX_DIGIT_COUNT = 7;

    /** Returns the names of {@code path}, with {@code suffix} after its extension. */
    public static NumberedNames splitPath(String path, String suffix) {
        int dotIndex = path.lastIndexOf('.');
        int stemLength = dotIndex > path.lastIndexOf('/') + 1 ? dotIndex : path.length();
        return new NumberedNames(path.substring(0, stemLength), path.substring(stemLength) + suffix);
    }

    public String formatName(int index) {
        if (index == 0) {
            return stem + ending;
        }
        String digits = Integer.toString(index);
        return index <= MAX_SHORT_INDEX
                ? stem + "_" + Strings.padStart(digits, 3, '0') + ending
                : stem + "_" + MAX_SHORT_INDEX + "_" + Strings.padStart(digits, LONG_INDEX_DIGIT_COUNT, '0') + ending;
    }

    /** Returns the index of {@code name}, or -1 if it is none of these names. */
    public int parseIndex(String name) {
        if (name.equals(formatName(0))) {
            return 0;
        }
        String head = name.substring(0, Math.max(0, name.length() - ending.length()));
        Integer index = Ints.tryParse(head.substring(head.lastIndexOf('_') + 1));
        return index != null && index > 0 && name.equals(formatName(index)) ? index : -1;
    }
}
