package io.leasefs.recorder.split;

import io.leasefs.media.scan.ScanPosition;
import io.leasefs.recorder.wire.Checkpoint;

/** Converts between the positions of the media scanner and their stored form. */
final class Checkpoints {
    private Checkpoints() {}

    static Checkpoint convertToCheckpoint(ScanPosition position) {
        return Checkpoint.newBuilder()
                .setOffset(position.offset())
                .setHeader(position.header())
                .setStreamStartOffset(position.streamStartOffset())
                .setState(Checkpoint.State.valueOf(position.state().name()))
                .build();
    }

    static ScanPosition convertToPosition(Checkpoint checkpoint) {
        return new ScanPosition(
                checkpoint.getOffset(),
                ScanPosition.State.valueOf(checkpoint.getState().name()),
                checkpoint.getHeader(),
                checkpoint.getStreamStartOffset());
    }
}
