package io.leasefs.metadata.log;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.wire.Contacts;
import io.leasefs.metadata.wire.LogState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** What an {@link EditLog} drives. Every method but {@link #readImage} and {@link #getClientLoad} runs on the metadata event loop. */
public interface LogStateMachine {
    /**
     * Applies a committed entry. Indexes increase, with gaps where the log has entries of its own.
     *
     * @throws IOException if the entry has an unsupported format; the member must stop
     */
    void applyEntry(long index, ByteString entry) throws IOException;

    /** Reports that this member leads in {@code term} and has applied every entry of the earlier terms. */
    void onLeaderStart(long term);

    void onLeaderStop();

    /** Returns who reaches this server, so that a leader that is cut off can be replaced. */
    default Contacts getContacts() {
        return Contacts.getDefaultInstance();
    }

    /** Any thread may call it. */
    default ClientLoad getClientLoad() {
        return ClientLoad.NONE;
    }

    /** Returns what this member, if it leads, knows of entries that its log has lost. */
    default LogState getLogState() {
        return LogState.LOG_STATE_UNKNOWN;
    }

    /** Returns the generation that this leader reaches by accepting a confirmed loss, or 0. */
    default int getGenerationAfterLoss() {
        return 0;
    }

    /** Captures the state after the last applied entry, in time that does not depend on the chunk count. */
    FrozenImage freezeImage();

    /**
     * Reads and verifies an image on the calling thread. The state machine may discard its state meanwhile, so the caller
     * applies no further entry unless it installs the image.
     *
     * @return the action, to be run on the event loop, that replaces the state with the image
     * @throws IOException if the image is damaged or has an unsupported format
     */
    Runnable readImage(InputStream input) throws IOException;

    /** An immutable state that any thread may serialize while later entries are applied. */
    interface FrozenImage {
        /** Writes a versioned, checksummed image, which {@code ImageReader.verifyImage} checks without loading it. */
        void writeImage(OutputStream output) throws IOException;
    }

    /** Returns the generation of the applied state, which rises when a loss of entries is accepted. */
    default int getGeneration() {
        return 0;
    }
}
