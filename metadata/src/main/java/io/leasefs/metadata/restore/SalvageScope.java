package io.leasefs.metadata.restore;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.repair.CopyScheduler;
import io.leasefs.metadata.replica.ScanScheduler;
import io.leasefs.metadata.report.LeaderScope;

/** What the salvages of all files share in one term. */
record SalvageScope(
        LeaderScope leader,
        ScanScheduler scans,
        CopyScheduler copies,
        LostReplicaIndex lostReplicas,
        AbsentServers absentServers) {
    /** Returns whether the salvage of this generation has neither finished with every server, nor been told to skip the absent ones. */
    boolean needsSurvey() {
        return leader.state().getMaintenance().getSurveyedGeneration()
                < leader.term().getGeneration();
    }

    String describeFile(FileInode file) {
        return leader.state().getNamespace().describeInode(file);
    }
}
