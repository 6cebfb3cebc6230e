package io.leasefs.benchmarks.ingest;

import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.video.NumberedVideo;
import java.util.List;
import java.util.Locale;

/**
 * The result of an {@link IngestTrial}. The costs are per camera, before the event, and include all of its receivers. The frame counts
 * are those of the worst decoded camera.
 */
public record IngestReport(
        int cameraCount,
        int receiverCount,
        String event,
        int movedCameraCount,
        int decodedCameraCount,
        int decodedFrames,
        int lostFrames,
        int duplicatedFrames,
        long maxFlushWaitMillis,
        double serverMegabytes,
        double childMegabytes,
        double serverCpuPercent,
        double childCpuPercent,
        List<String> errors)
        implements Report {
    public double computeLostSeconds() {
        return (double) lostFrames / NumberedVideo.FRAME_RATE;
    }

    @Override
    public String formatText() {
        return String.format(
                Locale.ROOT,
                """
                %d cameras with %d receivers each; event: %s, at the writer of %d cameras
                worst of %d decoded cameras: %d frames lost (%.1f s), %d stored twice; %d frames decoded in all
                worst flush wait before the event: %d ms
                private memory per camera: %.1f MB (server %.1f, ffmpeg %.1f)
                CPU per camera: %.2f%% of a core (server %.2f, ffmpeg %.2f)""",
                cameraCount,
                receiverCount,
                event,
                movedCameraCount,
                decodedCameraCount,
                lostFrames,
                computeLostSeconds(),
                duplicatedFrames,
                decodedFrames,
                maxFlushWaitMillis,
                serverMegabytes + childMegabytes,
                serverMegabytes,
                childMegabytes,
                serverCpuPercent + childCpuPercent,
                serverCpuPercent,
                childCpuPercent);
    }
}
