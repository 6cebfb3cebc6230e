package io.leasefs.benchmarks.video;

import io.leasefs.benchmarks.video.NumberedVideo.DecodedFile;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.recorder.split.FileNames;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Compares the frames in the files of a recording with the frames of its {@link NumberedVideo}. */
public record FrameCount(
        int expectedFrames, int lostFrames, int duplicatedFrames, int fileCount, int unplayableFileCount) {
    public static final FrameCount ZERO = new FrameCount(0, 0, 0, 0, 0);

    /** Decodes each recording in {@code directory} by itself. */
    public static FrameCount countFrames(LeaseFsClient client, String directory, int expectedFrames)
            throws IOException {
        var files = new ArrayList<DecodedFile>();
        for (FileStatus file : client.listDirectory(directory)) {
            if (file.path().endsWith(FileNames.UNPARSED_SUFFIX)) {
                continue;
            }
            try (InputStream content = client.openFile(file.path())) {
                files.add(NumberedVideo.decodeFile(content));
            }
        }
        return countFrames(files, expectedFrames);
    }

    public static FrameCount countFrames(List<DecodedFile> files, int expectedFrames) {
        var seenNumbers = new BitSet();
        int readableCount = 0;
        for (DecodedFile file : files) {
            for (int number : file.frameNumbers()) {
                if (number != NumberedVideo.UNREADABLE && number < expectedFrames) {
                    seenNumbers.set(number);
                    readableCount++;
                }
            }
        }
        return new FrameCount(
                expectedFrames,
                expectedFrames - seenNumbers.cardinality(),
                readableCount - seenNumbers.cardinality(),
                files.size(),
                (int) files.stream().filter(file -> !file.isPlayable()).count());
    }

    public FrameCount addCount(FrameCount other) {
        return new FrameCount(
                expectedFrames + other.expectedFrames,
                lostFrames + other.lostFrames,
                duplicatedFrames + other.duplicatedFrames,
                fileCount + other.fileCount,
                unplayableFileCount + other.unplayableFileCount);
    }
}
