package io.leasefs.metadata.log;

import com.google.common.primitives.Ints;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Packs one term's edits into log entries and routes each response to its proposer. An idle leader adds no delay.
 * A busy one appends an entry per millisecond, so an edit does not wait for the round trips of earlier entries.
 */
public final class EditBatcher {
    private static final int MAX_ENTRIES_IN_FLIGHT = 12;

    /** With this many entries in flight, the next one follows only after {@link #ENTRY_INTERVAL_NANOS}. */
    private static final int MAX_UNPACED_ENTRIES = 2;

    private static final long ENTRY_INTERVAL_NANOS = 1_000_000;
    private static final int BACKLOG_BYTES = 32 << 10;
    private static final int LONG_QUEUE_BYTES = 768 << 10;

    /** The entries in flight hold about 12,000 edits: enough for 80,000 per second beside slow syncs. All precede any later edit. */
    private static final int MAX_ENTRY_BYTES = 128 << 10;

    /** Beyond it, each session may queue one edit, up to twice this size. */
    private static final int MAX_QUEUED_BYTES = 16 << 20;

    /** Charged per edit beside its size, so that the byte limits bound the number of edits too. */
    private static final int EDIT_OVERHEAD_BYTES = 64;

    private static final MetadataResponse UPGRADE_INCOMPLETE = Responses.wrapFailure(LeaseFsException.createFailure(
            ErrorCode.UNAVAILABLE,
            "this operation needs log format version %d, which not every metadata server has confirmed; upgrade and start all of them",
            LogFormat.CURRENT_VERSION));

    /** Not retried: an edit that a recording can do without would hold its session's window of pending edits meanwhile. */
    private static final MetadataResponse FEEDS_UNSUPPORTED =
            Responses.wrapFailure(UPGRADE_INCOMPLETE.getFailure().toBuilder()
                    .setCode(ErrorCode.INVALID_ARGUMENT)
                    .build());

    private final EventLoop loop;
    private final EditLog editLog;
    private final long term;
    private final LongSupplier expiryClock;
    private final IntSupplier stateFormatVersion;
    private final ProposalQueue<Proposal> queue = new ProposalQueue<>();
    private final TreeMap<Long, List<Proposal>> entriesInFlight = new TreeMap<>();
    private final TreeMap<Long, Long> timesInFlight = new TreeMap<>();
    private int queuedBytes;
    private long nextSequenceNumber;
    private long lastAppendNanoTime;
    private boolean isAppendScheduled;
    private boolean isClosed;
    private int formatVersion = LogFormat.OLDEST_WRITTEN_VERSION;

    /** No later entry gives an earlier change time, so a date whose second a leader has stated as past is never reused. */
    private long changeClockMillis;

    public EditBatcher(
            EventLoop loop,
            EditLog editLog,
            long term,
            LongSupplier expiryClock,
            IntSupplier stateFormatVersion,
            long loggedChangeClockMillis) {
        // The previous leader may have stated that the second of its last entry is past.
        changeClockMillis = loggedChangeClockMillis == 0 ? 0 : (loggedChangeClockMillis / 1000 + 1) * 1000;
        this.stateFormatVersion = stateFormatVersion;
        this.expiryClock = expiryClock;
        this.loop = loop;
        this.editLog = editLog;
        this.term = term;
    }

    /** Calls back exactly once, never inline. After NOT_LEADER or UNAVAILABLE the edit may still commit. */
    public void proposeEdit(Edit edit, Consumer<MetadataResponse> callback) {
        // The end of a session follows its queued edits.
        long sessionId = edit.hasEndSessionId()
                ? edit.getEndSessionId()
                : edit.getClientEdit().getSessionId();
        if (isClosed
                || queuedBytes > 2 * MAX_QUEUED_BYTES
                || (queuedBytes > MAX_QUEUED_BYTES && queue.hasProposals(sessionId))) {
            MetadataResponse response = isClosed ? Responses.NOT_LEADER : Responses.OVERLOADED;
            loop.execute(() -> callback.accept(response));
            return;
        }
        if (!LogFormat.isSupported(edit, selectFormatVersion())) {
            FeedEdit feedEdit = edit.getClientEdit().getFeed();
            boolean isOptional = feedEdit.hasJoinFileId() || feedEdit.hasInterruptedFileId() || feedEdit.hasReport();
            loop.execute(() -> callback.accept(isOptional ? FEEDS_UNSUPPORTED : UPGRADE_INCOMPLETE));
            return;
        }
        var proposal = new Proposal(edit, callback);
        queue.addProposal(sessionId, proposal);
        queuedBytes += proposal.getChargedBytes();
        scheduleAppend();
    }

    /** Returns whether hundreds of edits wait for an entry. */
    public boolean hasBacklog() {
        return queuedBytes > BACKLOG_BYTES;
    }

    /** Returns whether so many edits wait that further ones add no throughput. */
    public boolean isQueueLong() {
        return queuedBytes > LONG_QUEUE_BYTES;
    }

    /** Returns whether an attempt of {@code request} is queued or in flight. It searches all waiting edits. */
    public boolean isPending(EditRequest request) {
        return Stream.concat(
                        queue.streamProposals(),
                        entriesInFlight.values().stream().flatMap(List::stream))
                .map(proposal -> proposal.edit().getClientEdit())
                .anyMatch(edit ->
                        edit.getRequestId() == request.getRequestId() && edit.getSessionId() == request.getSessionId());
    }

