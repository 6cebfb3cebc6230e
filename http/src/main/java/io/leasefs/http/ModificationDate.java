package io.leasefs.http;

import static java.time.temporal.ChronoUnit.SECONDS;

import io.leasefs.protocol.Manifests;
import java.time.Duration;
import java.time.Instant;

/**
 * When the content of a path last changed. A response carries that date only once it is final: its second has ended on the
 * leader's clock and on the gateway's, so every later content of the path gets a later date.
 *
 * @param time the later of the file's modification time and the time at which the path got the file
 * @param leaderTime the leader's clock when it stated {@code time}, or the time of its oldest uncommitted edit
 * @param gatewayTime the gateway's clock after that
 */
public record ModificationDate(String path, Instant time, boolean isOpen, Instant leaderTime, Instant gatewayTime) {
    /** Allows for an older leader, which does not account for uncommitted edits, and for the next leader's clock. */
    private static final Duration COMMIT_ALLOWANCE = Duration.ofSeconds(1);

    /** A manifest has a version in almost every second, so it allows for a larger difference of the leaders' clocks. */
    private static final Duration MANIFEST_ALLOWANCE = Duration.ofSeconds(59);

    /** {@code changeTimeMillis} and {@code leaderTimeMillis} are 0 if the leader does not state them. */
    public static ModificationDate fromTimes(
            String path,
            boolean isOpen,
            long modificationTimeMillis,
            long changeTimeMillis,
            long leaderTimeMillis,
            Instant now) {
        return new ModificationDate(
                path,
                Instant.ofEpochMilli(Math.max(modificationTimeMillis, changeTimeMillis)),
                isOpen,
                leaderTimeMillis == 0 ? now : Instant.ofEpochMilli(leaderTimeMillis),
                now);
    }

    /** Returns the date for a response that must have one. Until it is final, that is an earlier one, which validates nothing. */
    public Instant getRequiredDate() {
        return hasSecondEnded()
                ? time.truncatedTo(SECONDS)
                : selectEarlier(time, selectEarlier(leaderTime, gatewayTime))
                        .truncatedTo(SECONDS)
                        .minusSeconds(1);
    }

    boolean isFinal() {
        return !isOpen && hasSecondEnded();
    }

    /** Returns whether {@code date} is the one that responses carry for this content, and for no other. */
    public boolean isIdentifiedBy(Instant date) {
        return isFinal() && date.equals(time.truncatedTo(SECONDS));
    }

    /** An open file counts as modified now. A leader whose clock is behind has dated the change too early by that much. */
    public boolean isUnmodifiedSince(Instant date) {
        if (isOpen) {
            return date.isAfter(gatewayTime) && date.isAfter(time);
        }
        Duration leaderLag = Duration.between(selectEarlier(leaderTime, gatewayTime), gatewayTime);
        return isIdentifiedBy(date) || date.isAfter(time.plus(leaderLag));
    }

    private boolean hasSecondEnded() {
        Duration allowance = Manifests.isManifest(path) ? MANIFEST_ALLOWANCE : COMMIT_ALLOWANCE;
        return !selectEarlier(leaderTime, gatewayTime)
                .isBefore(time.truncatedTo(SECONDS).plusSeconds(1).plus(allowance));
    }

    private static Instant selectEarlier(Instant first, Instant second) {
        return first.isBefore(second) ? first : second;
    }
}
