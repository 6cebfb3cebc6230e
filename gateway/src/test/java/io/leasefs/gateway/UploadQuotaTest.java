package io.leasefs.gateway;

import static io.leasefs.gateway.GatewayClient.getHeader;
import static io.leasefs.gateway.TusRequests.getOffset;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.QuotaClient;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.Quota;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UploadQuotaTest extends S3TestCase {
    @AfterEach
    void removeQuota() {
        new QuotaClient(gateway.client.getAsyncClient())
                .setQuotaAsync(bucket, Quota.getDefaultInstance())
                .join();
    }

    @Test
    void multipartReplacementNeedsRoomForTheDifference() throws Exception {
        setQuota(100);
        assertOutcome("ok", "PUT", "/a", "x".repeat(60));
        String upload = startUpload("/a");

        String tag =
                sendRequest("PUT", upload + "&partNumber=1", "y".repeat(100)).getHeader("ETag");
        assertThat(sendRequest("PUT", upload + "&partNumber=2", "y").status()).isEqualTo(507);
        assertOutcome("ok", "POST", upload, formatParts(1, tag));

        assertThat(readText("/a")).isEqualTo("y".repeat(100));
    }

    @Test
    void replacementThatIsNotLargerSucceedsAboveTheLimit() throws Exception {
        assertOutcome("ok", "PUT", "/a", "x".repeat(60));
        assertOutcome("ok", "PUT", "/b", "x".repeat(60));
        setQuota(10);

        assertThat(sendRequest("PUT", "/a", "y".repeat(61)).status()).isEqualTo(507);
        assertOutcome("ok", "PUT", "/a", "y".repeat(60));
        String upload = startUpload("/b");
        assertOutcome("ok", "PUT", upload + "&partNumber=1", "y".repeat(40));
        assertThat(sendRequest("PUT", upload + "&partNumber=2", "y".repeat(21)).status())
                .isEqualTo(507);
    }

    @Test
    void uploadThatFillsTheQuotaRaisesTheAlert() throws Exception {
        setQuota(100);
        String upload = startUpload("/a");

        assertOutcome("ok", "PUT", upload + "&partNumber=1", "x".repeat(100));

        assertThat(listQuotaAlerts()).anyMatch(message -> message.contains(bucket));
        assertOutcome("ok", "DELETE", upload, "");
        assertThat(listQuotaAlerts()).noneMatch(message -> message.contains(bucket));
    }

    @Test
    void uploadOfNamedFeedResumesAtAnotherGateway() throws Exception {
        setQuota(1);
        var tus = new TusRequests(gateway, bucket + "/camera");
        String location = getHeader(
                gateway.sendRequest(tus.createTusRequest(
                                address, tus.getCreationTarget() + "?feed=" + bucket, "Upload-Length: 2000")
                        .POST(BodyPublishers.noBody())),
                "Location");
        assertThat(getOffset(tus.sendPatch(address, location, 0, new byte[1000], "")))
                .isEqualTo(1000);

        assertThat(getOffset(tus.sendPatch(gateway.secondAddress, location, 1000, new byte[1000], "")))
                .isEqualTo(2000);

        assertThat(gateway.readFile(bucket + "/camera")).hasSize(2000);
    }

    private String startUpload(String key) throws Exception {
        return key + "?uploadId=" + sendRequest("POST", key + "?uploads", "").getElement("UploadId");
    }

    private void setQuota(long maxBytes) {
        new QuotaClient(gateway.client.getAsyncClient())
                .setQuotaAsync(bucket, Quota.newBuilder().setMaxBytes(maxBytes).build())
                .join();
    }

    private List<String> listQuotaAlerts() throws IOException {
        return gateway.client.getClusterStatus().getAlertsList().stream()
                .filter(alert -> alert.getKind().equals("quota_reached"))
                .map(Alert::getCause)
                .toList();
    }
}
