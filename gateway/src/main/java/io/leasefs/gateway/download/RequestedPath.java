package io.leasefs.gateway.download;

import io.leasefs.client.InodeClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.read.PathTimes;
import io.leasefs.http.FileVersion;
import io.leasefs.http.ModificationDate;
import io.leasefs.http.Validators;
import java.io.IOException;
import java.time.InstantSource;

/** The path of a download, with the client that has the request's token. */
public record RequestedPath(LeaseFsClient client, String path, InstantSource wallClock) {
    /** Returns the validators of the first {@code length} bytes of {@code input}, which was opened at this path. */
    Validators getValidators(LeaseFsInputStream input, long length) {
        return Validators.forFile(getVersion(input, length), getModificationDate(input));
    }

    public FileVersion getVersion(LeaseFsInputStream input, long length) {
        return new FileVersion(input.getFileId(), new InodeClient(client).getWriterEpoch(input), length);
    }

    /** Returns whether the first {@code length} bytes of {@code input} are those that its file had at the epoch of {@code version}. */
    public boolean hasPrefix(LeaseFsInputStream input, FileVersion version, long length) throws IOException {
        var inodeClient = new InodeClient(client);
        return version.fileId() == input.getFileId()
                && length <= input.getKnownLength()
                && (version.writerEpoch() == inodeClient.getWriterEpoch(input)
                        || inodeClient.isPrefixUnchanged(version.fileId(), version.writerEpoch(), length));
    }

    public ModificationDate getModificationDate(LeaseFsInputStream input) {
        PathTimes times = new InodeClient(client).getPathTimes(input);
        return ModificationDate.fromTimes(
                path,
                input.isFileOpen(),
                input.getModificationTimeMillis(),
                times.changeTimeMillis(),
                times.leaderTimeMillis(),
                wallClock.instant());
    }
}
