package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.protocol.error.NotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader that was opened before a restore gets the bytes that it saw then, or an error. */
class ReaderAcrossRestoreTest extends RestoreFixture {
    private static final int APPEND_BYTES = 3 * CHUNK_BYTES;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failsOnceAnotherAppendReplacesTheLostOne(boolean isClosed) throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = closeAndBackUp();
        writer = writerClient.appendFile(PATH);
        flushBytes(APPEND_BYTES);
        closeAndBackUp();
        AsyncReader reader = restoreWithOpenReader(backup);
        writer = client.appendFile(PATH);
        writer.writeAndFlush(cluster.generateBytes(isClosed ? APPEND_BYTES + 1000 : 1000));
        if (isClosed) {
            writer.closeFile();
        }

        assertThatThrownBy(() -> cluster.waitForResult(reader.refreshLength())).isInstanceOf(NotFoundException.class);
        deleteUnknownReplicas();
        runForSeconds(30);
        assertThatThrownBy(() -> readBytes(reader)).isInstanceOf(NotFoundException.class);
    }

    @Test
    void readsSalvagedBytesAndTheNextAppend() throws IOException {
        startRecording(1);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        flushBytes(APPEND_BYTES);
        closeAndBackUp();
        AsyncReader reader = restoreWithOpenReader(backup);
        deleteUnknownReplicas();
        writer = client.appendFile(PATH);
        flushBytes(1000);
        runForSeconds(30);

        cluster.waitForResult(reader.refreshLength());

        assertThat(readBytes(reader)).isEqualTo(writtenBytes);
    }

    private AsyncReader restoreWithOpenReader(ByteString backup) throws IOException {
        AsyncReader reader =
                cluster.waitForResult(cluster.createClient().getAsyncClient().openFile(PATH));
        cluster.restoreBackup(backup);
        runForSeconds(10);
        client = cluster.createClient();
        waitForSalvage();
        return reader;
    }

    private byte[] readBytes(AsyncReader reader) throws IOException {
        var bytes = new byte[Math.toIntExact(reader.getLength())];
        cluster.waitForResult(reader.read(0, ByteBuffer.wrap(bytes)));
        return bytes;
    }
}
