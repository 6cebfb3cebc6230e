package io.leasefs.recorder;

import io.leasefs.recorder.runtime.Notice;

/** Receives the events of a {@link FeedRecorder}. The calls come from an event loop, so they must not block. */
public interface RecorderListener {
    /** Reports the length of the current recording that the cluster has acknowledged. */
    void onFlush(long fileLength);

    void onNotice(Notice notice);
}
