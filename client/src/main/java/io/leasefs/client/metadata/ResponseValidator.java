package io.leasefs.client.metadata;

import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.Utf8Order;
import io.leasefs.protocol.wire.ChunkList;
import io.leasefs.protocol.wire.DirectoryPage;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.LeaseGrant;
import io.leasefs.protocol.wire.ListParts;
import io.leasefs.protocol.wire.MetadataRequestOrBuilder;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.OpenChunk;
import io.leasefs.protocol.wire.PartPage;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.SealedChunk;
import io.leasefs.protocol.wire.SessionGrant;
import java.time.Duration;

/** Checks the form of a metadata response once, so that the rest of the client can rely on it. */
final class ResponseValidator {
    private static final long MIN_LEASE_TIMEOUT_MILLIS = 100;
    private static final long MAX_LEASE_TIMEOUT_MILLIS = Duration.ofDays(365).toMillis();
    private static final long MIN_CHUNK_SIZE_BYTES = 1 << 10;

    private ResponseValidator() {}

    static boolean isValidResponse(MetadataRequestOrBuilder request, MetadataResponse response) {
        if (response.hasFailure()) {
            return true;
        }
        return switch (request.getBodyCase()) {
            case OPEN_SESSION -> isValidSession(response.getSession());
            case EDIT ->
                response.hasEditResult()
                        && (!response.hasFirstPipeline() || isValidPipeline(response.getFirstPipeline()))
                        && isValidEditResult(request.getEdit(), response.getEditResult());
            case STAT_PATH, STAT_ENTRY ->
                response.hasStatus() && isValidOffset(response.getStatus().getLength());
            case LIST -> response.hasListing() && isValidPage(request, response.getListing());
            case LIST_REFUSED_CREATIONS -> response.hasRefusedCreationPage();
            case FIND_NEXT_NAME_INDEX -> response.hasNextNameIndex() && response.getNextNameIndex() >= 0;
            case LIST_FOOTAGE ->
                response.hasFootagePage()
                        && (response.getFootagePage().getNextStartAfterNamesCount() == 0
                                || !response.getFootagePage()
                                        .getNextStartAfterNamesList()
                                        .equals(request.getListFootage().getStartAfterNamesList()));
            case LIST_FEED_DIRECTORIES -> response.hasFeedDirectoryPage();
            case LIST_CHUNKS -> isValidChunkList(response.getChunkList());
            case LIST_TRASH ->
                response.hasTrashPage()
                        && (!response.getTrashPage().getHasMore()
                                || response.getTrashPage().getEntriesCount() > 0);
            case INGEST_HEARTBEAT ->
                response.hasIngestHeartbeat()
                        && response.getIngestHeartbeat().getFeedsList().stream()
                                .allMatch(feed -> feed.getAssignment().getReceiversCount() > 0);
            case LIST_FEEDS ->
                response.hasFeedPage()
                        && (!response.getFeedPage().getHasMore()
                                || response.getFeedPage().getFeedsCount() > 0);
            case RETENTION_PATH -> response.hasRetention();
            case ALLOCATE -> isValidPipeline(response.getPipeline());
            case LIST_TOKENS_AFTER_NAME ->
                response.hasTokenPage()
                        && (response.getTokenPage().getTokensCount() > 0
                                || !response.getTokenPage().getHasMore());
            case LIST_HOLDS_AFTER_INODE_ID ->
                response.hasHoldPage()
                        && (response.getHoldPage().getHoldsCount() > 0
                                || !response.getHoldPage().getHasMore());
            case CREATE_READ_LINK -> response.hasReadLink();
            case LIST_CHANGES -> response.getChangePage().hasNextCursor();
            case LIST_QUOTAS_AFTER_DIRECTORY_ID ->
                response.hasQuotaPage()
                        && (response.getQuotaPage().getNextStartAfterId() == 0
                                || response.getQuotaPage().getNextStartAfterId()
                                        > request.getListQuotasAfterDirectoryId());
            case LIST_MULTIPART_UPLOADS -> response.hasMultipartUploadPage();
            case LIST_PARTS ->
                response.hasPartPage() && isValidPartPage(request.getListParts(), response.getPartPage());
            case GET_S3_CREDENTIALS, GET_S3_WRITE_CREDENTIALS -> response.hasS3Credentials();
            case REDEEM_READ_LINK, REDEEM_S3_SIGNATURE -> response.hasRedeemedAccess();
            case GET_STATUS -> response.hasClusterStatus();
            case PING, RENEW_SESSION_ID, CLOSE_SESSION_ID, REPORT_BAD_REPLICA, ADMIN, BODY_NOT_SET -> true;
        };
    }

