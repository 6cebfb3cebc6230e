package io.leasefs.gateway.upload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.UrlPaths;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpStatus;

/** Checks that one upload of a manifest names no segment whose upload by the same job was refused, because another file has its path. */
final class RefusedSegments {
    /** A larger manifest counts as naming every refused segment. */
    private static final int MAX_MANIFEST_BYTES = 16 << 20;

    private static final int MAX_TEMPLATE_COUNT = 1000;

    /** A line of a playlist that is not a tag, or the URI attribute of a tag. */
    private static final Pattern HLS_URL = Pattern.compile("(?m)(?:^(?!#)|URI=\")([^\"\r\n]++)");

    private static final Pattern DASH_URL =
            Pattern.compile("(?:\\b(?:media|initialization|sourceURL)=[\"']|<BaseURL>)([^\"'<]++)");
    private static final Splitter TEMPLATE_SPLITTER = Splitter.onPattern("\\$[A-Za-z]++(?:%[0-9]++d)?\\$");

    private final String manifestPath;

    /** Relative to the manifest's directory. */
    private final List<String> refusedPaths;

    private final ByteArrayOutputStream content = new ByteArrayOutputStream();

    RefusedSegments(String manifestPath, List<String> refusedPaths) {
        this.manifestPath = manifestPath;
        this.refusedPaths = refusedPaths.stream()
                .map(path -> path.substring(getDirectory().length()))
                .toList();
    }

    /** Returns a hash of the token and user name. Nothing else in ffmpeg's requests distinguishes two jobs. */
    static long getJobId(HttpExchange exchange) {
        return Hashing.sha256()
                .hashString(exchange.getHeader("Authorization"), UTF_8)
                .asLong();
    }

    /** Asks the leader for the job's refused segments in and below the directory of {@code manifestPath}. */
    static RefusedSegments fetchSegments(LeaseFsClient client, long jobId, String manifestPath) throws IOException {
        try {
            return new RefusedSegments(
                    manifestPath,
                    client.getUploadClient()
                            .listRefusedCreations(jobId, manifestPath.substring(0, manifestPath.lastIndexOf('/') + 1)));
        } catch (LeaseFsException error) {
            // A leader of release 0.3.0 does not know the request. A token for the manifest alone uploads no segment.
            if (error.getCode() == ErrorCode.INVALID_ARGUMENT || error.getCode() == ErrorCode.PERMISSION_DENIED) {
                return new RefusedSegments(manifestPath, List.of());
            }
            throw error;
        }
    }

    /** Adds the next part of the manifest, and leaves the position of {@code bytes} unchanged. */
    void addContent(ByteBuffer bytes) {
        if (!refusedPaths.isEmpty() && content.size() <= MAX_MANIFEST_BYTES) {
            var copy = new byte[bytes.remaining()];
            bytes.get(bytes.position(), copy);
            content.writeBytes(copy);
        }
    }

    /** Refuses the manifest with status 409 if it names a refused segment. */
    void checkManifest() throws HttpStatusException {
        Optional<String> path = refusedPaths.isEmpty() ? Optional.empty() : findNamedPath();
        if (path.isPresent()) {
            throw new HttpStatusException(
                    HttpStatus.CONFLICT_409,
                    "%s names %s, whose upload was refused because that file exists; use a new directory, delete the old segments, or send \"Overwrite: T\" with the write permission"
                            .formatted(manifestPath, getDirectory() + path.get()));
        }
    }

    private Optional<String> findNamedPath() {
        boolean isDash = manifestPath.endsWith(".mpd");
        Set<String> urls = (isDash ? DASH_URL : HLS_URL)
                .matcher(content.toString(UTF_8))
                .results()
                .map(match -> removeBaseAndQuery(match.group(1).strip()))
                .collect(Collectors.toSet());
        List<List<String>> templates = urls.stream()
                .filter(_ -> isDash)
                .map(TEMPLATE_SPLITTER::splitToList)
                .filter(parts -> parts.size() > 1)
                .toList();
        Set<String> absoluteUrlNames = urls.stream()
                .filter(url -> url.startsWith("/"))
                .map(RefusedSegments::getName)
                .collect(Collectors.toSet());
        boolean isTooLarge = content.size() > MAX_MANIFEST_BYTES || templates.size() > MAX_TEMPLATE_COUNT;
        // ffmpeg does not escape the names in a manifest.
        return refusedPaths.stream()
                .filter(path -> isTooLarge
                        || Stream.of(path, UrlPaths.encodePath(path))
                                .anyMatch(url -> urls.contains(url)
                                        || absoluteUrlNames.contains(getName(url))
                                        || templates.stream().anyMatch(parts -> matchesTemplate(url, parts))))
                .findFirst();
    }

    /** An absolute URL may be that of a proxy with other paths, so only its last name is compared. */
    private static String removeBaseAndQuery(String url) {
        String path = Splitter.on('?').split(url).iterator().next();
        return path.contains("://") ? "/" + getName(path) : path.startsWith("./") ? path.substring(2) : path;
    }

    /** Any text may stand between two of the template's literal {@code parts}. */
    private static boolean matchesTemplate(String url, List<String> parts) {
        if (!url.startsWith(parts.getFirst())) {
            return false;
        }
        int offset = 0;
        for (String part : parts.subList(0, parts.size() - 1)) {
            int partOffset = url.indexOf(part, offset);
            if (partOffset < 0) {
                return false;
            }
            offset = partOffset + part.length();
        }
        return url.substring(offset).endsWith(parts.getLast());
    }

    private static String getName(String url) {
        return url.substring(url.lastIndexOf('/') + 1);
    }

    private String getDirectory() {
        return manifestPath.substring(0, manifestPath.lastIndexOf('/') + 1);
    }
}
