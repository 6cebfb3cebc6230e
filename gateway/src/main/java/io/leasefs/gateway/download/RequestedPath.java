package io.leasefs.gateway.download;

import io.leasefs.client.InodeClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.read.PathTimes;
import io.leasefs.http.ModificationDate;
import io.leasefs.http.Validators;

/** The path of a download, with the client that has the request's token. */
public record RequestedPath(LeaseFsClient client, String path) {
    /** Returns the validators of the first {@code length} bytes of {@code input}, which was opened at this path. */
    Validators getValidators(LeaseFsInputStream input, long length) {
        return Validators.forFile(input.getFileId(), length, getModificationDate(input));
    }

    public ModificationDate getModificationDate(LeaseFsInputStream input) {
        PathTimes times = new InodeClient(client).getPathTimes(input);
        return ModificationDate.fromTimes(
                path,
                input.isFileOpen(),
                input.getModificationTimeMillis(),
                times.changeTimeMillis(),
                times.leaderTimeMillis());
    }
}
