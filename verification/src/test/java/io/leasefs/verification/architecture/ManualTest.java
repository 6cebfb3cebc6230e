package io.leasefs.verification.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManualTest {
    private static final Path HOME = Path.of(System.getProperty("leasefs.home"));
    private static final Pattern LINK = Pattern.compile("]\\(([^)#:\\s]*)(?:#([^)\\s]+))?\\)");

    @Test
    void everyLinkHasItsTarget() throws IOException {
        var brokenLinks = new ArrayList<String>();
        for (Path page : listPages()) {
            for (MatchResult link : listLinks(page)) {
                Path target = resolveTarget(page, link);
                if (!Files.exists(target)
                        || (link.group(2) != null && !listAnchors(target).contains(link.group(2)))) {
                    brokenLinks.add(HOME.relativize(page) + ": " + link.group());
                }
            }
        }

        assertThat(brokenLinks).isEmpty();
    }

    @Test
    void anotherPageLinksToEveryPage() throws IOException {
        var targets = new HashSet<>(List.of(HOME.resolve("README.md")));
        for (Path page : listPages()) {
            listLinks(page).stream()
                    .map(link -> resolveTarget(page, link))
                    .filter(target -> !target.equals(page))
                    .forEach(targets::add);
        }

        assertThat(listPages()).isSubsetOf(targets);
    }

    private static List<Path> listPages() throws IOException {
        try (Stream<Path> rootFiles = Files.list(HOME);
                Stream<Path> manualFiles = Files.walk(HOME.resolve("docs"))) {
            return Stream.concat(rootFiles, manualFiles)
                    .filter(file -> file.toString().endsWith(".md"))
                    .toList();
        }
    }

    private static List<MatchResult> listLinks(Path page) throws IOException {
        return LINK.matcher(Files.readString(page)).results().toList();
    }

    private static Path resolveTarget(Path page, MatchResult link) {
        return link.group(1).isEmpty()
                ? page
                : page.resolveSibling(link.group(1)).normalize();
    }

    /** Returns the anchors that GitHub derives from the headings of {@code page}. */
    private static List<String> listAnchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.matches("#+ .*"))
                .map(line -> line.replaceFirst("#+ ", "")
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }
}
