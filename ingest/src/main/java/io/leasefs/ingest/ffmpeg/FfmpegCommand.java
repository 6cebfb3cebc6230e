package io.leasefs.ingest.ffmpeg;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.leasefs.ingest.camera.RemuxOptions;
import io.leasefs.ingest.camera.RemuxOptions.AudioMode;
import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.wire.IngestContainer;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The arguments and the input script of one ffmpeg child. The source is only in the script, which the child reads from a pipe, so
 * it is neither visible to other users nor parsed as an option.
 */
final class FfmpegCommand {
    static final Duration TIMEOUT = Duration.ofSeconds(8);

    private static final long TIMEOUT_MICROS = TimeUnit.MICROSECONDS.convert(TIMEOUT);

    /** Others could redirect the child, as {@code http_proxy} does, or make it log the source, as {@code FFREPORT} does. */
    private static final Set<String> INHERITED_VARIABLES = Set.of("PATH", "LD_LIBRARY_PATH");

    private static final Pattern SRT_PARAMETER = Pattern.compile("(?<=[?&])(passphrase|streamid)=([^&]*)&?");
    private static final Pattern LITERAL_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");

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

    /** {@code knownAudio} is this release's specifier for the audio streams whose parameters are known. */
    static List<String> listArguments(FeedSource source, RemuxOptions options, String knownAudio) {
        var arguments = new ArrayList<String>();
        addArguments(arguments, "-hide_banner -nostdin -nostats -loglevel level+verbose");
        addArguments(arguments, "-f concat -safe 0 -auto_convert 0 -protocol_whitelist pipe");
        // The demuxer takes a long step back for a wrap of the timestamps, which makes it a step of up to 26 h forward.
        addArguments(arguments, "-dts_error_threshold 3600");
        addArguments(arguments, "-fflags +genpts -fpsprobesize 0 -i pipe:0");
        String streams = options.omitsAudio()
                ? "-map 0:v"
                : "-map 0:v? -map " + (skipsUnknownAudio(source, options) ? knownAudio : "0:a?");
        addArguments(arguments, streams);
        // An audio stream that sends nothing would otherwise delay the video by 10 s.
        addArguments(arguments, "-c copy -max_interleave_delta 500000");
        if (options.audioMode() == AudioMode.ENCODE) {
            addArguments(arguments, "-c:a aac");
        }
        addArguments(arguments, "-copyinkf:v -bsf:v " + formatVideoFilters(source, options));
        // The child holds a cluster until it is complete, by default for up to 1 s.
        addArguments(
                arguments,
                options.container() == IngestContainer.MATROSKA ? "-f matroska -cluster_time_limit 100" : "-f mpegts");
        arguments.add("pipe:1");
        if (options.monitorsHeaders()) {
            addArguments(arguments, streams);
            addArguments(arguments, "-c copy -copyinkf -max_interleave_delta 1 -f framehash -hash adler32 pipe:2");
        }
        if (options.audioMode() == AudioMode.AWAIT) {
            addArguments(arguments, "-vn -sn -dn -map 0:a? -map -" + knownAudio + " -f null -");
        }
        return arguments;
    }

    /** No muxer accepts audio whose parameters are unknown. MPEG-TS has them only in the frames, and RTSP in its description. */
    static boolean skipsUnknownAudio(FeedSource source, RemuxOptions options) {
        return options.container() != IngestContainer.MATROSKA
                && !source.getScheme().startsWith("rtsp");
    }

    private static String formatVideoFilters(FeedSource source, RemuxOptions options) {
        // This logs every frame and the size of each key frame, and drops the frames before the first of those.
        var filters = new StringBuilder("noise=amount=0:drop='if(key,print(size,40));not(st(0,ld(0)+key))'");
        if (options.fillsTimestamps()) {
            // RTSP gives a connection's first frame no presentation time, which the muxer derives only without
            // B-frames.
            filters.append(",setts=pts='if(eq(PTS,NOPTS),DTS,PTS)':dts=DTS");
        }
        if (source.getScheme().startsWith("rtsp") && options.container() != IngestContainer.MATROSKA) {
            // The muxer adds the parameter sets of the session description only to some kinds of key frames.
            filters.append(",dump_extra");
        }
        return filters.toString();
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
                        "format_whitelist hls,mpegts,mov,matroska,flv,live_flv,mpjpeg,mjpeg,jpeg_pipe,h264,hevc,aac,mp3,webvtt",
                        "extension_picky 0",
                        "allowed_segment_extensions ALL",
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
        script.append(formatFile(source));
        sourceOptions.forEach(option -> script.append("option %s\n".formatted(option)));
        // Cameras have self-signed certificates, which recent releases refuse by default.
        script.append("option tls_verify 0\n");
        // The analysis ends as soon as the codecs' parameters are known, which can take a group of pictures.
        script.append("option analyzeduration 10000000\noption probesize 32000000\noption fpsprobesize 0\n");
        if (options.usesArrivalTimes()) {
            script.append("option use_wallclock_as_timestamps 1\n");
        }
        return script.toString();
    }

    /** Only some releases decode the text parameters of an SRT URL, so they are passed as options. */
    private static String formatFile(FeedSource source) {
        var optionLines = new StringBuilder();
        String url = SRT_PARAMETER.matcher(source.revealUrl()).replaceAll(parameter -> {
            String value = URLDecoder.decode(
                    LITERAL_PERCENT.matcher(parameter.group(2)).replaceAll("%25"), ISO_8859_1);
            // A line break would start another directive.
            if (!source.getScheme().equals("srt")
                    || value.isEmpty()
                    || CharMatcher.inRange('\0', '\37').matchesAnyOf(value)) {
                return Matcher.quoteReplacement(parameter.group());
            }
            optionLines.append("option %s %s\n".formatted(parameter.group(1), quoteText(value)));
            return "";
        });
        return "file %s\n%s".formatted(quoteText(url), optionLines);
    }

    private static String quoteText(String text) {
        return "'" + text.replace("'", "'\\''") + "'";
    }

    private static void addArguments(List<String> arguments, String text) {
        Splitter.on(' ').split(text).forEach(arguments::add);
    }
}
