package io.leasefs.client;

import io.leasefs.protocol.wire.RetentionPolicy;
import java.time.Duration;

/** The arguments of {@link LeaseFsClient#setRetention}. */
public final class RetentionPolicies {
    /** Removes a directory's policy, so that the policy of its nearest ancestor applies. */
    public static final RetentionPolicy INHERITED = RetentionPolicy.getDefaultInstance();

    /** Exempts a directory from the policies of its ancestors. */
    public static final RetentionPolicy FOREVER =
            RetentionPolicy.newBuilder().setKeepsForever(true).build();

    private RetentionPolicies() {}

    /** Returns the policy that moves a file to the trash {@code period} after its close. */
    public static RetentionPolicy ofPeriod(Duration period) {
        return RetentionPolicy.newBuilder().setPeriodMillis(period.toMillis()).build();
    }
}
