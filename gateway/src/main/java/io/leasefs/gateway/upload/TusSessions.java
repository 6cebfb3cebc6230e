package io.leasefs.gateway.upload;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalCause;
import com.google.common.cache.RemovalNotification;
import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.write.WriterRole;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.PauseDetector;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.FenceUpload;
import io.leasefs.protocol.wire.ResumeUpload;
import io.leasefs.protocol.wire.UploadId;
import io.leasefs.protocol.wire.UploadStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * Opens the sessions of resumable uploads, and keeps them between requests, so that a client that stays with one gateway
 * causes no lease recovery and no new chunk. A session that is dropped loses nothing that was acknowledged.
 */
final class TusSessions {
    private static final Duration FIRST_POLL_DELAY = Duration.ofMillis(10);
    private static final long MAX_POLL_DELAY_MILLIS = 250;
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

    /** A repeated creation is refused for this long, so that the client of the first can send its first request. */
    private static final Duration FIRST_REQUEST_TIMEOUT = Duration.ofSeconds(3);

    /** Identifies an upload. {@code isLive} means that it was created without a length, and is visible as it grows. */
    record Key(
            Token token,
            UploadId id,
            boolean isLive,
            @Nullable String feedName) {
        /** Returns the role that the creation has given the upload. */
        WriterRole getRole() {
            if (feedName != null) {
                return WriterRole.forNamedFeed(feedName);
            }
            return isLive ? WriterRole.forLiveInput(id.getPath()) : WriterRole.UNPUBLISHED_FILE;
        }
    }

    private record Target(Token token, String path) {}

    private record Creation(Key key, long nanoTime) {}

    private final LeaseFsClient sharedClient;
    private final UploadWriter.FlushSchedule flushSchedule;
    private final PauseDetector pauses;
    private final Cache<Key, TusSession> idleSessions;

    /** The live uploads whose URL no request to this gateway has used. Their client may not have received it. */
    private final Cache<Target, Creation> unusedCreations;

    TusSessions(
            LeaseFsClient sharedClient,
            UploadWriter.FlushSchedule flushSchedule,
            Duration idleTimeout,
            int maxIdleCount,
            PauseDetector pauses) {
        this.pauses = pauses;
        var runningTime = new Ticker() {
            @Override
            public long read() {
                return pauses.getRunningNanos();
            }
        };
        this.sharedClient = sharedClient;
        this.flushSchedule = flushSchedule;
        this.unusedCreations = CacheBuilder.newBuilder()
                .maximumSize(maxIdleCount)
                .ticker(runningTime)
                .expireAfterWrite(idleTimeout)
                .build();
        this.idleSessions = CacheBuilder.newBuilder()
                .maximumSize(maxIdleCount)
                .ticker(runningTime)
                .expireAfterWrite(idleTimeout)
                .removalListener((RemovalNotification<Key, TusSession> removal) -> {
                    if (removal.getCause() != RemovalCause.EXPLICIT) {
                        Objects.requireNonNull(removal.getValue()).writer().abortFile();
                    }
                })
                .build();
        flushSchedule.timer().scheduleWithFixedDelay(idleSessions::cleanUp, 1, 1, TimeUnit.SECONDS);
    }

    void recordCreation(Key key) {
        unusedCreations.put(new Target(key.token(), key.id().getPath()), new Creation(key, pauses.getRunningNanos()));
    }

    private void recordUse(Key key) {
        unusedCreations
                .asMap()
                .computeIfPresent(
                        new Target(key.token(), key.id().getPath()),
                        (_, creation) -> creation.key().equals(key) ? null : creation);
    }

    /**
     * Suspends the upload at {@code path} if it has had no request within {@link #FIRST_REQUEST_TIMEOUT}, and returns whether it did.
     * The leader lets a creation replace a suspended upload only if that is empty.
     */
    boolean suspendUnusedUpload(Token token, String path) throws IOException {
        var target = new Target(token, path);
        Creation creation = unusedCreations.getIfPresent(target);
        if (creation == null
                || pauses.getRunningNanos() - creation.nanoTime() < FIRST_REQUEST_TIMEOUT.toNanos()
                || !unusedCreations.asMap().remove(target, creation)) {
            return false;
        }
        // The client may use another gateway, which has then fenced this one's writer.
        TusSession session = idleSessions.getIfPresent(creation.key());
        if (session == null || session.writer().hasFailed()) {
            return false;
        }
        try {
            fenceUpload(creation.key());
            return true;
        } catch (HttpStatusException | LeaseFsException _) {
            // The upload may be deleted or held. The creation reports whether the path is free.
            return false;
        }
    }

