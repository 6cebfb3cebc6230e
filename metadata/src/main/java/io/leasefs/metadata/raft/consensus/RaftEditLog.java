package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.ServerServiceDefinition;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.metadata.log.EditLog;
import io.leasefs.metadata.log.LogStateMachine;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.raft.ImageVerifier;
import io.leasefs.metadata.raft.LogLimits;
import io.leasefs.metadata.raft.MemberContext;
import io.leasefs.metadata.raft.StorageDevice;
import io.leasefs.metadata.raft.backup.BackupService;
import io.leasefs.metadata.raft.storage.MetadataDirectory;
import io.leasefs.protocol.Memberships;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.MetadataServerStatus;
import io.leasefs.protocol.wire.ReadBackup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The edit log, replicated by SOFAJRaft. Until {@link #start} returns it acts as a follower that knows no leader. */
public final class RaftEditLog implements EditLog, AutoCloseable {
    static {
        // JRaft reads these once, and sizes a dozen thread pools by the processor count.
        Properties properties = System.getProperties();
        properties.putIfAbsent("jraft.available_processors", "2");
        properties.putIfAbsent("jraft.append.entries.threads.send", "4");
        // The step by which the buffer of an image transfer grows.
        properties.putIfAbsent("jraft.byte_buf.size", "262144");
    }

    private final MemberContext context;
    private final MemberService service;
    private final BackupService backups;
    private volatile @Nullable RaftMember member;

    /**
     * Creates a log that stores its state in {@code directory}.
     *
     * @param channelFactory opens a channel, which reconnects without backoff, to the member at an address
     * @param onFatalError must stop the process; any thread may call it
     */
    public RaftEditLog(
            MetadataNodeConfig config,
            MetadataDirectory directory,
            EventLoop loop,
            Function<String, ManagedChannel> channelFactory,
            ImageVerifier imageVerifier,
            Consumer<Throwable> onFatalError) {
        this(new MemberContext(
                config.address(),
                config.memberAddresses(),
                directory.getPath(),
                LogLimits.fromImageThreshold(config.imageThresholdBytes()),
                loop,
                channelFactory,
                StorageDevice.LOCAL,
                imageVerifier,
                onFatalError));
    }

    RaftEditLog(MemberContext context) {
        this.context = context;
        service = new MemberService(context);
        backups = new BackupService(context.loop());
    }

    /** Returns the service that this member's gRPC server must offer to the other members. */
    public ServerServiceDefinition createService() {
        return service.createDefinition();
    }

    /** Loads the stored state and joins the group. It blocks, and must not run on the event loop. */
    public void start(LogStateMachine stateMachine) throws IOException {
        var startedMember = new RaftMember(context, stateMachine);
        member = startedMember;
        service.setMember(startedMember);
        startedMember.activateMember();
    }

    @Override
    public void appendEntry(long term, ByteString entry, Consumer<Failure> onFailure) {
        Preconditions.checkArgument(!entry.isEmpty(), "entry must not be empty");
        Closure done = status -> {
            if (!status.isOk()) {
                ErrorCode code =
                        status.getRaftError() == RaftError.EBUSY ? ErrorCode.UNAVAILABLE : ErrorCode.NOT_LEADER;
                Failure failure = LeaseFsException.createFailure(
                        code,
                        "metadata server %s cannot commit in term %d: %s",
                        context.address(),
                        term,
                        status.getErrorMsg());
                context.loop().execute(() -> onFailure.accept(failure));
            }
        };
        RaftMember current = member;
        if (current == null) {
            done.run(createStoppedStatus());
            return;
        }
        if (current.getAdministrator().isTransferring()) {
            done.run(new Status(RaftError.EBUSY, "it is transferring its leadership"));
            return;
        }
        Failure refusal = current.getAdmissionControl().admitEntry();
        if (refusal != null) {
            context.loop().execute(() -> onFailure.accept(refusal));
            return;
        }
        current.getNode().apply(new Task(ByteBuffer.wrap(entry.toByteArray()), done, term));
    }

    @Override
    public void awaitReadBarrier(Consumer<Boolean> callback) {
        RaftMember current = member;
        var round = new ReadIndexRound(
                context.loop(), current == null ? 0 : current.getCongestionTimeoutMillis(), callback);
        if (current == null) {
            round.run(createStoppedStatus());
        } else {
            current.getNode().readIndex(new byte[0], round);
        }
    }

    @VisibleForTesting
    @Nullable
    RaftMember getMember() {
        return member;
    }

    private static Status createStoppedStatus() {
        return new Status(RaftError.EHOSTDOWN, "the member is not running");
    }

    @Override
    public boolean isOutOfSpace() {
        RaftMember current = member;
        return current != null && current.getAdmissionControl().isOutOfSpace();
    }

    @Override
    public int getCommonFormatVersion() {
        RaftMember current = member;
        return current == null ? 0 : current.getCommonFormatVersion();
    }

    @Override
    public String getLeaderAddress() {
        RaftMember current = member;
        return current == null ? "" : current.getLeaderAddress();
    }

    @Override
    public MetadataServerStatus getStatus() {
        var status = MetadataServerStatus.newBuilder()
                .setAddress(context.address())
                .addAllMemberAddresses(Memberships.listAddresses(getMembership()));
        RaftMember current = member;
        if (current != null) {
            current.describeMember(status);
        }
        return status.build();
    }

    @Override
    public void overrideVoteGate() {
        RaftMember current = member;
        if (current != null) {
            LoggerFactory.getLogger(RaftEditLog.class).warn("An operator has overridden the vote gate");
            // The node's lock is held across syncs, so the event loop must not wait for it.
            context.createThreadFactory("raft-override")
                    .newThread(current::overrideVoteGate)
                    .start();
        }
    }

    @Override
    public void fenceLostEntries(Runnable callback) {
        RaftMember current = member;
        Thread.startVirtualThread(() -> {
            if (current != null) {
                current.fenceLostEntries();
            }
            context.loop().execute(callback);
        });
    }

    @Override
    public Membership getMembership() {
        RaftMember current = member;
        return current == null ? Membership.getDefaultInstance() : current.getMembership();
    }

    @Override
    public void transferLeadership(String address, Consumer<MetadataResponse> callback) {
        startGroupTask(administrator -> administrator.transferLeadership(address), callback);
    }

    @Override
    public void setMembers(List<String> addresses, Consumer<MetadataResponse> callback) {
        startGroupTask(
                administrator -> administrator.setMembers(MetadataNodeConfig.validateMembers(addresses)), callback);
    }

    @Override
    public void startBackup(ReadBackup request, FrozenImage image, Consumer<MetadataResponse> callback) {
        context.loop().execute(() -> backups.startBackup(request, image, callback));
    }

    @Override
    public void readBackupPart(ReadBackup request, Consumer<MetadataResponse> callback) {
        context.loop().execute(() -> backups.readPart(request, callback));
    }

    private interface GroupTask {
        void runTask(GroupAdministrator administrator) throws LeaseFsException;
    }

    private void startGroupTask(GroupTask task, Consumer<MetadataResponse> callback) {
        Thread.startVirtualThread(() -> {
            MetadataResponse response = runGroupTask(task);
            context.loop().execute(() -> callback.accept(response));
        });
    }

    private MetadataResponse runGroupTask(GroupTask task) {
        RaftMember current = member;
        if (current == null) {
            return Responses.NOT_LEADER;
        }
        try {
            task.runTask(current.getAdministrator());
            return Responses.SUCCESS;
        } catch (LeaseFsException error) {
            return Responses.wrapFailure(error.getFailure());
        } catch (IllegalArgumentException error) {
            return Responses.wrapFailure(
                    LeaseFsException.createFailure(ErrorCode.INVALID_ARGUMENT, "%s", error.getMessage()));
        }
    }

    /** Leaves the group. The event loop must still run, and this method must not run on it. */
    @Override
    public void close() {
        RaftMember current = member;
        service.close();
        // JRaft throws at a caller once it is shutting down, so the loop has to stop calling it first.
        CompletableFuture.runAsync(() -> member = null, context.loop()).join();
        if (current != null) {
            current.close();
        }
    }
}
