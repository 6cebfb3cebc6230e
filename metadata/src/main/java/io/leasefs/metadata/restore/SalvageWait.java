package io.leasefs.metadata.restore;

import static io.leasefs.metadata.alert.Alerts.joinNames;

import io.leasefs.metadata.recovery.StuckFiles;
import io.leasefs.protocol.wire.Failure;
import java.util.List;

/** Why the salvage of a file id is not finished. */
record SalvageWait(Kind kind, String cause, String remedy) {
    /** In ascending order of the need for an operator. */
    enum Kind {
        RUNNING,
        REFUSED_EDIT,
        NO_SPACE,
        ABSENT_SERVERS,
        DATA_MISSING
    }

    private static final String PROGRESS_REMEDY = "`leasefs admin salvage` waits until it has finished.";

    static final SalvageWait REPORTS =
            new SalvageWait(Kind.RUNNING, "It waits for the reports of the chunk servers.", PROGRESS_REMEDY);
    static final SalvageWait COPIES = new SalvageWait(Kind.RUNNING, "It is copying their bytes.", PROGRESS_REMEDY);
    static final SalvageWait SPACE = new SalvageWait(
            Kind.NO_SPACE,
            "Its copies need three live chunk servers with free space.",
            "Restore or add chunk servers, or free space with `leasefs rm --permanent` or `leasefs trash empty`. Resume a paused repair.");

    static SalvageWait forScans(List<String> serverNames) {
        return new SalvageWait(
                Kind.RUNNING,
                "These chunk servers are scanning replicas: " + joinNames(serverNames) + ".",
                PROGRESS_REMEDY + " A chunk server of release 0.3.0 makes no scan, so upgrade it.");
    }

    static SalvageWait forServers(List<String> serverNames) {
        return new SalvageWait(
                Kind.ABSENT_SERVERS,
                "It waits for these chunk servers or their offline disks: " + joinNames(serverNames) + ".",
                "Restore them. If a server is destroyed, run `leasefs admin remove-server NAME`; if a disk is, replace it. `leasefs admin salvage --skip-absent-servers` proceeds without them.");
    }

    static SalvageWait forView(List<String> skippedNames) {
        return new SalvageWait(
                Kind.ABSENT_SERVERS,
                "A new leader copies nothing until each chunk server has reported or is declared dead. Skipped are: "
                        + joinNames(skippedNames) + ".",
                "Restore them, or run `leasefs admin declare-dead`.");
    }

    static SalvageWait forLoss(String loss, String path) {
        return new SalvageWait(
                Kind.DATA_MISSING,
                loss,
                "Restore a disk that holds the missing bytes. Otherwise " + StuckFiles.describeRemedy(path));
    }

    static SalvageWait forRefusal(Failure failure) {
        return new SalvageWait(
                Kind.REFUSED_EDIT,
                "The log refuses its next edit: " + failure.getMessage() + ".",
                "Finish the upgrade of the metadata servers, and move away any file at /salvaged. The edit is repeated every second.");
    }
}
