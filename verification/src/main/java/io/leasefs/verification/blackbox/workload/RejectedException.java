package io.leasefs.verification.blackbox.workload;

import com.google.common.base.Joiner;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.IOException;

/** A definite error of an interface that does not tell apart the codes in the message. */
final class RejectedException extends IOException {
    RejectedException(ErrorCode... possibleCodes) {
        super(Joiner.on('|').join(possibleCodes));
    }
}