    private static boolean isValidPipeline(Pipeline pipeline) {
        return pipeline.getMembersCount() == Protocols.REPLICA_COUNT
                && pipeline.getLaterPipelinesList().stream().allMatch(ResponseValidator::isValidPipeline)
                && pipeline.getStandbyPipelinesList().stream().allMatch(ResponseValidator::isValidPipeline);
    }

    private static boolean isValidSession(SessionGrant grant) {
        return grant.getLeaseTimeoutMillis() >= MIN_LEASE_TIMEOUT_MILLIS
                && grant.getLeaseTimeoutMillis() <= MAX_LEASE_TIMEOUT_MILLIS
                && grant.getChunkSizeBytes() >= MIN_CHUNK_SIZE_BYTES
                && grant.getChunkSizeBytes() <= Integer.MAX_VALUE;
    }

    private static boolean isValidEditResult(EditRequest request, EditResult result) {
        LeaseGrant grant = result.getLease();
        return !(request.hasCreate() || request.hasAppendPath() || request.hasResumeUpload())
                || (grant.hasLease() && isValidOffset(grant.getLength()) && grant.getNextChunkIndex() >= 0);
    }

    /** A page with has_more must advance, or a listing would never end. */
    private static boolean isValidPage(MetadataRequestOrBuilder request, DirectoryPage page) {
        int entryCount = page.getEntriesCount();
        if (entryCount == 0) {
            return page.getIsDirectory() && !page.getHasMore();
        }
        String lastName = page.getEntries(entryCount - 1).getName();
        String startAfterName = request.getList().getStartAfterName();
        return !page.getHasMore()
                || (request.getList().getIsUtf8Order()
                                ? Utf8Order.compareStrings(lastName, startAfterName)
                                : lastName.compareTo(startAfterName))
                        > 0;
    }

    private static boolean isValidPartPage(ListParts request, PartPage page) {
        return !page.getHasMore()
                || request.getMaxPartCount() == 0
                || (page.getPartsCount() > 0
                        && page.getParts(page.getPartsCount() - 1).getPartNumber() > request.getStartAfterPartNumber());
    }

    private static boolean isValidChunkList(ChunkList list) {
        long endOffset = 0;
        for (SealedChunk chunk : list.getSealedChunksList()) {
            if (chunk.getStartOffset() < endOffset || chunk.getEndOffset() <= chunk.getStartOffset()) {
                return false;
            }
            endOffset = chunk.getEndOffset();
        }
        int chunkIndex = -1;
        for (OpenChunk chunk : list.getOpenChunksList()) {
            if (chunk.getChunkIndex() <= chunkIndex || chunk.getMembersCount() != Protocols.REPLICA_COUNT) {
                return false;
            }
            chunkIndex = chunk.getChunkIndex();
        }
        return list.hasStatus()
                && isValidOffset(list.getStatus().getLength())
                && isValidOffset(list.getSealedLength())
                && endOffset <= list.getSealedLength()
                && list.getOpenChunksCount() <= Protocols.MAX_OPEN_CHUNKS;
    }

    private static boolean isValidOffset(long offset) {
        return offset >= 0 && offset < Packets.MAX_FILE_BYTES;
    }
}
