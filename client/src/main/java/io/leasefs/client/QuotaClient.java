package io.leasefs.client;

import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.Quota;
import io.leasefs.protocol.wire.QuotaPage;
import io.leasefs.protocol.wire.QuotaStatus;
import io.leasefs.protocol.wire.SetQuota;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sets and lists the limits of directories. */
public final class QuotaClient {
    private final AsyncClient client;

    public QuotaClient(AsyncClient client) {
        this.client = client;
    }

    /** Replaces the limits of a directory. A quota without a limit removes them. It needs the admin permission. */
    public void setQuota(String path, Quota quota) throws IOException {
        BlockingCalls.waitForResult(setQuotaAsync(path, quota));
    }

    public CompletableFuture<?> setQuotaAsync(String path, Quota quota) {
        return AsyncClient.callWithPath(
                path,
                validPath -> client.getMetadata()
                        .applyEdit(EditRequest.newBuilder()
                                .setSetQuota(
                                        SetQuota.newBuilder().setPath(validPath).setQuota(quota))));
    }

    /** Returns the quotas of the directories that the token covers. */
    public List<QuotaStatus> listQuotas() throws IOException {
        return BlockingCalls.waitForResult(listQuotasAsync());
    }

    public CompletableFuture<List<QuotaStatus>> listQuotasAsync() {
        return collectQuotas(0, new ArrayList<>());
    }

    private CompletableFuture<List<QuotaStatus>> collectQuotas(long startAfterId, List<QuotaStatus> quotas) {
        return client.getMetadata()
                .callLeader(MetadataRequest.newBuilder().setListQuotasAfterDirectoryId(startAfterId))
                .thenCompose(response -> {
                    QuotaPage page = response.getQuotaPage();
                    quotas.addAll(page.getQuotasList());
                    return page.getNextStartAfterId() == 0
                            ? CompletableFuture.completedFuture(quotas)
                            : collectQuotas(page.getNextStartAfterId(), quotas);
                });
    }
}
