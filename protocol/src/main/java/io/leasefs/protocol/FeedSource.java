package io.leasefs.protocol;

import static io.leasefs.protocol.wire.ErrorCode.INVALID_ARGUMENT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import io.leasefs.protocol.error.LeaseFsException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The network URL of a camera. Only {@link #revealUrl} returns its secrets, and no error message quotes it. */
public final class FeedSource {
    public static final ImmutableList<String> SCHEMES =
            ImmutableList.of("rtsp", "rtsps", "rtmp", "rtmps", "srt", "http", "https", "udp");

    private static final int MAX_LENGTH = 1024;
    private static final int MIN_SECRET_LENGTH = 4;
    private static final int MIN_SECRET_NAME_LENGTH = 8;
    private static final String MASK = "***";
    private static final CharMatcher URL_CHARACTERS = CharMatcher.inRange('!', '~');
    private static final Pattern SYNTAX = Pattern.compile(
            "(?<scheme>[a-zA-Z]+)://(?:(?<user>[^/?#]*)@)?(?<host>(?:[\\w.-]+|\\[[\\w:.%]+])(?::\\d{1,5})?)(?<rest>[/?][^@]*)?");
    private static final Pattern ANY_URL = Pattern.compile("[a-zA-Z]+://\\S+");

    /** Some cameras take their password as a parameter in the path. */
    private static final CharMatcher PARAMETER_START = CharMatcher.anyOf("?;&=:#");

    private static final Splitter SECRET_SPLITTER = Splitter.on(CharMatcher.anyOf("?;&=:#,/"));

    private final String url;
    private final String scheme;
    private final String redactedUrl;
    private final String redactedUrlWithPath;
    private final String visiblePath;
    private final String userInfo;
    private final String hiddenSuffix;

    private FeedSource(Matcher match) {
        scheme = Ascii.toLowerCase(match.group("scheme"));
        url = scheme + match.group().substring(scheme.length());
        userInfo = Strings.nullToEmpty(match.group("user"));
        String rest = Strings.nullToEmpty(match.group("rest"));
        int parameterIndex = PARAMETER_START.indexIn(rest);
        int visibleLength = parameterIndex < 0 ? rest.length() : parameterIndex + 1;
        if (scheme.startsWith("rtmp")) {
            // The last component of the path is the stream key.
            visibleLength = rest.lastIndexOf('/', visibleLength - 1) + 1;
        }
        hiddenSuffix = rest.substring(visibleLength);
        visiblePath = rest.substring(0, visibleLength);
        String origin = scheme + "://" + (userInfo.isEmpty() ? "" : MASK + "@") + match.group("host");
        redactedUrl = origin + (rest.length() <= 1 ? rest : rest.charAt(0) + MASK);
        redactedUrlWithPath = origin + visiblePath + (hiddenSuffix.isEmpty() ? "" : MASK);
    }

    public static FeedSource parseUrl(String url) throws LeaseFsException {
        if (url.length() > MAX_LENGTH || !URL_CHARACTERS.matchesAllOf(url)) {
            throw LeaseFsException.create(
                    INVALID_ARGUMENT,
                    "a source has at most %d ASCII characters, and no spaces or control characters; percent-encode others",
                    MAX_LENGTH);
        }
        // In "udp://@239.0.0.1:1234", which VLC has made common, the user is empty.
        Matcher match = SYNTAX.matcher(url);
        if (!match.matches() || !SCHEMES.contains(Ascii.toLowerCase(match.group("scheme")))) {
            throw LeaseFsException.create(
                    INVALID_ARGUMENT,
                    "a source has the form SCHEME://[USER:PASSWORD@]HOST[:PORT][/PATH], with one of the schemes %s;"
                            + " percent-encode any of \"/?#\" in the password, and \"@\" in the path",
                    String.join(", ", SCHEMES));
        }
        return new FeedSource(match);
    }

    /** Returns one of {@link #SCHEMES}. */
    public String getScheme() {
        return scheme;
    }

    public String revealUrl() {
        return url;
    }

    /** Returns a message of ffmpeg or of the camera without any URL but the redacted source, and without its secrets. */
    public String redactMessage(String message) {
        List<String> secrets = listSecrets();
        var parts = new ArrayList<String>();
        for (String part : Splitter.on(ANY_URL).split(message)) {
            String redactedPart = part;
            for (String secret : secrets) {
                redactedPart = redactedPart.replace(secret, MASK);
            }
            parts.add(redactedPart);
        }
        return String.join(redactedUrl, parts);
    }

    /** Returns the URL without the user, the password, any parameters, and the stream key of RTMP. Its path can be a secret. */
    public String formatForAdmin() {
        return redactedUrlWithPath;
    }

    /** Returns only the scheme, the host and the port. */
    @Override
    public String toString() {
        return redactedUrl;
    }

    /** Returns the longest first, so that no secret is masked only in part. */
    private List<String> listSecrets() {
        var secrets = new ArrayList<String>();
        secrets.add(userInfo.substring(userInfo.indexOf(':') + 1));
        SECRET_SPLITTER
                .splitToStream(hiddenSuffix)
                .filter(part -> part.length() >= MIN_SECRET_LENGTH)
                .forEach(secrets::add);
        // A short name, such as "stream", is also a word of many messages.
        SECRET_SPLITTER
                .omitEmptyStrings()
                .splitToStream(visiblePath)
                .forEach(name -> secrets.add(name.length() < MIN_SECRET_NAME_LENGTH ? "/" + name : name));
        List.copyOf(secrets).forEach(secret -> secrets.add(decodePercents(secret)));
        secrets.removeIf(String::isEmpty);
        secrets.sort(Comparator.comparingInt(String::length).reversed());
        return secrets;
    }

    private static String decodePercents(String text) {
        try {
            return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException error) {
            return text;
        }
    }
}
