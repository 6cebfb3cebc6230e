package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;

/** Identifies a log entry. A greater position is more up to date in the sense of Raft's election rule. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
    static final LogPosition EMPTY = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    boolean isBefore(LogPosition other) {
        return compareTo(other) < 0;
    }

    static LogPosition fromCandidate(RequestVoteRequest request) {
        return new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
    }
}
