package io.leasefs.verification.blackbox.workload;

import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import java.io.IOException;

/** Sends a request through one of the product's interfaces. */
@FunctionalInterface
interface RequestSender {
    Response sendRequest(Request request) throws IOException;
}
