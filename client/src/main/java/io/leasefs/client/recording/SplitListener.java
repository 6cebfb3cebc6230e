package io.leasefs.client.recording;

import com.google.protobuf.ByteString;

/** Receives what is needed to split a stream into playable files, before the scanner's boundary passes the offset. */
public interface SplitListener {
    void addEntryPoint(EntryPoint entryPoint);

    /**
     * The scanned bytes at {@code offset} refer to absolute stream offsets. The {@code replacement} has the same size
     * and meaning at any offset of any file.
     */
    void replaceBytes(long offset, ByteString replacement);
}
