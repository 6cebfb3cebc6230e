package io.leasefs.metadata.raft.transport;

/** A request was answered by another metadata server than the one at which it was aimed. */
public final class WrongMemberException extends Exception {
    private static final long serialVersionUID = 1;

    WrongMemberException(String expectedAddress, String actualAddress) {
        super("the server that answers at %s is metadata server %s".formatted(expectedAddress, actualAddress));
    }
}
