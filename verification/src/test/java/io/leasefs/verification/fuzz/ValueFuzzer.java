package io.leasefs.verification.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.node.NodeConfigFiles;
import io.leasefs.client.ClientConfig;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.PacketHeader;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.read.VerifiedPackets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Fuzzes the parsers that have no state: packets, paths and settings files. */
final class ValueFuzzer {
    private static final long FILE_ID = 7;
    private static final List<String> PATH_TOKENS =
            List.of("/", "/", "/a", ".", "..", "\0", "\ud800", "\ud83c\udfa5", "x".repeat(127), "/x".repeat(1023));
    private static final List<String> VALUE_TOKENS = List.of(
            "0",
            "1",
            "-",
            "9999999999",
            "9223372036854775807",
            "KiB",
            "GiB",
            "TiB",
            "ms",
            "s",
            "d",
            ":",
            ",",
            "[",
            "]",
            "host",
            "::1",
            "\\u0000",
            "\\u",
            "\\",
            ".",
            "/",
            " ");

    /** A settings file's reader, its required settings and its optional keys. */
    private record SettingsFile(Loader loader, Map<String, String> requiredSettings, List<String> keys) {}

    private interface Loader {
        Object loadFile(Path path) throws ConfigException;
    }

    private ValueFuzzer() {}

    static void runPackets(FuzzInput input) {
        long epoch = input.readChance(4) ? Packets.NO_EPOCH : 3;
        int packetLength = Packets.getHeaderLength(epoch) + 10;
        var bytes = new byte[4 * packetLength];
        ByteBuf packets = Unpooled.wrappedBuffer(bytes);
        for (int index = 0; index < 4; index++) {
            CaptureTime time = index == 2 ? new CaptureTime(1, true, false) : null;
            Packets.setHeader(
                    packets,
                    index * packetLength,
                    new PacketHeader(FILE_ID, epoch, 10L * index, 10, index == 1, 5L * index, time));
        }
        for (int count = input.readIndex(4); count > 0; count--) {
            Checksums.mutatePacket(bytes, bytes.length, input);
        }
        packets.writerIndex(input.readChance(4) ? input.readIndex(bytes.length) : bytes.length);
        long offset = input.mutateNumber(5);
        try {
            VerifiedPackets verified = VerifiedPackets.verifyPackets(packets, FILE_ID, offset);
            assertThat(offset).isBetween(verified.startOffset(), verified.endOffset() - 1);
            assertThat(verified.endOffset() - verified.startOffset()).isLessThan(packets.writerIndex());
            for (int index = 0; index < packets.writerIndex(); index += Packets.getPacketLength(packets, index)) {
                assertThat(encodeAgain(packets, index))
                        .isEqualTo(packets.slice(index, Packets.getPacketLength(packets, index)));
            }
        } catch (LeaseFsException error) {
            assertThat(error.getMessage()).isNotEmpty();
        }
    }

    /** Encodes the decoded values of a verified packet, so that a header which has two meanings or loses a value differs. */
    private static ByteBuf encodeAgain(ByteBuf packets, int index) {
        ByteBuf packet = packets.copy(index, Packets.getPacketLength(packets, index));
        long flushPoint = Packets.getAcknowledgedFlushPoint(packets, index);
        assertThat(flushPoint).isBetween(0L, Packets.getStartOffset(packets, index));
        Packets.setHeader(
                packet,
                0,
                new PacketHeader(
                        FILE_ID,
                        Packets.getEpoch(packets, index),
                        Packets.getStartOffset(packets, index),
                        Packets.getPayloadLength(packets, index),
                        Packets.isFlushPoint(packets, index),
                        flushPoint,
                        Packets.findCaptureTime(packets, index)));
        return packet;
    }

    static void runPath(FuzzInput input) throws LeaseFsException {
        FilePath path;
        try {
            path = FilePath.parse(readText(input, PATH_TOKENS));
        } catch (LeaseFsException error) {
            assertThat(error.getMessage()).hasSizeLessThan(2 * FilePath.MAX_PATH_BYTES);
            return;
        }
        byte[] encodedPath = path.toString().getBytes(UTF_8);
        assertThat(encodedPath).hasSizeLessThanOrEqualTo(FilePath.MAX_PATH_BYTES);
        assertThat(FilePath.parse(new String(encodedPath, UTF_8))).isEqualTo(path);
        assertThat(path.names())
                .doesNotContain("", ".", "..")
                .allMatch(name -> name.getBytes(UTF_8).length <= FilePath.MAX_NAME_BYTES && !name.contains("\0"));
    }

    /** A settings file loads, or is refused with an error that names it. */
    static void runSettings(FuzzInput input) throws IOException {
        SettingsFile kind = input.readElement(listSettingsFiles());
        Map<String, String> settings = new LinkedHashMap<>(Map.of("cluster.id", "cluster"));
        settings.put("metadata.addresses", "host:1");
        settings.putAll(kind.requiredSettings());
        for (int count = input.readIndex(2); count >= 0; count--) {
            settings.put(input.readElement(kind.keys()), readText(input, VALUE_TOKENS));
        }
        byte[] content = settings.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(Object::toString)
                .collect(Collectors.joining("\n"))
                .getBytes(UTF_8);
        if (input.readChance(8)) {
            input.mutateBytes(content, 0, content.length);
        }
        Path file = Files.write(Files.createTempFile("leasefs-fuzz-", ".properties"), content);
        try {
            assertThat(kind.loader().loadFile(file)).isNotNull();
        } catch (ConfigException error) {
            assertThat(error.getMessage()).contains(file.getFileName().toString());
        } finally {
            Files.delete(file);
        }
    }

    private static List<SettingsFile> listSettingsFiles() {
        return List.of(
                new SettingsFile(ClientConfig::load, Map.of(), ClientConfig.KNOWN_KEYS),
                new SettingsFile(
                        NodeConfigFiles::loadMetadataServerConfig,
                        Map.of("address", "host:1", "data.directory", "data"),
                        NodeConfigFiles.METADATA_SERVER_KEYS),
                new SettingsFile(
                        path -> List.of(
                                NodeConfigFiles.readChunkServerConfig(
                                        PropertiesFile.load(path, NodeConfigFiles.CHUNK_SERVER_KEYS)),
                                NodeConfigFiles.readChunkServerSettings(
                                        PropertiesFile.load(path, NodeConfigFiles.CHUNK_SERVER_KEYS))),
                        Map.of("address", "host:1", "name", "chunk", "data.directories", "data"),
                        NodeConfigFiles.CHUNK_SERVER_KEYS));
    }

    private static String readText(FuzzInput input, List<String> tokens) {
        var text = new StringBuilder();
        for (int count = input.readIndex(1 << input.readIndex(4)); count >= 0; count--) {
            text.append(input.readChance(6) ? new String(input.readBytes(4), UTF_8) : input.readElement(tokens));
        }
        return text.toString();
    }
}
