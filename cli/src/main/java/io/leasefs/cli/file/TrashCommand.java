package io.leasefs.cli.file;

import com.google.common.collect.ImmutableMap;
import io.leasefs.cli.common.ClientCommand;
import io.leasefs.cli.common.StandardOutput;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.TrashEntryStatus;
import io.leasefs.protocol.wire.TrashPage;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trash",
        description = "List, restore or purge deleted files.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            TrashCommand.ListEntriesCommand.class,
            TrashCommand.RestoreCommand.class,
            TrashCommand.EmptyCommand.class
        })
public final class TrashCommand {
    private TrashCommand() {}

    private interface EntryVisitor {
        void visitEntry(TrashEntryStatus entry) throws IOException;
    }

    /** Reads page by page, so that memory does not grow with the size of the trash. */
    private static void visitEntries(LeaseFsClient client, FilePath path, EntryVisitor visitor) throws IOException {
        TrashEntryStatus lastEntry = null;
        TrashPage page;
        do {
            page = client.listTrashPage(path.toString(), lastEntry);
            for (TrashEntryStatus entry : page.getEntriesList()) {
                visitor.visitEntry(entry);
                lastEntry = entry;
            }
        } while (page.getHasMore());
    }

    @Command(name = "ls", description = "List what was deleted at or below a path.")
    static final class ListEntriesCommand extends ClientCommand {
        private static final String ROW_FORMAT = "%-10s %-11s %-20s %-9s %14s  %s";

        @Parameters(
                paramLabel = "PATH",
                defaultValue = "/",
                description = "The original path or an ancestor (default: /).")
        FilePath path;

        @Option(names = "--json", description = "Print one JSON object per entry.")
        boolean isJson;

        @Mixin
        SizeOption sizeOption;

        private boolean hasPrintedHeader;

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            visitEntries(client, path, isJson ? this::printJson : this::printRow);
        }

        private void printJson(TrashEntryStatus entry) throws IOException {
            stdout.printJson(json -> StandardOutput.writeFields(
                    json,
                    ImmutableMap.of(
                            "id", entry.getEntryId(),
                            "path", entry.getPath(),
                            "type", entry.getIsDirectory() ? "directory" : "file",
                            "cause", formatCause(entry),
                            "deletion_time",
                                    Instant.ofEpochMilli(entry.getDeletionTimeMillis())
                                            .toString(),
                            "remaining_millis", entry.getRemainingMillis(),
                            "file_count", entry.getFileCount(),
                            "length", entry.getByteCount(),
                            "size_is_lower_bound", entry.getIsSizeLowerBound())));
        }

        private void printRow(TrashEntryStatus entry) throws IOException {
            if (!hasPrintedHeader) {
                hasPrintedHeader = true;
                stdout.printLine(ROW_FORMAT, "ID", "CAUSE", "TIME", "PURGED IN", "LENGTH", "PATH");
            }
            stdout.printLine(
                    ROW_FORMAT,
                    entry.getEntryId(),
                    formatCause(entry),
                    Instant.ofEpochMilli(entry.getDeletionTimeMillis()).truncatedTo(ChronoUnit.SECONDS),
                    Durations.formatRounded(entry.getRemainingMillis()),
                    (entry.getIsSizeLowerBound() ? ">=" : "") + sizeOption.formatSize(entry.getByteCount()),
                    entry.getPath() + (entry.getIsDirectory() ? "/" : ""));
        }

        private static String formatCause(TrashEntryStatus entry) {
            return entry.getCause().name().toLowerCase(Locale.ROOT);
        }
    }

    @Command(name = "restore", description = "Restore the most recent deletion of a path. Nothing is replaced.")
    static final class RestoreCommand extends ClientCommand {
        @Parameters(paramLabel = "PATH", description = "The original path, as 'trash ls' prints it.")
        FilePath path;

        @Option(names = "--to", paramLabel = "PATH", description = "The full new path (default: the original one).")
        Optional<FilePath> targetPath = Optional.empty();

        @Option(names = "--id", paramLabel = "ID", description = "Restore this deletion of the path.")
        long entryId;

        @Option(names = "--all", description = "Restore every deleted path at or below PATH.")
        boolean restoresAll;

        private String lastPath = "";
        private boolean hasIncompleteEntry;

        @Override
        protected void validateOptions() {
            if (restoresAll && (targetPath.isPresent() || entryId != 0)) {
                throw createUsageError("--all cannot be combined with --to or --id");
            }
        }

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            if (restoresAll) {
                visitEntries(client, path, entry -> {
                    if (entry.getCause() != DeletionCause.INCOMPLETE) {
                        restoreOnce(client, entry.getPath());
                    } else {
                        hasIncompleteEntry = true;
                    }
                });
                if (lastPath.isEmpty() && hasIncompleteEntry) {
                    throw new IOException("the trash has only incomplete uploads for " + path + "; --id restores one");
                }
            }
            // If --all found no entry, this call fails with the error for a path that is not in the trash.
            if (lastPath.isEmpty()) {
                client.restorePath(
                        path.toString(), entryId, targetPath.orElse(path).toString());
            }
        }

        /** The entries of one path are adjacent, and precede those of its descendants. */
        private void restoreOnce(LeaseFsClient client, String entryPath) throws IOException {
            if (!entryPath.equals(lastPath)) {
                lastPath = entryPath;
                runOnEachPath(List.of(FilePath.parse(entryPath)), client::restorePath);
            }
        }
    }

    @Command(name = "empty", description = "Permanently delete everything that 'trash ls PATH' lists.")
    static final class EmptyCommand extends ClientCommand {
        @Parameters(paramLabel = "PATH", description = "The original path or an ancestor; / empties the whole trash.")
        FilePath path;

        @Override
        protected void runWithClient(LeaseFsClient client) throws IOException {
            stdout.printLine("Purged entries: %d", client.emptyTrash(path.toString()));
        }
    }
}
