package io.leasefs.metadata.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.wire.CompletedUpload;
import io.leasefs.protocol.wire.ListParts;
import io.leasefs.protocol.wire.ObjectCreation;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The results of the last completions of multipart uploads, which answer a retry after its object was moved, replaced or deleted. */
final class CompletedUploads {
    /** They take at most 4 MB of heap. */
    private static final int MAX_RECORD_COUNT = 10_000;

    private final SequencedMap<Long, CompletedUpload> recordsByUploadId = new LinkedHashMap<>();

    void recordCompletion(FilePath path, ObjectCreation object, FileInode file) {
        addRecord(CompletedUpload.newBuilder()
                .setUploadId(object.getUploadId())
                .setCompletionHash(object.getAttributes().getCompletionHash())
                .setPathHash(hashPath(path))
                .setFileId(file.id())
                .setEpoch(file.epoch())
                .setLength(file.flushPoint())
                .setChecksum(object.getAttributes().getChecksum())
                .build());
    }

    @Nullable
    CompletedUpload findCompletion(FilePath path, ListParts request) {
        CompletedUpload completion = recordsByUploadId.get(request.getUploadId());
        return completion != null
                        && request.getCompletionHash() != 0
                        && completion.getCompletionHash() == request.getCompletionHash()
                        && completion.getPathHash() == hashPath(path)
                ? completion
                : null;
    }

    void addRecord(CompletedUpload completion) {
        recordsByUploadId.put(completion.getUploadId(), completion);
        if (recordsByUploadId.size() > MAX_RECORD_COUNT) {
            recordsByUploadId.pollFirstEntry();
        }
    }

    Collection<CompletedUpload> getRecords() {
        return recordsByUploadId.values();
    }

    private static long hashPath(FilePath path) {
        return Hashing.farmHashFingerprint64()
                .hashString(path.toString(), UTF_8)
                .asLong();
    }
}
