package io.leasefs.media;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leasefs.testkit.Clips;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Decodes files with ffmpeg and GStreamer, and returns a checksum for each frame. */
record ClipPlayers(Path directory) {
    /** Decodes the first stream, and fails at any error. */
    List<String> decodeStrictly(byte[] file) throws Exception {
        return Clips.decodeFrames("-i " + writeFile(file));
    }

    List<String> decodeAllStrictly(List<byte[]> files) throws Exception {
        var frames = new ArrayList<String>();
        for (byte[] file : files) {
            frames.addAll(decodeStrictly(file));
        }
        return frames;
    }

    /** Ignores errors, such as the missing references of leading frames. {@code streamOptions} select one stream. */
    List<String> decodeWithFfmpeg(byte[] file, String streamOptions) throws Exception {
        return Clips.parseFrames(new String(
                Clips.runFfmpeg("-v fatal -threads 1 -i " + writeFile(file) + " " + streamOptions
                        + " -vsync passthrough -f framecrc -"),
                UTF_8));
    }

    /** Decodes the first video stream. */
    List<String> decodeWithGstreamer(byte[] file) throws Exception {
        return Clips.decodeWithGstreamer(writeFile(file).toUri());
    }

    private Path writeFile(byte[] file) throws Exception {
        return Files.write(directory.resolve("clip"), file);
    }
}
