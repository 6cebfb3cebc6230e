package io.leasefs.ingest.ffmpeg;

import com.google.common.base.Splitter;
import io.leasefs.ingest.camera.RemuxOptions;
import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.wire.IngestContainer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The arguments and the input script of one ffmpeg child. The source is only in the script, which the child reads from a pipe, so
 * it is neither visible to other users nor parsed as an option.
 */
final class FfmpegCommand {
    static final Duration TIMEOUT = Duration.ofSeconds(8);

    private static final long TIMEOUT_MICROS = TimeUnit.MICROSECONDS.convert(TIMEOUT);

    /** Others could redirect the child, as {@code http_proxy} does, or make it log the source, as {@code FFREPORT} does. */
    private static final Set<String> INHERITED_VARIABLES = Set.of("PATH", "LD_LIBRARY_PATH");

    private FfmpegCommand() {}

    /**
     * The kernel kills the child when the thread that starts it ends. It ignores a terminal's signals, so that the server can hand over
     * its cameras. A session of its own would do that too, but Linux would then give each child the CPU share of the whole server.
     * Its lower priority keeps the heartbeats running while hundreds of children start.
     */
    static ProcessBuilder createProcessBuilder(String executable, List<String> arguments) {
        var builder = new ProcessBuilder(
                "setpriv", "--pdeathsig", "KILL", "env", "--block-signal=INT,QUIT,HUP", "nice", executable);
        builder.command().addAll(arguments);
        builder.environment().keySet().retainAll(INHERITED_VARIABLES);
        return builder;
    }

    static List<String> listArguments(RemuxOptions options) {
        var arguments = new ArrayList<String>();
        addArguments(arguments, "-hide_banner -nostdin -nostats -loglevel level+info");
        addArguments(arguments, "-f concat -safe 0 -auto_convert 0 -protocol_whitelist pipe");
        // The demuxer takes a long step back for a wrap of the timestamps, which makes it a step of up to 26 h forward.
        addArguments(arguments, "-dts_error_threshold 3600");
        addArguments(arguments, "-fflags +genpts -fpsprobesize 0 -i pipe:0");
        addArguments(arguments, options.omitsAudio() ? "-map 0:v" : "-map 0:v? -map 0:a?");
        // An audio stream that sends nothing would otherwise delay the video by 10 s.
        addArguments(arguments, "-c copy -max_interleave_delta 500000");
        // RTSP gives a connection's first frame no presentation time. If that is a key frame of video with B-frames,
        // the muxer would
        // fail, so the output starts at the next one.
        addArguments(arguments, "-bsf:v noise=amount=0:drop='if(key,st(0,not(n)*eq(pts,nopts)),ld(0))'");
        // The child holds a cluster until it is complete, by default for up to 1 s.
        addArguments(
                arguments,
                options.container() == IngestContainer.MATROSKA ? "-f matroska -cluster_time_limit 100" : "-f mpegts");
        arguments.add("pipe:1");
        return arguments;
    }

    /** The two allowlists also apply to whatever a playlist, a redirect or a session description of the source names. */
    static String formatScript(FeedSource source, RemuxOptions options) {
        List<String> sourceOptions = switch (source.getScheme()) {
            case "rtsp", "rtsps" ->
                List.of(
                        "protocol_whitelist tcp,tls,rtp,srtp,udp",
                        "format_whitelist rtsp",
                        "rtsp_flags prefer_tcp",
                        "allowed_media_types video+audio",
                        "timeout " + TIMEOUT_MICROS);
            case "rtmp", "rtmps" ->
                List.of(
                        "protocol_whitelist rtmp,rtmps,tcp,tls",
                        "format_whitelist flv,live_flv",
                        "rw_timeout " + TIMEOUT_MICROS);
            case "http", "https" ->
                List.of(
                        "protocol_whitelist http,https,tcp,tls,crypto",
                        "format_whitelist hls,mpegts,mov,matroska,flv,live_flv,mpjpeg,mjpeg,jpeg_pipe,h264,hevc,aac,mp3",
                        "rw_timeout " + TIMEOUT_MICROS);
            case "srt" -> List.of("protocol_whitelist srt", "format_whitelist mpegts", "rw_timeout " + TIMEOUT_MICROS);
            case "udp" ->
                List.of(
                        "protocol_whitelist udp",
                        "format_whitelist mpegts",
                        "overrun_nonfatal 1",
                        "timeout " + TIMEOUT_MICROS);
            default -> throw new IllegalArgumentException("unknown scheme " + source.getScheme());
        };
        var script = new StringBuilder("ffconcat version 1.0\n");
        script.append("file '%s'\n".formatted(source.revealUrl().replace("'", "'\\''")));
        sourceOptions.forEach(option -> script.append("option %s\n".formatted(option)));
        // The analysis ends as soon as the codecs' parameters are known, which can take a group of pictures.
        script.append("option analyzeduration 10000000\noption probesize 32000000\noption fpsprobesize 0\n");
        if (options.usesArrivalTimes()) {
            script.append("option use_wallclock_as_timestamps 1\n");
        }
        return script.toString();
    }

    private static void addArguments(List<String> arguments, String text) {
        Splitter.on(' ').split(text).forEach(arguments::add);
    }
}
