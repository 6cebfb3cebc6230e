package io.leasefs.verification.simulation;

/** A host with the program that it runs: a metadata server, a chunk server or a client. */
public abstract class SimulatedNode {
    private final SimulatedHost host;

    SimulatedNode(SimulatedHost host) {
        this.host = host;
    }

    public final SimulatedHost getHost() {
        return host;
    }

    public final boolean isAlive() {
        return host.getProcess() != null;
    }

    /** Starts the program, unless it is alive. Its start-up runs as simulated time advances. */
    public final void startProcess() {
        if (!isAlive()) {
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

    abstract void launchProgram(SimulatedProcess process);
}
