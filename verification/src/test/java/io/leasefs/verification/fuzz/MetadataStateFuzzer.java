package io.leasefs.verification.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.image.ImageReader;
import io.leasefs.metadata.image.ImageWriter;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.ImageBlock;
import io.leasefs.metadata.wire.LogEntry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** Mutates the edits of a recorded log, and the blocks of the image that it produces. */
final class MetadataStateFuzzer {
    private static final int PREAMBLE_BYTES = 12;
    private static final int MAX_MUTATION_COUNT = 12;
    private static final Supplier<List<Edit>> RECORDED_EDITS = Suppliers.memoize(MetadataStateFuzzer::recordEdits);

    private MetadataStateFuzzer() {}

    /** Every edit of a known type applies without an exception, and leaves a state whose image loads. */
    static void runEdits(FuzzInput input) throws IOException {
        List<Edit> edits = new ArrayList<>(RECORDED_EDITS.get());
        for (int count = 0; count < MAX_MUTATION_COUNT && input.hasRemaining(); count++) {
            int index = input.readIndex(edits.size());
            Edit mutant = MessageMutator.mutateMessage(edits.get(index), input);
            if (mutant.getOperationCase() != Edit.OperationCase.OPERATION_NOT_SET) {
                edits.set(input.readChance(4) ? input.readIndex(edits.size()) : index, mutant);
            }
        }
        assertImageRoundTrip(applyEdits(edits));
    }

    /** An image with valid checksums is refused with an IOException, or yields a state whose image loads. */
    static void runImage(FuzzInput input) throws IOException {
        ByteBuffer original = ByteBuffer.wrap(writeImage(applyEdits(RECORDED_EDITS.get())));
        List<ImageBlock> blocks = new ArrayList<>();
        for (original.position(PREAMBLE_BYTES); original.hasRemaining(); ) {
            var block = new byte[original.getInt()];
            blocks.add(ImageBlock.parseFrom(readBlock(original, block)));
        }
        boolean mutatesFraming = input.readChance(8);
        for (int count = input.readIndex(3); count >= 0; count--) {
            int index = input.readIndex(blocks.size());
            blocks.set(index, MessageMutator.mutateMessage(blocks.get(index), input));
        }
        byte[] image = encodeImage(blocks);
        if (mutatesFraming) {
            input.mutateBytes(image, 0, image.length);
        }
        MetadataState state;
        try {
            state = ImageReader.readImage(new ByteArrayInputStream(image));
        } catch (IOException _) {
            return;
        }
        ImageReader.verifyImage(new ByteArrayInputStream(image));
        state.getNamespace()
                .iterateFiles()
                .forEachRemaining(file -> state.getNamespace().findLiveFile(file.id()));
        assertImageRoundTrip(state);
    }

    static void assertImageRoundTrip(MetadataState state) throws IOException {
        byte[] image = writeImage(state);
        assertThat(writeImage(ImageReader.readImage(new ByteArrayInputStream(image))))
                .isEqualTo(image);
    }

    private static byte[] readBlock(ByteBuffer image, byte[] block) {
        image.position(image.position() + Integer.BYTES).get(block);
        return block;
    }

    static byte[] encodeImage(List<ImageBlock> blocks) throws IOException {
        var image = new ByteArrayOutputStream();
        var output = new DataOutputStream(image);
        output.write(writeImage(MetadataState.createEmpty()), 0, PREAMBLE_BYTES);
        for (int index = 0; index < blocks.size(); index++) {
            byte[] block = blocks.get(index).toByteArray();
            var checksum = new CRC32C();
            checksum.update(Longs.toByteArray(index));
            checksum.update(block);
            output.writeInt(block.length);
            output.writeInt((int) checksum.getValue());
            output.write(block);
        }
        return image.toByteArray();
    }

    private static byte[] writeImage(MetadataState state) throws IOException {
        var image = new ByteArrayOutputStream();
        ImageWriter.writeImage(state.takeSnapshot(), image);
        return image.toByteArray();
    }

    private static MetadataState applyEdits(List<Edit> edits) throws IOException {
        MetadataState state = MetadataState.createEmpty();
        LogEntry entry = LogEntry.newBuilder()
                .setFormatVersion(MetadataState.LOG_FORMAT_VERSION)
                .addAllEdits(edits)
                .build();
        assertThat(state.applyEntry(1, entry)).hasSameSizeAs(edits);
        return state;
    }

    /** Ends with closed, appended, recovered, open and unpublished files. */
    private static List<Edit> recordEdits() {
        SimulatedCluster cluster = SimulatedCluster.startCluster(1);
        List<Edit> edits = new ArrayList<>();
        cluster.getCommittedState()
                .getChunkServers()
                .getServers()
                .forEach(server ->
                        edits.add(Edit.newBuilder().setRegisterServer(server).build()));
        cluster.observeEdits((edit, _) -> edits.add(edit));
        try {
            SimulatedClient client = cluster.createClient();
            client.writeFile("/a/closed", new byte[70_000]);
            client.appendFile("/a/closed").writeAndFlush(new byte[10]);
            client.recoverLease("/a/closed");
            client.writeFile("/b/c/deleted", new byte[1]);
            cluster.waitForResult(client.getAsyncClient().renamePath("/b/c", "/b/d", false));
            cluster.waitForResult(client.getAsyncClient().deletePath("/b", true));
            cluster.waitForResult(
                    client.getAsyncClient().createFile("/a/new", CreateOptions.DEFAULT.withPublishOnClose(true)));
            client.createFile("/a/open").writeAndFlush(new byte[70_000]);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return List.copyOf(edits);
    }
}
