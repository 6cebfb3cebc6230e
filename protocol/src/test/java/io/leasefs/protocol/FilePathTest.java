package io.leasefs.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Seeded properties of path validation. */
final class FilePathTest {
    private static final List<String> VALID_NAMES =
            List.of("a", "ab", "...", ".a", "a b", "a:b", "%2F", "\\", "\u00e9", "e\u0301", "\ud83c\udfa5");
    private static final List<String> INVALID_NAMES =
            List.of(".", "..", "a\0", "\n", "\u007f", "\u0085", "\ud83c", "\udfa5a", "\u00e9".repeat(128));

    private final Random random = new Random(1);

    @Test
    void keepsNamesAndIgnoresRepeatedSlashes() throws LeaseFsException {
        for (int trial = 0; trial < 5_000; trial++) {
            List<String> names = generateNames();
            FilePath path = FilePath.parse(joinNames(names));
            assertThat(path.names()).isEqualTo(names);
            assertThat(path.isRoot()).isEqualTo(names.isEmpty());
            assertThat(FilePath.parse(path.toString())).isEqualTo(path);
        }
    }

    @Test
    void refusesInvalidNameAtAnyDepth() {
        for (int trial = 0; trial < 5_000; trial++) {
            List<String> names = generateNames();
            names.add(random.nextInt(names.size() + 1), INVALID_NAMES.get(random.nextInt(INVALID_NAMES.size())));
            verifyRefusal(joinNames(names));
        }
    }

    @Test
    void comparesPrefixesByWholeNames() throws LeaseFsException {
        for (int trial = 0; trial < 20_000; trial++) {
            FilePath path = FilePath.parse(joinNames(generateNames()));
            FilePath other = FilePath.parse(joinNames(generateNames()));
            assertThat(path.startsWith(other)).isEqualTo(other.isRoot() || (path + "/").startsWith(other + "/"));
            assertThat(path.startsWith(
                            path.getPrefix(random.nextInt(path.names().size() + 1))))
                    .isTrue();
        }
    }

    @Test
    void limitsLengthsInUtf8Bytes() throws LeaseFsException {
        String longestName = "\u00e9".repeat(127) + "a";
        assertThat(FilePath.parse("/" + longestName).getName()).isEqualTo(longestName);
        String longestPath = ("/" + longestName).repeat(FilePath.MAX_PATH_BYTES / 256);
        assertThat(FilePath.parse(longestPath)).hasToString(longestPath);
        verifyRefusal(longestPath + "/");
    }

    @Test
    void refusesRelativePaths() {
        verifyRefusal("");
        verifyRefusal("a/b");
    }

    private List<String> generateNames() {
        List<String> names = new ArrayList<>();
        for (int count = random.nextInt(5); count > 0; count--) {
            names.add(VALID_NAMES.get(random.nextInt(VALID_NAMES.size())));
        }
        return names;
    }

    private String joinNames(List<String> names) {
        var text = new StringBuilder("/");
        names.forEach(name -> text.append("/".repeat(1 + random.nextInt(2))).append(name));
        return text + "/".repeat(random.nextInt(2));
    }

    private static void verifyRefusal(String text) {
        assertThatExceptionOfType(LeaseFsException.class)
                .isThrownBy(() -> FilePath.parse(text))
                .matches(error -> error.getCode() == ErrorCode.INVALID_ARGUMENT);
    }
}
