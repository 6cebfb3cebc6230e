package io.leasefs.simulator.mutation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.ToolProvider;

/**
 * A deliberate defect of the production code, as text replacements. docs/testing/simulator.md describes the file format.
 *
 * @param expectedChecks the simulator checks that a consequence of this defect violates, or {@code none} for a
 *     harmless change that must pass every seed
 * @param options the options of the simulator that select the phase in which the defect shows
 */
record Mistake(String name, List<String> expectedChecks, List<String> options, List<Replacement> replacements) {
    private static final String DIRECTORY = "simulator/mistakes";
    private static final String SUFFIX = ".mistake";
    private static final Pattern HEADER = Pattern.compile("(?:# .*\\n)+checks: (.+)\\n(?:options: (.+)\\n)?");
    private static final Pattern REPLACEMENT = Pattern.compile("\\nfile: (.+)\\n((?:- .+\\n)+)((?:\\+ .+\\n)*)");
    private static final Pattern LINE_PREFIX = Pattern.compile("(?m)^[-+] ");

    /** {@code oldText} must occur exactly once in the file, where whitespace is ignored. */
    record Replacement(Path sourcePath, String oldText, String newText) {}

    boolean isHarmless() {
        return expectedChecks.equals(List.of("none"));
    }

    /** Returns the mistakes of the checkout at {@code homeDirectory}, by name. */
    static List<Mistake> loadMistakes(Path homeDirectory) throws IOException {
        var mistakes = new ArrayList<Mistake>();
        try (Stream<Path> paths = Files.list(homeDirectory.resolve(DIRECTORY))) {
            for (Path path : paths.sorted().toList()) {
                mistakes.add(parseMistake(path.getFileName().toString().replace(SUFFIX, ""), Files.readString(path)));
            }
        }
        return mistakes;
    }

    static Mistake parseMistake(String name, String text) throws IOException {
        var matcher = HEADER.matcher(text);
        if (!matcher.lookingAt()) {
            throw new IOException("mistake " + name + " must start with \"# \" lines and a \"checks: \" line");
        }
        List<String> expectedChecks = Splitter.on(", ").splitToList(matcher.group(1));
        List<String> options =
                matcher.group(2) == null ? List.of() : Splitter.on(' ').splitToList(matcher.group(2));
        var replacements = new ArrayList<Replacement>();
        do {
            int offset = matcher.end();
            if (!matcher.usePattern(REPLACEMENT).region(offset, text.length()).lookingAt()) {
                throw new IOException("mistake " + name + " has no valid replacement at offset " + offset);
            }
            replacements.add(new Replacement(
                    Path.of(matcher.group(1)),
                    LINE_PREFIX.matcher(matcher.group(2)).replaceAll(""),
                    LINE_PREFIX.matcher(matcher.group(3)).replaceAll("")));
        } while (matcher.end() < text.length());
        return new Mistake(name, expectedChecks, options, replacements);
    }

    /**
     * Compiles changed copies of the affected sources into {@code outputDirectory}, against this JVM's class path. A
     * JVM that has {@code outputDirectory} first on its class path runs the defect.
     */
    void compileClasses(Path homeDirectory, Path outputDirectory) throws IOException {
        var sourcePaths = new ArrayList<Path>();
        for (Map.Entry<Path, String> source : applyReplacements(homeDirectory).entrySet()) {
            Path path = outputDirectory.resolve(source.getKey());
            Files.createDirectories(path.getParent());
            sourcePaths.add(Files.writeString(path, source.getValue()));
        }
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        var diagnostics = new StringWriter();
        try (var files = compiler.getStandardFileManager(null, null, UTF_8)) {
            List<String> options = List.of("-proc:none", "-d", outputDirectory.toString());
            if (!compiler.getTask(
                            diagnostics, files, null, options, null, files.getJavaFileObjectsFromPaths(sourcePaths))
                    .call()) {
                throw new IOException("mistake " + name + " is stale: it does not compile\n" + diagnostics);
            }
        }
    }

    private Map<Path, String> applyReplacements(Path homeDirectory) throws IOException {
        var sourcesByPath = new LinkedHashMap<Path, String>();
        for (Replacement replacement : replacements) {
            Path path = replacement.sourcePath();
            if (!Files.isRegularFile(homeDirectory.resolve(path))) {
                throw new IOException("mistake " + name + " is stale: " + path + " does not exist");
            }
            String source = sourcesByPath.getOrDefault(path, Files.readString(homeDirectory.resolve(path)));
            List<MatchResult> matches = compilePattern(replacement.oldText())
                    .matcher(source)
                    .results()
                    .toList();
            if (matches.size() != 1) {
                throw new IOException("mistake %s is stale: %s has %d occurrences, expected 1, of\n%s"
                        .formatted(name, path, matches.size(), replacement.oldText()));
            }
            MatchResult match = matches.getFirst();
            sourcesByPath.put(
                    path, source.substring(0, match.start()) + replacement.newText() + source.substring(match.end()));
        }
        return sourcesByPath;
    }

    private static Pattern compilePattern(String text) {
        return Pattern.compile(CharMatcher.whitespace()
                .removeFrom(text)
                .codePoints()
                .mapToObj(codePoint -> Pattern.quote(Character.toString(codePoint)))
                .collect(Collectors.joining("\\s*")));
    }
}
