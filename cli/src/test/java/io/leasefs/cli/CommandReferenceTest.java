package io.leasefs.cli;

import static java.util.stream.Collectors.joining;

import io.leasefs.testkit.GeneratedPages;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

class CommandReferenceTest {
    private static final String INTRODUCTION = """
            # Commands

            This page has the text of each command's `--help`. Every command also takes `--config FILE`.
            [Command line](command-line.md) has the conventions that they share.
            """;

    @Test
    void pageIsCurrent() throws IOException {
        GeneratedPages.assertPageIsCurrent(
                "reference/commands.md",
                listLeafCommands(Main.createCommandLine())
                        .map(CommandReferenceTest::formatCommand)
                        .collect(joining("", INTRODUCTION, "")));
    }

    private static Stream<CommandSpec> listLeafCommands(CommandLine command) {
        return command.getSubcommands().isEmpty()
                ? Stream.of(command.getCommandSpec())
                : command.getSubcommands().values().stream().distinct().flatMap(CommandReferenceTest::listLeafCommands);
    }

    private static String formatCommand(CommandSpec command) {
        String arguments = Stream.<ArgSpec>concat(command.positionalParameters().stream(), command.options().stream())
                .filter(argument -> !argument.hidden() && !argument.inherited())
                .map(argument -> "- `%s`: %s\n".formatted(formatSyntax(argument), formatText(argument.description())))
                .collect(joining());
        return "\n## %s\n\n%s\n%s"
                .formatted(
                        command.qualifiedName().replaceFirst("leasefs ", ""),
                        formatText(command.usageMessage().description()),
                        arguments.isEmpty() ? "" : "\n" + arguments);
    }

    private static String formatSyntax(ArgSpec argument) {
        if (argument instanceof OptionSpec option) {
            return String.join(", ", option.names()) + (option.arity().max() > 0 ? " " + option.paramLabel() : "");
        }
        String label = argument.paramLabel() + (argument.isMultiValue() ? "..." : "");
        return argument.arity().min() == 0 ? "[" + label + "]" : label;
    }

    private static String formatText(String[] paragraphs) {
        return String.join(" ", paragraphs).replace("%%", "%").replaceAll("'(leasefs [^']*)'", "`$1`");
    }
}