    /** Returns the wall clock, or the time of the oldest entry in flight. No edit that is applied later has an earlier change time. */
    public long getUnappliedTimeMillis() {
        long nowMillis = readWallClock();
        return timesInFlight.isEmpty()
                ? nowMillis
                : Math.min(nowMillis, timesInFlight.firstEntry().getValue());
    }

    /** Answers the proposers of {@code entry}, if this batcher appended it. */
    public void onEntryApplied(LogEntry entry, List<MetadataResponse> responses) {
        List<Proposal> proposals = entry.getTerm() == term ? entriesInFlight.remove(entry.getSequenceNumber()) : null;
        if (proposals != null) {
            timesInFlight.remove(entry.getSequenceNumber());
            scheduleAppend();
            for (int index = 0; index < proposals.size(); index++) {
                proposals.get(index).callback().accept(responses.get(index));
            }
        }
    }

    /** Fails every waiting edit, because the term has ended. */
    public void close() {
        isClosed = true;
        var proposals = new ArrayList<Proposal>();
        entriesInFlight.values().forEach(proposals::addAll);
        queue.streamProposals().forEach(proposals::add);
        entriesInFlight.clear();
        timesInFlight.clear();
        queue.clear();
        loop.execute(() -> proposals.forEach(proposal -> proposal.callback().accept(Responses.NOT_LEADER)));
    }

    /** Defers the append, so that the requests that are already queued on the loop share the entry. */
    private void scheduleAppend() {
        if (!isAppendScheduled && canAppend()) {
            isAppendScheduled = true;
            long delayNanos = entriesInFlight.size() < MAX_UNPACED_ENTRIES || hasBacklog()
                    ? 0
                    : lastAppendNanoTime + ENTRY_INTERVAL_NANOS - loop.getNanoTime();
            if (delayNanos > 0) {
                loop.schedule(delayNanos, this::runScheduledAppend);
            } else {
                loop.execute(this::runScheduledAppend);
            }
        }
    }

    private void runScheduledAppend() {
        isAppendScheduled = false;
        if (canAppend()) {
            lastAppendNanoTime = loop.getNanoTime();
            appendEntry();
            scheduleAppend();
        }
    }

    /** Never decreases, so that a queued edit is logged in a version that has its fields. */
    private int selectFormatVersion() {
        if (formatVersion < LogFormat.CURRENT_VERSION) {
            formatVersion = Ints.max(formatVersion, stateFormatVersion.getAsInt(), editLog.getCommonFormatVersion());
        }
        return formatVersion;
    }

    private long readWallClock() {
        long nowMillis = loop.getWallClockMillis();
        changeClockMillis = Math.max(changeClockMillis, nowMillis);
        return nowMillis;
    }

    private boolean canAppend() {
        return !queue.isEmpty() && entriesInFlight.size() < MAX_ENTRIES_IN_FLIGHT;
    }

    private void appendEntry() {
        long sequenceNumber = nextSequenceNumber++;
        LogEntry.Builder entry = LogEntry.newBuilder()
                .setFormatVersion(selectFormatVersion())
                .setTerm(term)
                .setSequenceNumber(sequenceNumber)
                .setExpiryClockMillis(expiryClock.getAsLong())
                .setTimeMillis(readWallClock());
        if (changeClockMillis > entry.getTimeMillis() && entry.getFormatVersion() >= LogFormat.VERSION_8) {
            entry.setChangeClockMillis(changeClockMillis);
        }
        var proposals = new ArrayList<Proposal>();
        int entryBytes = 0;
        while (entryBytes < MAX_ENTRY_BYTES && !queue.isEmpty()) {
            Proposal proposal = queue.removeProposal();
            proposals.add(proposal);
            entry.addEdits(proposal.edit());
            entryBytes += proposal.getChargedBytes();
        }
        queuedBytes -= entryBytes;
        entriesInFlight.put(sequenceNumber, proposals);
        timesInFlight.put(sequenceNumber, entry.getTimeMillis());
        editLog.appendEntry(term, entry.build().toByteString(), failure -> failEntry(sequenceNumber, failure));
    }

    private void failEntry(long sequenceNumber, Failure failure) {
        List<Proposal> proposals = entriesInFlight.remove(sequenceNumber);
        if (proposals == null) {
            return;
        }
        timesInFlight.remove(sequenceNumber);
        scheduleAppend();
        // NO_SPACE is final for this attempt only. An earlier attempt of the same edit may have committed, so the
        // proposer must not take it as the edit's outcome.
        ErrorCode code = failure.getCode() == ErrorCode.NOT_LEADER ? ErrorCode.NOT_LEADER : ErrorCode.UNAVAILABLE;
        MetadataResponse response =
                Responses.wrapFailure(failure.toBuilder().setCode(code).build());
        proposals.forEach(proposal -> proposal.callback().accept(response));
    }

    private record Proposal(Edit edit, Consumer<MetadataResponse> callback) {
        int getChargedBytes() {
            return edit.getSerializedSize() + EDIT_OVERHEAD_BYTES;
        }
    }
}
