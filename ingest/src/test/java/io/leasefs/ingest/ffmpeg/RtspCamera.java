package io.leasefs.ingest.ffmpeg;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;

/** An RTSP server that sends each session the same frames over TCP without pauses, and then ends it. */
final class RtspCamera implements AutoCloseable {
    private static final int MAX_PAYLOAD_BYTES = 1400;
    private static final String AAC_WITHOUT_CONFIGURATION = """
            m=audio 0 RTP/AVP 97
            a=control:track1
            a=rtpmap:97 MPEG4-GENERIC/16000/1
            a=fmtp:97 streamtype=5;mode=AAC-hbr;sizelength=13;indexlength=3;indexdeltalength=3
            """;

    private static final String G711 = "m=audio 0 RTP/AVP 0\na=control:track1\n";
    private static final int G711_BYTES_PER_FRAME = 800;

    private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    private final TestVideo describedVideo;
    private final List<List<byte[]>> frames;
    private final List<byte[]> aacFrames;
    private final short[] sequenceNumbers = new short[2];
    private volatile boolean sendsG711;

    /** The session description has the parameter sets of {@code describedVideo}. One AAC frame follows each video frame. */
    RtspCamera(TestVideo describedVideo, List<List<byte[]>> frames, List<byte[]> aacFrames) throws IOException {
        this.describedVideo = describedVideo;
        this.frames = frames;
        this.aacFrames = aacFrames;
        Thread.ofPlatform().daemon().start(this::acceptConnections);
    }

    /** Needs a camera without AAC frames. */
    void enableG711() {
        sendsG711 = true;
    }

    String getUrl() {
        return "rtsp://127.0.0.1:" + listener.getLocalPort() + "/stream";
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                var requests = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
                answerRequests(requests, socket.getOutputStream());
                sendFrames(socket.getOutputStream());
                socket.shutdownOutput();
                requests.transferTo(Writer.nullWriter());
            } catch (IOException _) {
                // The client or the test has ended.
            }
        }
    }

    private void answerRequests(BufferedReader requests, OutputStream output) throws IOException {
        for (String request = ""; !request.startsWith("PLAY"); ) {
            request = readLine(requests);
            var response = new StringBuilder("RTSP/1.0 200 OK\r\nSession: 1\r\n");
            for (String line = readLine(requests); !line.isEmpty(); line = readLine(requests)) {
                if (line.startsWith("CSeq") || line.startsWith("Transport")) {
                    response.append(line).append("\r\n");
                }
            }
            String body = request.startsWith("DESCRIBE") ? formatDescription() : "";
            output.write((response + "Content-Length: " + body.length() + "\r\n\r\n" + body).getBytes(ISO_8859_1));
        }
    }

    private static String readLine(BufferedReader requests) throws IOException {
        String line = requests.readLine();
        if (line == null) {
            throw new IOException("the client has closed the connection");
        }
        return line;
    }

    private String formatDescription() {
        List<String> sets = describedVideo.listParameterSets().stream()
                .map(Base64.getEncoder()::encodeToString)
                .toList();
        return "v=0\nc=IN IP4 0.0.0.0\nm=video 0 RTP/AVP 96\na=control:track0\n"
                + (describedVideo.isHevc()
                        ? "a=rtpmap:96 H265/90000\na=fmtp:96 sprop-vps=%s;sprop-sps=%s;sprop-pps=%s\n"
                                .formatted(sets.get(0), sets.get(1), sets.get(2))
                        : "a=rtpmap:96 H264/90000\na=fmtp:96 packetization-mode=1;sprop-parameter-sets=%s,%s\n"
                                .formatted(sets.get(0), sets.get(1)))
                + (aacFrames.isEmpty() ? "" : AAC_WITHOUT_CONFIGURATION)
                + (sendsG711 ? G711 : "");
    }

    private void sendFrames(OutputStream output) throws IOException {
        for (int index = 0; index < frames.size(); index++) {
            for (byte[] unit : frames.get(index)) {
                sendUnit(output, 1000 + 9000 * index, unit);
            }
            if (sendsG711) {
                sendPacket(
                        output,
                        1,
                        1000 + G711_BYTES_PER_FRAME * index,
                        new byte[0],
                        ByteBuffer.allocate(G711_BYTES_PER_FRAME));
            }
            if (index < aacFrames.size()) {
                byte[] frame = aacFrames.get(index);
                byte[] header = ByteBuffer.allocate(4)
                        .putInt(16 << 16 | frame.length << 3)
                        .array();
                sendPacket(output, 1, 1000 + 1024 * index, header, ByteBuffer.wrap(frame));
            }
        }
    }

    /** Follows RFC 6184 or RFC 7798. */
    private void sendUnit(OutputStream output, int timestamp, byte[] unit) throws IOException {
        if (unit.length <= MAX_PAYLOAD_BYTES) {
            sendPacket(output, 0, timestamp, new byte[0], ByteBuffer.wrap(unit));
            return;
        }
        byte[] header = describedVideo.isHevc()
                ? new byte[] {49 << 1, unit[1], 0}
                : new byte[] {(byte) ((unit[0] & 0xE0) | 28), 0};
        for (int offset = header.length - 1; offset < unit.length; offset += MAX_PAYLOAD_BYTES) {
            int length = Math.min(MAX_PAYLOAD_BYTES, unit.length - offset);
            header[header.length - 1] = (byte) (describedVideo.getType(unit)
                    | (offset < header.length ? 0x80 : 0)
                    | (offset + length == unit.length ? 0x40 : 0));
            sendPacket(output, 0, timestamp, header, ByteBuffer.wrap(unit, offset, length));
        }
    }

    private void sendPacket(OutputStream output, int track, int timestamp, byte[] header, ByteBuffer payload)
            throws IOException {
        int length = 12 + header.length + payload.remaining();
        output.write(ByteBuffer.allocate(4 + length)
                .put((byte) '$')
                .put((byte) (2 * track))
                .putShort((short) length)
                .putShort((short) (track == 0 ? 0x8060 : sendsG711 ? 0x8000 : 0x80E1))
                .putShort(++sequenceNumbers[track])
                .putInt(timestamp)
                .putInt(track + 1)
                .put(header)
                .put(payload)
                .array());
    }
}
