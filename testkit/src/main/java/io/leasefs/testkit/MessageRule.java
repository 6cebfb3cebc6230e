package io.leasefs.testkit;

import java.util.function.Predicate;

/** A scripted fault that applies to matching messages when they arrive, until it is removed. */
public final class MessageRule {
    enum Action {
        HOLD,
        DROP,
        CORRUPT
    }

    private final SimulatedNetwork network;
    private final Action action;
    private final Predicate<Envelope> predicate;
    private int maxMatchCount = Integer.MAX_VALUE;
    private int matchCount;

    MessageRule(SimulatedNetwork network, Action action, Predicate<Envelope> predicate) {
        this.network = network;
        this.action = action;
        this.predicate = predicate;
    }

    /** Applies the rule to the first {@code count} matching messages only. */
    public MessageRule limitMatches(int count) {
        maxMatchCount = count;
        return this;
    }

    /** Returns the number of messages to which the rule was applied. */
    public int getMatchCount() {
        return matchCount;
    }

    /** Ends the rule, and releases the messages that it holds. */
    public void removeRule() {
        network.removeRule(this);
    }

    Action getAction() {
        return action;
    }

    boolean tryMatch(Envelope envelope) {
        boolean isMatch = matchCount < maxMatchCount && predicate.test(envelope);
        if (isMatch) {
            matchCount++;
        }
        return isMatch;
    }
}
