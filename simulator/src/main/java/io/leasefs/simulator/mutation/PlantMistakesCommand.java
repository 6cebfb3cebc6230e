package io.leasefs.simulator.mutation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.leasefs.simulator.SimulatorCommand;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The entry point of {@code bin/plant-mistakes}. */
@Command(
        name = "plant-mistakes",
        description = "Runs the simulator with one deliberate defect at a time, until a check fails.",
        sortOptions = false,
        showDefaultValues = true)
public final class PlantMistakesCommand implements Callable<Integer> {
    private static final Pattern FAILURE_LINE = Pattern.compile("(?m)^seed (\\d+) failed: (.*)$");

    @Parameters(paramLabel = "NAME", description = "Mistakes in simulator/mistakes. Without any, all of them.")
    private List<String> names = new ArrayList<>();

    @Option(names = "--first-seed", paramLabel = "SEED", description = "The first seed of the range.")
    private long firstSeed = 1;

    @Option(names = "--seeds", paramLabel = "COUNT", description = "A mistake survives if this many seeds pass.")
    private long seedCount = 5000;

    @Option(names = "--threads", paramLabel = "COUNT", description = "The number of seeds that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--replay", paramLabel = "SEED", description = "Print the trace of one seed with one mistake.")
    private @Nullable Long replaySeed;

    @Option(names = "--help", usageHelp = true, description = "Print this help.")
    boolean isHelpRequested;

    @Spec
    private @Nullable CommandSpec spec;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PlantMistakesCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path homeDirectory = Path.of(System.getProperty("leasefs.home"));
        boolean isEveryMistakeCaught = true;
        for (Mistake mistake : selectMistakes(Mistake.loadMistakes(homeDirectory))) {
            Path classDirectory = Files.createTempDirectory("leasefs-mistake");
            try {
                mistake.compileClasses(homeDirectory, classDirectory);
                isEveryMistakeCaught &=
                        replaySeed == null ? runSeeds(mistake, classDirectory) : printTrace(mistake, classDirectory);
            } catch (IOException error) {
                System.err.println(error.getMessage());
                isEveryMistakeCaught = false;
            } finally {
                MoreFiles.deleteRecursively(classDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
        return isEveryMistakeCaught ? 0 : 1;
    }

    private List<Mistake> selectMistakes(List<Mistake> mistakes) {
        CommandLine commandLine = requireNonNull(spec).commandLine();
        List<String> knownNames = mistakes.stream().map(Mistake::name).toList();
        if (!knownNames.containsAll(names)) {
            throw new ParameterException(commandLine, "each NAME must be one of " + knownNames);
        }
        if (seedCount < 1 || threadCount < 1) {
            throw new ParameterException(commandLine, "--seeds and --threads must be at least 1");
        }
        if (replaySeed != null && names.size() != 1) {
            throw new ParameterException(commandLine, "--replay needs exactly one NAME");
        }
        return mistakes.stream()
                .filter(mistake -> names.isEmpty() || names.contains(mistake.name()))
                .toList();
    }

    /** Seeds start in order and always finish, so the lowest failed seed does not depend on the thread count. */
    private boolean runSeeds(Mistake mistake, Path classDirectory) throws IOException, InterruptedException {
        Process process = createSimulator(
                        mistake,
                        classDirectory,
                        "--first-seed=" + firstSeed,
                        "--seeds=" + seedCount,
                        "--threads=" + threadCount,
                        "--max-failures=1")
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        int exitStatus = process.waitFor();
        MatchResult failure = FAILURE_LINE
                .matcher(output)
                .results()
                .min(Comparator.comparingLong(result -> Long.parseLong(result.group(1))))
                .orElse(null);
        if (failure == null) {
            if (exitStatus != 0) {
                throw new IOException("the simulator exited with status %d for mistake %s\n%s"
                        .formatted(exitStatus, mistake.name(), output));
            }
            System.out.printf(
                    "%-42s %-11s %6d seeds%n", mistake.name(), mistake.isHarmless() ? "passed" : "SURVIVED", seedCount);
            return mistake.isHarmless();
        }
        String violation = failure.group(2);
        boolean isExpected = mistake.expectedChecks().stream().anyMatch(check -> violation.startsWith(check + ": "));
        System.out.printf(
                "%-42s %-11s %6d seeds  %s%n",
                mistake.name(),
                isExpected ? "caught" : "WRONG CHECK",
                Long.parseLong(failure.group(1)) - firstSeed + 1,
                violation);
        return isExpected;
    }

    /** Returns whether the seed fails. */
    private boolean printTrace(Mistake mistake, Path classDirectory) throws IOException, InterruptedException {
        ProcessBuilder simulator = createSimulator(mistake, classDirectory, "--replay=" + replaySeed);
        return simulator.redirectOutput(Redirect.INHERIT).start().waitFor() != 0;
    }

    private static ProcessBuilder createSimulator(Mistake mistake, Path classDirectory, String... arguments) {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.add("--class-path=" + classDirectory + File.pathSeparator + System.getProperty("java.class.path"));
        command.add(SimulatorCommand.class.getName());
        command.addAll(List.of(arguments));
        command.addAll(mistake.options());
        if (mistake.expectedChecks().getFirst().startsWith("ingest-")) {
            command.add("--ingest");
        } else if (mistake.expectedChecks().getFirst().startsWith("object-")) {
            command.add("--objects");
        }
        return new ProcessBuilder(command).redirectError(Redirect.INHERIT);
    }
}
