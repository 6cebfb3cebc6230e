package io.leasefs.testkit.servers;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.MetadataServer;
import io.leasefs.metadata.audit.AuditLog;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.log.LogStateMachine;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.SimulatedProcess;
import org.jspecify.annotations.Nullable;

/** A production {@link MetadataServer} on a simulated log. */
public final class SimulatedMetadataServer extends SimulatedNode {
    private static final long MAX_WORKER_DELAY_NANOS = 20_000_000;

    private final SimulatedLogMember logMember;
    private MetadataSettings settings;
    private AuditLog auditLog = AuditLog.NONE;
    private @Nullable MetadataServer server;

    SimulatedMetadataServer(SimulatedLogMember logMember, MetadataSettings settings) {
        super(logMember.getHost());
        this.logMember = logMember;
        this.settings = settings;
    }

    /** Sets the settings of the next start. */
    public void setSettings(MetadataSettings newSettings) {
        settings = newSettings;
    }

    /** Sets the audit log of the next start. */
    public void setAuditLog(AuditLog newAuditLog) {
        auditLog = newAuditLog;
    }

    /** Returns the handle for faults of this server's log. */
    public SimulatedLogMember getLogMember() {
        return logMember;
    }

    /** Returns the state that the live process has applied. */
    public MetadataState getState() {
        checkState(isAlive(), "%s is down", this);
        return requireNonNull(server).getState();
    }

    /** Returns what the live process shows to its log. */
    public LogStateMachine getStateMachine() {
        return requireNonNull(server);
    }

    @Override
    protected void launchProgram(SimulatedProcess process) {
        EventLoop loop = process.createLoop();
        server = logMember.attachStateMachine(
                process,
                loop,
                editLog -> new MetadataServer(
                        loop,
                        process.createWorkerPool(MAX_WORKER_DELAY_NANOS),
                        process,
                        editLog,
                        settings,
                        SimulatedCredentials.SECRETS,
                        auditLog));
        loop.execute(server::start);
    }
}
