package io.leasefs.gateway.s3;

import io.leasefs.http.FileVersion;
import io.leasefs.http.HttpExchange;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.DeleteObject;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.ObjectEdit;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpStatus;

/** Serves DeleteObject, DeleteObjects and DeleteBucket. */
final class DeleteOperations {
    private static final int MAX_KEY_COUNT = 1000;

    /** No file has this id. */
    private static final FileVersion UNKNOWN_VERSION = new FileVersion(-1, 0, 0);

    private DeleteOperations() {}

    static void deleteBucket(WriteRequest request) throws IOException {
        request.getObjectClient()
                .applyEdit(ObjectEdit.newBuilder()
                        .setPath("/" + request.getBucket())
                        .setDeleteDirectory(true));
        request.exchange().sendEmptyResponse(HttpStatus.NO_CONTENT_204);
    }

    static void deleteObject(WriteRequest request) throws IOException {
        HttpExchange exchange = request.exchange();
        if (!exchange.getHeader("If-None-Match").isEmpty()
                || !exchange.getHeader("If-Unmodified-Since").isEmpty()) {
            throw S3Exception.createNotImplemented("a deletion with a condition other than If-Match");
        }
        request.getObjectClient()
                .waitForEdit(startDeletion(request, request.getKey(), exchange.getHeaderList("If-Match")));
        exchange.sendEmptyResponse(HttpStatus.NO_CONTENT_204);
    }

    static void deleteObjects(WriteRequest request) throws IOException {
        XmlElement document = XmlElement.readDocument(request.exchange(), new RequestBody(request), "Delete");
        List<XmlElement> objects = document.listChildren("Object");
        if (objects.isEmpty() || objects.size() > MAX_KEY_COUNT) {
            throw XmlElement.createMalformed("it must have 1 to " + MAX_KEY_COUNT + " objects");
        }
        for (XmlElement object : objects) {
            if (object.getChildText("Key").isEmpty()) {
                throw XmlElement.createMalformed("an Object has no Key");
            }
            if (!Set.of("", "null").contains(object.getChildText("VersionId"))
                    || !(object.getChildText("LastModifiedTime") + object.getChildText("Size")).isEmpty()) {
                throw S3Exception.createNotImplemented("a deletion with a VersionId, LastModifiedTime or Size");
            }
            XmlDocument.reserveEntry(request.exchange(), object.getChildText("Key"));
        }
        // All edits are in flight together, and share a few log entries.
        List<CompletableFuture<EditResult>> deletions = objects.stream()
                .map(object -> startDeletion(request, object.getChildText("Key"), object.getChildText("ETag")))
                .toList();
        boolean isQuiet = Boolean.parseBoolean(document.getChildText("Quiet").strip());
        var xml = new XmlDocument("DeleteResult", true);
        for (int index = 0; index < objects.size(); index++) {
            String key = objects.get(index).getChildText("Key");
            try {
                request.getObjectClient().waitForEdit(deletions.get(index));
                if (!isQuiet) {
                    xml.openElement("Deleted").addKey("Key", key).closeElement();
                }
            } catch (LeaseFsException error) {
                request.translateError(error)
                        .addElements(xml.openElement("Error").addKey("Key", key))
                        .closeElement();
            }
        }
        xml.sendDocument(request.exchange());
    }

    /** {@code entityTag} is empty without a condition. */
    private static CompletableFuture<EditResult> startDeletion(WriteRequest request, String key, String entityTag) {
        String path = "/" + request.getBucket() + "/" + key;
        if (!isValidKeyPath(path)) {
            // No object has this key, so its deletion is complete.
            return CompletableFuture.completedFuture(EditResult.getDefaultInstance());
        }
        ObjectEdit.Builder edit = ObjectEdit.newBuilder().setPath(path);
        if (key.endsWith("/")) {
            edit.setDeleteDirectory(true);
        } else if (entityTag.isEmpty() || entityTag.equals("*")) {
            edit.setDeleteObject(DeleteObject.getDefaultInstance());
        } else {
            FileVersion version = FileVersion.parseEntityTag(ObjectListing.quoteEntityTag(entityTag));
            if (version == null || version.fileId() == 0) {
                version = UNKNOWN_VERSION;
            }
            edit.getDeleteObjectBuilder()
                    .setFileId(version.fileId())
                    .setEpoch(version.writerEpoch())
                    .setLength(version.length());
        }
        return request.getObjectClient().startEdit(edit);
    }

    private static boolean isValidKeyPath(String path) {
        try {
            return FilePath.parse(path).names().size() > 1 && !path.contains("//");
        } catch (LeaseFsException _) {
            return false;
        }
    }
}