    /** A file of known length appears whole or not at all. */
    TusSession createSession(Token token, String path, @Nullable String feedName, OptionalLong uploadLength)
            throws IOException {
        CreateFile.Builder request = CreateFile.newBuilder()
                .setPath(path)
                .setCreateParents(true)
                .setResumable(true)
                .setIsInNamedFeed(feedName != null)
                .setPublishOnClose(uploadLength.isPresent())
                .setKeepIncomplete(uploadLength.isPresent());
        uploadLength.ifPresent(request::setUploadLength);
        LeaseFsOutputStream output =
                sharedClient.withToken(token).getUploadClient().createFile(request.build());
        return new TusSession(
                new UploadWriter(
                        sharedClient.withToken(token), path, feedName, output, uploadLength.isEmpty(), flushSchedule),
                uploadLength);
    }

    /** Removes the idle session of an upload, and returns it if it can continue at {@code offset} and has
     * received at most {@code maxLength} bytes. */
    @Nullable
    TusSession takeSession(Key key, long offset, long maxLength) {
        recordUse(key);
        TusSession session = idleSessions.asMap().remove(key);
        if (session != null
                && (session.writer().getFlushedLength() != offset
                        || session.writer().getReceivedLength() > maxLength
                        || session.writer().hasFailed())) {
            session.writer().abortFile();
            return null;
        }
        return session;
    }

    void keepSession(Key key, TusSession session) {
        idleSessions.put(key, session);
    }

    /** Fences the upload's writer, which may run on any gateway, and returns a status that is suspended or complete. */
    UploadStatus fenceUpload(Key key) throws IOException {
        recordUse(key);
        TusSession idleSession = idleSessions.asMap().remove(key);
        if (idleSession != null) {
            idleSession.writer().abortFile();
        }
        UploadStatus status = fetchStatus(key, false);
        long deadlineNanos = pauses.getRunningNanos() + RECOVERY_TIMEOUT.toNanos();
        for (long delayMillis = FIRST_POLL_DELAY.toMillis();
                status.getState() == UploadStatus.State.RECOVERING;
                delayMillis = Math.min(2 * delayMillis, MAX_POLL_DELAY_MILLIS)) {
            if (pauses.getRunningNanos() - deadlineNanos > 0) {
                throw new HttpStatusException(
                        HttpStatus.SERVICE_UNAVAILABLE_503, key.id().getPath() + " is still in lease recovery");
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(delayMillis));
            status = fetchStatus(key, true);
        }
        if (status.getState() == UploadStatus.State.WRITING) {
            throw new HttpStatusException(HttpStatus.LOCKED_423, "another request has resumed the upload");
        }
        return status;
    }

    void declareLength(Key key, long uploadLength) throws IOException {
        sharedClient.withToken(key.token()).getUploadClient().declareLength(key.id(), uploadLength);
    }

    /** Resumes an upload that has the suspended {@code status}. */
    TusSession resumeSession(Key key, UploadStatus status) throws IOException {
        OptionalLong uploadLength =
                status.hasUploadLength() ? OptionalLong.of(status.getUploadLength()) : OptionalLong.empty();
        ResumeUpload.Builder request =
                ResumeUpload.newBuilder().setUpload(key.id()).setOffset(status.getOffset());
        LeaseFsOutputStream output =
                sharedClient.withToken(key.token()).getUploadClient().resumeUpload(request.build(), key.getRole());
        return new TusSession(
                new UploadWriter(
                        sharedClient.withToken(key.token()),
                        key.id().getPath(),
                        key.feedName(),
                        output,
                        key.isLive(),
                        flushSchedule),
                uploadLength);
    }

    private UploadStatus fetchStatus(Key key, boolean isStatusOnly) throws IOException {
        try {
            return sharedClient
                    .withToken(key.token())
                    .getUploadClient()
                    .fenceUpload(FenceUpload.newBuilder()
                            .setUpload(key.id())
                            .setIsStatusOnly(isStatusOnly)
                            .build());
        } catch (LeaseLostException error) {
            throw new HttpStatusException(
                    HttpStatus.GONE_410, error.getFailure().getMessage());
        }
    }
}
