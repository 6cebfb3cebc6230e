package io.leasefs.cli.node;

import org.jspecify.annotations.Nullable;

/** The one shutdown hook of a node's process. Its action changes as the node starts. */
public final class ShutdownHook {
    /** Set by bin/leasefs, which knows the subcommand before this process has parsed its arguments. */
    private static final String NODE_PROPERTY = "leasefs.node";

    private static volatile @Nullable Runnable action;

    private ShutdownHook() {}

    /** Makes a signal end a node with status 0 until {@link #setAction}: a node that has not started has nothing to close. */
    public static void installIfNode() {
        if (Boolean.getBoolean(NODE_PROPERTY)) {
            setAction(() -> Runtime.getRuntime().halt(0));
        }
    }

    /** Lets the process keep the exit status of a failed start. */
    public static void clearAction() {
        action = null;
    }

    static void setAction(Runnable newAction) {
        boolean isInstalled = action != null;
        action = newAction;
        if (!isInstalled) {
            Runtime.getRuntime().addShutdownHook(new Thread(ShutdownHook::runAction, "shutdown"));
        }
    }

    private static void runAction() {
        Runnable currentAction = action;
        if (currentAction != null) {
            currentAction.run();
        }
    }
}
