package io.leasefs.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.leasefs.client.InodeClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.gateway.admission.RequestAdmission;
import io.leasefs.gateway.download.DownloadHandler;
import io.leasefs.gateway.download.EventSender;
import io.leasefs.gateway.page.FrontPage;
import io.leasefs.gateway.page.PlayerPage;
import io.leasefs.gateway.playback.PlaybackHandler;
import io.leasefs.gateway.s3.S3Handler;
import io.leasefs.gateway.upload.EditConditions;
import io.leasefs.gateway.upload.TusHandler;
import io.leasefs.gateway.upload.UploadHandler;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpServer;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.PauseDetector;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes a gateway's requests. Each request uses its caller's token, which the cluster verifies. */
final class RequestRouter implements HttpServer.RequestHandler {
    private static final Logger LOG = LoggerFactory.getLogger(RequestRouter.class);
    private static final Duration BROWSER_LEADER_TIMEOUT = Duration.ofSeconds(5);
    private static final String FILES_PREFIX = "/files";
    private static final String READINESS_PATH = "/ready";
    private static final Set<String> UPLOAD_METHODS = Set.of("PUT", "POST", "PATCH");
    private static final Pattern LINK_SIGNATURE = Pattern.compile("(?<= " + SignedLinks.PATH_PREFIX + "/)[^/ ]+");

    final DownloadHandler downloads;
    final LongAdder failedUploadCount = new LongAdder();
    private final LeaseFsClient sharedClient;
    private final RequestAdmission admission;
    private final CorsPolicy corsPolicy;
    private final UploadHandler uploads;
    private final TusHandler resumableUploads;
    private final S3Handler s3;
    private final ByteString gatewaySecret;
    private final PlaybackHandler playback;

    RequestRouter(
            GatewayConfig config,
            LeaseFsClient sharedClient,
            ScheduledExecutorService timer,
            RequestAdmission admission,
            PauseDetector pauses) {
        this.sharedClient = sharedClient;
        this.admission = admission;
        this.gatewaySecret = config.credentials().deriveGatewaySecret();
        this.playback = new PlaybackHandler(gatewaySecret);
        this.corsPolicy = config.corsPolicy();
        this.downloads = new DownloadHandler(timer);
        this.s3 = new S3Handler(sharedClient, admission, downloads, config.s3ServesPrefixes(), gatewaySecret);
        this.uploads = new UploadHandler(timer, config.flushInterval(), admission);
        this.resumableUploads = new TusHandler(sharedClient, timer, config.flushInterval(), config.limits(), pauses);
    }

    @Override
    public void handleRequest(HttpExchange exchange) throws IOException {
        if (corsPolicy.tryAnswerPreflight(exchange)) {
            return;
        }
        String requestPath = exchange.getPath();
        if (!UPLOAD_METHODS.contains(exchange.getMethod()) || !hasPrefix(requestPath, FILES_PREFIX)) {
            exchange.getArrival().confirmArrival();
        }
        if (S3Handler.isSigned(exchange)) {
            exchange.getArrival().confirmArrival();
            s3.handleRequest(exchange);
        } else if (requestPath.equals(READINESS_PATH)) {
            sendReadiness(exchange);
        } else if (hasPrefix(requestPath, TusHandler.PATH_PREFIX)) {
            String path = parseFilePath(requestPath, TusHandler.PATH_PREFIX);
            admission.runUpload(exchange, _ -> resumableUploads.handleRequest(exchange, path));
        } else if (hasPrefix(requestPath, SignedLinks.PATH_PREFIX)) {
            admission.runDownload(exchange, _ -> {
                checkLeaderForBrowser(exchange);
                SignedLinks.Access access = SignedLinks.redeemLink(exchange, sharedClient, gatewaySecret);
                sendPath(exchange, access.client(), access.path(), access.limit());
            });
        } else if (exchange.getHeader("Authorization").isEmpty()
                && !requestPath.equals("/")
                && !hasPrefix(requestPath, FILES_PREFIX)) {
            // An S3 client that sends no signature expects an error in S3's XML format.
            s3.handleRequest(exchange);
        } else {
            handleFileRequest(exchange, requestPath);
        }
    }

    @Override
    public void recordFailure(HttpExchange exchange, IOException error) {
        // ffmpeg asks without credentials first, and repeats the request with them.
        boolean isChallenge = exchange.getHeader("Authorization").isEmpty()
                && !exchange.getHeader("Expect").isEmpty();
        boolean isUpload = UPLOAD_METHODS.contains(exchange.getMethod())
                || !exchange.getHeader("Tus-Resumable").isEmpty();
        if (isUpload && !isChallenge) {
            failedUploadCount.increment();
            LOG.warn(
                    "Upload failed: {}: {}",
                    LINK_SIGNATURE.matcher(exchange.describeRequest()).replaceFirst("[redacted]"),
                    HttpExchange.sanitizeLogText(error.getMessage()));
        }
    }

