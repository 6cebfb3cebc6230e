package io.leasefs.client.recording;

import com.google.protobuf.ByteString;

/**
 * A boundary at a key frame. A file that consists of {@code header} and the stream from {@code offset} on is playable.
 *
 * @param isStreamStart whether another stream begins here with its own header, and so cannot share a file with the
 *     bytes before it. {@code header} is then empty.
 */
public record EntryPoint(long offset, ByteString header, boolean isStreamStart) {}
