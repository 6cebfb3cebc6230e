package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.leasefs.client.ObjectClient;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ListParts;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.ObjectAttributes;
import io.leasefs.protocol.wire.ObjectCreation;
import io.leasefs.protocol.wire.ObjectEdit;
import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** What a restore leaves behind, and the operator's commands that remove it. */
class RestoreCleanupTest extends RestoreFixture {
    private static final String OBJECT_PATH = "/bucket/object";

    @Test
    void removesOnlyThePartsThatTheLostLogHasDeleted() throws IOException {
        startCluster(1, OPTIONS);
        writerClient.writeFile("/bucket/other", new byte[1]);
        long abortedUploadId = uploadPart();
        long keptUploadId = uploadPart();
        runForSeconds(2);
        ByteString backup = cluster.takeBackup();
        cluster.waitForResult(new ObjectClient(writerClient.getAsyncClient())
                .startEdit(ObjectEdit.newBuilder().setPath(OBJECT_PATH).setAbortUploadId(abortedUploadId)));
        runForSeconds(10);

        restoreBackup(backup);

        assertThat(getStatus().getStorage().getMissingChunkCount()).isZero();
        assertThat(countParts(abortedUploadId)).isZero();
        assertThat(countParts(keptUploadId)).isOne();
    }

    @Test
    void nextLeaderContinuesTheDeletionOfUnknownReplicas() throws IOException {
        startCluster(1, OPTIONS);
        ByteString backup = cluster.takeBackup();
        writerClient.writeFile(PATH, cluster.generateBytes(1000));
        restoreBackup(backup);
        assertThat(getStatus().getStorage().getUnknownReplicaCount()).isPositive();
        commandRewriter = command -> command.clearDeletes();

        deleteUnknownReplicas();
        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
        commandRewriter = _ -> {};
        runForSeconds(30);

        assertThat(getStatus().getStorage().getUnknownReplicaCount()).isZero();
        assertThat(cluster.getCommittedState().getMaintenance().getDeletesUnknownReplicas())
                .isFalse();
    }

    @Test
    void refusesToAcceptLossOfHeldFile() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        flushBytes(1000);
        flushBytes(1000);
        var pipeline = cluster.getPipeline(PATH);
        closeAndBackUp();
        pipeline.forEach(server -> flipBit(server, 1000));
        startRestore(backup);
        cluster.waitForResult(client.getAsyncClient().placeHold(PATH, "case 1"));
        runForSeconds(30);

        assertThatThrownBy(this::acceptDataLoss).hasMessageContaining("legal hold");

        cluster.waitForResult(client.getAsyncClient().liftHold(PATH));
        acceptDataLoss();
    }

    @Test
    void keepsS3KeyThatWasFirstRequestedAfterBackup() throws IOException {
        startCluster(1, OPTIONS);
        runForSeconds(2);
        ByteString backup = requestBackup();
        MetadataRequest.Builder request = MetadataRequest.newBuilder().setGetS3Credentials(Empty.getDefaultInstance());
        String expectedKey = sendRequest(request).getS3Credentials().getSecretAccessKey();

        restoreBackup(backup);

        assertThat(sendRequest(request).getS3Credentials().getSecretAccessKey())
                .isNotEmpty()
                .isEqualTo(expectedKey);
    }

    @Test
    void manifestThatWasReplacedAfterBackupIsReadable() throws IOException {
        startCluster(1, OPTIONS);
        uploadManifest();
        byte[] expectedBytes = uploadManifest();
        runForSeconds(2);
        ByteString backup = requestBackup();
        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
        uploadManifest();
        uploadManifest();
        runForSeconds(10);
        assertThat(cluster.getCommittedState()
                        .getNamespace()
                        .getTrash()
                        .getBytes()
                        .getTotalWeight())
                .as("the bytes in the trash")
                .isEqualTo(expectedBytes.length);

        restoreBackup(backup);

        assertThat(getStatus().getStorage().getMissingChunkCount()).isZero();
        assertThat(client.readFile("/index.m3u8")).isEqualTo(expectedBytes);
    }

    @CanIgnoreReturnValue
    private byte[] uploadManifest() throws IOException {
        byte[] bytes = cluster.generateBytes(100);
        AsyncWriter manifest = cluster.waitForResult(new ObjectClient(writerClient.getAsyncClient())
                .startCreation(CreateFile.newBuilder()
                        .setPath("/index.m3u8")
                        .setPublishOnClose(true)
                        .setReplaceManifest(true)
                        .build()));
        cluster.waitForResult(manifest.write(ByteBuffer.wrap(bytes)));
        cluster.waitForResult(manifest.close());
        return bytes;
    }

    private long uploadPart() throws IOException {
        var objects = new ObjectClient(writerClient.getAsyncClient());
        long uploadId = cluster.waitForResult(objects.startEdit(ObjectEdit.newBuilder()
                        .setPath(OBJECT_PATH)
                        .setStartUpload(ObjectAttributes.getDefaultInstance())))
                .getUploadId();
        AsyncWriter part = cluster.waitForResult(objects.startCreation(CreateFile.newBuilder()
                .setPath(OBJECT_PATH)
                .setCreateParents(true)
                .setPublishOnClose(true)
                .setObject(ObjectCreation.newBuilder().setUploadId(uploadId).setPartNumber(1))
                .build()));
        cluster.waitForResult(part.write(ByteBuffer.wrap(cluster.generateBytes(1000))));
        cluster.waitForResult(part.close());
        return uploadId;
    }

    private int countParts(long uploadId) throws IOException {
        return cluster.getCommittedState()
                .getNamespace()
                .getMultipartUploads()
                .listParts(
                        ListParts.newBuilder()
                                .setPath(OBJECT_PATH)
                                .setUploadId(uploadId)
                                .setMaxPartCount(10)
                                .build(),
                        null)
                .getPartsCount();
    }
}
