package io.leasefs.protocol;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.leasefs.protocol.wire.FeedAlert;

/** Bounds the message of a recorder's alert, which the log stores and operators' terminals print. */
public final class FeedAlerts {
    private static final int MAX_MESSAGE_LENGTH = 1000;

    private FeedAlerts() {}

    /** Truncates {@code message}, and replaces its control characters and unpaired surrogates. */
    public static FeedAlert createAlert(FeedAlert.Kind kind, String message) {
        String text = CharMatcher.javaIsoControl().replaceFrom(Ascii.truncate(message, MAX_MESSAGE_LENGTH, ""), ' ');
        return FeedAlert.newBuilder()
                .setKind(kind)
                .setMessageBytes(ByteString.copyFromUtf8(text))
                .build();
    }
}
