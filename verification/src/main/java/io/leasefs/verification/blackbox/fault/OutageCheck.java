package io.leasefs.verification.blackbox.fault;

import java.io.IOException;

/** Checks that the load is served while a zone is unavailable. */
@FunctionalInterface
public interface OutageCheck {
    void checkService() throws IOException;
}
