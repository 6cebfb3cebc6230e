package io.leasefs.verification.formats;

import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.wire.RetentionStatus;
import io.leasefs.protocol.wire.TokenRecord;
import io.leasefs.protocol.wire.TrashEntryStatus;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;

/** The directory of a local cluster that is kept as a ZIP archive, with a description of what it holds. */
record StoredCluster(TestCluster cluster) implements AutoCloseable {
    /** The files of this directory had writers when every process was killed. */
    static final String OPEN_FILE_DIRECTORY = "/open/";

    static StoredCluster connectCluster(LocalCluster nodes) throws IOException {
        return new StoredCluster(TestCluster.connectTo(nodes));
    }

    static StoredCluster extractArchive(Path archiveFile, Path directory) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(archiveFile)) {
            PathUtils.copyDirectory(archive.getPath("/"), directory);
        }
        return connectCluster(LocalCluster.open(directory));
    }

    /** A file's bytes depend only on its name, so they can be verified after a rename or a restore. */
    static SeededContent getContent(String path) {
        return new SeededContent(path.substring(path.lastIndexOf('/')).hashCode());
    }

    void writeArchive(Path archiveFile) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(archiveFile, Map.of("create", true))) {
            PathUtils.copyDirectory(cluster.nodes().getDirectory(), archive.getPath("/"));
        }
    }

    Path getDescriptionFile() {
        return cluster.nodes().getDirectory().resolve("description.txt");
    }

    Path getBackupFile() {
        return cluster.nodes().getDirectory().resolve("metadata.backup");
    }

    Path getReaderTokenFile() {
        return cluster.nodes().getDirectory().resolve("reader.token");
    }

    /** Verifies every byte of every file, and returns one line per file, directory, trash entry and token. */
    List<String> verifyAndDescribeState() throws IOException {
        var lines = new ArrayList<String>();
        describeDirectory("/", lines);
        for (TrashEntryStatus entry : cluster.client().listTrashPage("/", null).getEntriesList()) {
            lines.add("trash %s id=%d cause=%s deleted=%d files=%d bytes=%d"
                    .formatted(
                            entry.getPath(),
                            entry.getEntryId(),
                            entry.getCause(),
                            entry.getDeletionTimeMillis(),
                            entry.getFileCount(),
                            entry.getByteCount()));
        }
        for (TokenRecord token : cluster.client().listTokens()) {
            lines.add("token %s prefixes=%s".formatted(token.getName(), token.getPathPrefixesList()));
        }
        return lines;
    }

    private void describeDirectory(String directory, List<String> lines) throws IOException {
        LeaseFsClient client = cluster.client();
        for (FileStatus status : client.listDirectory(directory)) {
            String path = status.path();
            if (status.isDirectory()) {
                RetentionStatus retention = client.getRetention(path);
                lines.add("directory %s retention=%s:%d"
                        .formatted(
                                path,
                                retention.getDirectoryPath(),
                                retention.getPolicy().getPeriodMillis()));
                describeDirectory(path, lines);
            } else {
                // Recovery sets the modification time of an open file.
                lines.add("file %s id=%d length=%d modified=%d"
                        .formatted(
                                path,
                                status.inodeId(),
                                cluster.verifyFile(path, getContent(path)),
                                path.startsWith(OPEN_FILE_DIRECTORY) ? 0 : status.modificationTimeMillis()));
            }
        }
    }

    @Override
    public void close() throws IOException {
        try {
            cluster.close();
        } finally {
            LocalCluster.killNodes(cluster.nodes().getNodes());
        }
    }
}
