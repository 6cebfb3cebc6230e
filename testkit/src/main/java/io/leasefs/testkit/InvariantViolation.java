package io.leasefs.testkit;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A failed check of the simulator. */
public final class InvariantViolation extends AssertionError {
    private final String invariantName;

    public InvariantViolation(String invariantName, String detail) {
        this(invariantName, detail, null);
    }

    public InvariantViolation(String invariantName, String detail, @Nullable Throwable cause) {
        super(invariantName + ": " + detail, cause);
        this.invariantName = invariantName;
    }

    /** Throws unless {@code condition} holds. */
    @FormatMethod
    public static void checkInvariant(
            boolean condition, String invariantName, @FormatString String format, @Nullable Object... arguments) {
        if (!condition) {
            throw new InvariantViolation(invariantName, String.format(Locale.ROOT, format, arguments));
        }
    }

    public String getInvariantName() {
        return invariantName;
    }
}
