package io.leasefs.testkit;

/** A host with the program that it runs: a metadata server, a chunk server or a client. */
public abstract class SimulatedNode {
    private final SimulatedHost host;
    private boolean isDestroyed;

    public SimulatedNode(SimulatedHost host) {
        this.host = host;
    }

    public final SimulatedHost getHost() {
        return host;
    }

    public final boolean isAlive() {
        return host.getProcess() != null;
    }

    /** Starts the program, unless it is alive or destroyed. Its start-up runs as simulated time advances. */
    public final void startProcess() {
        if (!isAlive() && !isDestroyed) {
            launchProgram(host.startProcess());
        }
    }

    public final void crashProcess() {
        host.crashProcess();
    }

    public final void restartProcess() {
        crashProcess();
        startProcess();
    }

    /** Ends the process without closing its connections, and loses unsynced writes. */
    public void cutPower() {
        host.cutPower();
    }

    /** Cuts the power permanently. */
    public final void destroyHost() {
        cutPower();
        isDestroyed = true;
    }

    public final boolean isDestroyed() {
        return isDestroyed;
    }

    public final void pauseProcess() {
        host.pauseProcess();
    }

    public final void resumeProcess() {
        host.resumeProcess();
    }

    @Override
    public final String toString() {
        return host.getName();
    }

    protected abstract void launchProgram(SimulatedProcess process);
}