    /** tus-js-client retries a HEAD only after status 423. After a server error it discards the upload's URL. */
    @Override
    public HttpStatusException translateError(HttpExchange exchange, HttpStatusException error) {
        return exchange.isHeadRequest()
                        && !exchange.getHeader("Tus-Resumable").isEmpty()
                        && HttpStatus.isServerError(error.getStatus())
                ? new HttpStatusException(HttpStatus.LOCKED_423, "the upload is not available now")
                : error;
    }

    private void handleFileRequest(HttpExchange exchange, String requestPath) throws IOException {
        LeaseFsClient client = sharedClient.withToken(exchange.getToken());
        if (requestPath.equals("/")) {
            admission.runDownload(exchange, _ -> {
                checkLeaderForBrowser(exchange);
                FrontPage.sendPage(exchange, client);
            });
            return;
        }
        if (!hasPrefix(requestPath, FILES_PREFIX)) {
            throw new HttpStatusException(HttpStatus.NOT_FOUND_404, "the path must start with " + FILES_PREFIX + "/");
        }
        String path = parseFilePath(requestPath, FILES_PREFIX);
        exchange.requireMethod("GET", "HEAD", "PUT", "POST", "DELETE");
        switch (exchange.getMethod()) {
            case "PUT", "POST" -> admission.runUpload(exchange, _ -> uploads.storeBody(exchange, client, path));
            case "DELETE" -> {
                exchange.requireNoParameters();
                EditConditions.deletePath(exchange, client, path);
                exchange.omitResponseToPipeliningUploader();
                exchange.sendEmptyResponse(HttpStatus.NO_CONTENT_204);
            }
            default ->
                admission.runDownload(exchange, _ -> {
                    checkLeaderForBrowser(exchange);
                    if (exchange.hasParameter(SignedLinks.CREATION_PARAMETER)) {
                        SignedLinks.sendNewLink(exchange, client, path);
                    } else if (exchange.hasParameter(EventSender.PARAMETER)) {
                        EventSender.sendEvents(exchange, client, path);
                    } else {
                        sendPath(exchange, client, path, TimeRange.ALL);
                    }
                });
        }
    }

    private void sendPath(HttpExchange exchange, LeaseFsClient client, String path, TimeRange limit)
            throws IOException {
        if (exchange.hasParameter(PlayerPage.PARAMETER)) {
            PlayerPage.sendFile(exchange, client, path, limit);
        } else if (!limit.equals(TimeRange.ALL)
                && exchange.getAllParameters().isEmpty()
                && exchange.getHeaderList("Accept").contains("text/html")) {
            exchange.setHeader("Location", "?" + PlayerPage.PARAMETER);
            exchange.sendEmptyResponse(HttpStatus.FOUND_302);
        } else if (!playback.tryAnswerRequest(exchange, client, path, limit)) {
            downloads.sendPath(exchange, client, path);
        }
    }

    /** A program waits for a leader up to its operation timeout. A browser shows nothing meanwhile, so it is told to reload. */
    private void checkLeaderForBrowser(HttpExchange exchange) throws HttpStatusException {
        if (exchange.getHeaderList("Accept").contains("text/html") && !isLeaderAvailable()) {
            exchange.setHeader("Refresh", "2");
            throw new HttpStatusException(
                    HttpStatus.SERVICE_UNAVAILABLE_503,
                    "no metadata leader has answered within %d s; this page reloads by itself"
                            .formatted(BROWSER_LEADER_TIMEOUT.toSeconds()));
        }
    }

    private boolean isLeaderAvailable() {
        CompletableFuture<?> ping = new InodeClient(sharedClient).pingLeader();
        boolean isAvailable = ping.handle((_, error) -> error == null)
                .completeOnTimeout(false, BROWSER_LEADER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .join();
        ping.cancel(false);
        return isAvailable;
    }

    /** The readiness check needs no token, so that a proxy beside a camera stores no secret of the cluster. */
    private void sendReadiness(HttpExchange exchange) throws IOException {
        exchange.requireMethod("GET", "HEAD");
        admission.checkReadiness();
        exchange.sendBody(HttpStatus.OK_200, "text/plain; charset=utf-8", "ok\n".getBytes(UTF_8));
    }

    private static boolean hasPrefix(String requestPath, String prefix) {
        return requestPath.equals(prefix) || requestPath.startsWith(prefix + "/");
    }

    private static String parseFilePath(String requestPath, String prefix) throws IOException {
        return requestPath.equals(prefix)
                ? "/"
                : FilePath.parse(requestPath.substring(prefix.length())).toString();
    }
}
