package io.leasefs.metadata.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.rpc.impl.core.DefaultRaftClientService;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import io.leasefs.metadata.raft.RaftSettings;
import io.leasefs.metadata.raft.storage.ImageStore;
import io.leasefs.metadata.raft.transport.MemberMessages;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ImageDownloadTest {
    private final RaftOptions raftOptions = RaftSettings.createRaftOptions();
    private final List<String> requestedAddresses = new CopyOnWriteArrayList<>();

    @Test
    void downloadContinuesAfterTheLeaderWasSilentForAnElectionTimeout(@TempDir Path directory) throws IOException {
        var downloadRelease = new CompletableFuture<Boolean>();
        try (var group = new TestGroup(directory, 3, TestGroup.FREQUENT_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember follower = group.getOtherMembers(group.waitForLeader()).getFirst();
            List<TestMember> peers = group.getOtherMembers(follower);
            follower.stop();
            group.commitEntriesUntil("the logs are purged", () -> peers.stream().allMatch(TestMember::hasPurgedLog));
            // An image that the leader finishes during the download would rightly cause a second download.
            peers.forEach(TestMember::waitUntilNoImageIsDue);
            List<Long> downloadTerms = new CopyOnWriteArrayList<>();
            follower.dropsRequest = (peer, request) -> {
                if (request instanceof GetFileRequest getFile
                        && getFile.getFilename().equals(ImageStore.IMAGE_FILE)) {
                    downloadTerms.add(peer.stateMachine.leaderTerm);
                    downloadRelease.completeOnTimeout(true, 1, TimeUnit.MINUTES).join();
                }
                return false;
            };
            follower.start();
            TestGroup.waitUntil(
                    "the download starts",
                    () -> !downloadTerms.isEmpty()
                            && !follower.getStatus().getLeaderAddress().isEmpty());

            peers.forEach(peer -> peer.dropsRequest =
                    (receiver, request) -> receiver.equals(follower) && MemberMessages.isHeartbeat(request));
            TestGroup.waitUntil(
                    "the follower times out",
                    () -> follower.getStatus().getLeaderAddress().isEmpty());
            peers.forEach(peer -> peer.dropsRequest = (_, _) -> false);
            TestGroup.waitUntil(
                    "the follower accepts a heartbeat",
                    () -> !follower.getStatus().getLeaderAddress().isEmpty());
            downloadRelease.complete(true);

            group.assertAcknowledgedEntriesEverywhere();
            assertThat(downloadTerms).doesNotHaveDuplicates();
        }
    }

    @Test
    void joinWaitsForTheThreadOfACancelledDownload(@TempDir Path sourceDirectory, @TempDir Path targetDirectory)
            throws Exception {
        ImageStore source = createSource(sourceDirectory, "127.0.0.1");
        var verificationStart = new Semaphore(0);
        var verificationEnd = new Semaphore(0);
        var target = new ImageStore(targetDirectory, raftOptions, _ -> {
            verificationStart.release();
            verificationEnd.acquireUninterruptibly();
        });
        assertThat(target.init(null)).isTrue();

        try (SnapshotReader reader = source.open()) {
            SnapshotCopier copier =
                    Objects.requireNonNull(target.startToCopyFrom(reader.generateURIForCopy(), createOptions()));
            var join = new FutureTask<>(() -> {
                copier.join();
                return copier.isOk();
            });
            try {
                assertThat(verificationStart.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
                copier.cancel();
                Thread.ofPlatform().start(join);
                assertThatThrownBy(() -> join.get(300, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
            } finally {
                verificationEnd.release();
            }
            assertThat(join.get(30, TimeUnit.SECONDS)).isFalse();
            assertThat(targetDirectory.resolve("temp")).doesNotExist();
        }
    }

    @Test
    void discardsImageWithAnotherTermThanAnnounced(@TempDir Path sourceDirectory, @TempDir Path targetDirectory)
            throws Exception {
        SnapshotMeta position = SnapshotMeta.newBuilder()
                .setLastIncludedIndex(5)
                .setLastIncludedTerm(1)
                .build();
        ImageStore.createSnapshot(sourceDirectory, position, output -> output.write(new byte[100]));
        var table = new LocalSnapshotMetaTable(raftOptions);
        table.setMeta(position.toBuilder().setLastIncludedTerm(3).build());
        table.addFile(ImageStore.IMAGE_FILE, LocalFileMeta.getDefaultInstance());
        table.addFile("position", LocalFileMeta.getDefaultInstance());
        table.saveToFile(
                sourceDirectory.resolve("snapshot_5/__raft_snapshot_meta").toString());
        var oldSource = new LocalSnapshotStorage(sourceDirectory.toString(), null, raftOptions);
        oldSource.setServerAddr(new Endpoint("127.0.0.1", 12000));
        assertThat(oldSource.init(null)).isTrue();
        var target = new ImageStore(targetDirectory, raftOptions, _ -> {});
        assertThat(target.init(null)).isTrue();

        try (SnapshotReader reader = oldSource.open()) {
            assertThat(target.copyFrom(reader.generateURIForCopy(), createOptions()))
                    .isNull();
        }
        assertThat(targetDirectory).isEmptyDirectory();
    }

    @Test
    void downloadsFromIpv6Literal(@TempDir Path sourceDirectory, @TempDir Path targetDirectory) throws Exception {
        ImageStore source = createSource(sourceDirectory, "[::1]");
        var target = new ImageStore(targetDirectory, raftOptions, _ -> {});
        assertThat(target.init(null)).isTrue();

        try (SnapshotReader reader = source.open();
                SnapshotReader download = target.copyFrom(reader.generateURIForCopy(), createOptions())) {
            assertThat(download).isNotNull();
            assertThat(download.load()).isEqualTo(reader.load());
        }
        assertThat(requestedAddresses).containsOnly("[::1]:12000");
    }

    @Test
    void downloadEndsWithAnErrorIfItsThreadThrows(@TempDir Path sourceDirectory, @TempDir Path targetDirectory)
            throws Exception {
        var target = new ImageStore(targetDirectory, raftOptions, _ -> {
            throw new IllegalStateException("injected failure");
        });
        assertThat(target.init(null)).isTrue();

        try (SnapshotReader reader = createSource(sourceDirectory, "127.0.0.1").open()) {
            SnapshotCopier copier = target.startToCopyFrom(reader.generateURIForCopy(), createOptions());
            copier.join();
            assertThat(copier.isOk()).isFalse();
        }
    }

    private ImageStore createSource(Path directory, String host) throws IOException {
        var source = new ImageStore(directory, raftOptions, _ -> {});
        ImageStore.createSnapshot(
                directory,
                SnapshotMeta.newBuilder()
                        .setLastIncludedIndex(5)
                        .setLastIncludedTerm(1)
                        .build(),
                output -> output.write(new byte[100]));
        source.loadPosition(source.findLatestSnapshot().orElseThrow());
        source.setServerAddr(new Endpoint(host, 12000));
        assertThat(source.init(null)).isTrue();
        return source;
    }

    /** Returns options whose client calls this process's file service directly. */
    private SnapshotCopierOptions createOptions() {
        var options = new SnapshotCopierOptions();
        options.setGroupId("test");
        options.setRaftOptions(raftOptions);
        options.setNodeOptions(new NodeOptions());
        options.setRaftClientService(new DefaultRaftClientService(null) {
            @Override
            public boolean connect(Endpoint endpoint) {
                return true;
            }

            @Override
            public Future<Message> getFile(
                    Endpoint endpoint,
                    GetFileRequest request,
                    int timeoutMillis,
                    RpcResponseClosure<GetFileResponse> done) {
                requestedAddresses.add(endpoint.toString());
                Message response = FileService.getInstance().handleGetFile(request, null);
                done.setResponse((GetFileResponse) response);
                done.run(Status.OK());
                return CompletableFuture.completedFuture(response);
            }
        });
        return options;
    }
}
