package io.leasefs.metadata.raft;

import java.io.IOException;
import java.io.InputStream;

/** Checks a state machine image without loading it. */
public interface ImageVerifier {
    /** Throws if the image is damaged or has an unsupported format. */
    void verifyImage(InputStream input) throws IOException;
}
