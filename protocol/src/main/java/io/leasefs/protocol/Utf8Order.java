package io.leasefs.protocol;

/** The order of strings by their UTF-8 bytes, which is that of their code points. S3 lists keys in it. */
public final class Utf8Order {
    private Utf8Order() {}

    public static int compareStrings(String first, String second) {
        for (int index = 0; index < Math.min(first.length(), second.length()); index++) {
            if (first.charAt(index) != second.charAt(index)) {
                return Integer.compare(first.codePointAt(index), second.codePointAt(index));
            }
        }
        return Integer.compare(first.length(), second.length());
    }
}
