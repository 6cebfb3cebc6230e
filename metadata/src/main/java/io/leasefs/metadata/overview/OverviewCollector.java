package io.leasefs.metadata.overview;

import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.ClusterOverview;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MemberOverview;
import io.leasefs.protocol.wire.OverviewPage;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** Collects the overviews of the metadata servers, so that each of them can serve the status page. Thread-safe. */
public final class OverviewCollector {
    private final String clusterId;
    private final EventLoop loop;
    private final Network network;
    private final Source source;

    /** The local server. It is called on the loop. */
    public interface Source {
        ClusterStatus describeCluster();

        OverviewPager startOverview();
    }

    public OverviewCollector(String clusterId, EventLoop loop, Network network, Source source) {
        this.clusterId = clusterId;
        this.loop = loop;
        this.network = network;
        this.source = source;
    }

    /** Answers the overview requests of the other metadata servers. */
    public void startListening() {
        network.listen(
                OverviewCall.PROTOCOL, () -> loop, connection -> new Responder(connection, source.startOverview()));
    }

    public CompletableFuture<ClusterStatus> fetchLocalStatus() {
        return CompletableFuture.supplyAsync(source::describeCluster, loop);
    }

    public CompletableFuture<MemberOverview> fetchLocalOverview() {
        return CompletableFuture.supplyAsync(source::startOverview, loop)
                .thenCompose(pager -> collectPages(pager, MemberOverview.newBuilder()));
    }

    public CompletableFuture<ClusterOverview> fetchClusterOverview() {
        return fetchLocalOverview().thenComposeAsync(this::addOtherMembers, loop);
    }

    private CompletableFuture<ClusterOverview> addOtherMembers(MemberOverview local) {
        var overview = CompletableFuture.completedFuture(
                ClusterOverview.newBuilder().setClusterId(clusterId).addMembers(local));
        for (String address : local.getStatus().getServer().getMemberAddressesList()) {
            if (!address.equals(local.getAddress())) {
                overview = overview.thenCombine(
                        new OverviewCall(loop, network, address).getResult(), ClusterOverview.Builder::addMembers);
            }
        }
        return overview.thenApply(ClusterOverview.Builder::build);
    }

    private CompletableFuture<MemberOverview> collectPages(OverviewPager pager, MemberOverview.Builder overview) {
        return CompletableFuture.supplyAsync(pager::buildNextPage, loop).thenCompose(page -> {
            overview.mergeFrom(page.getContent());
            return page.getHasMore()
                    ? collectPages(pager, overview)
                    : CompletableFuture.completedFuture(
                            overview.setAddress(overview.getStatus().getServer().getAddress())
                                    .build());
        });
    }

    private record Responder(Connection<OverviewPage> connection, OverviewPager pager)
            implements ConnectionListener<Empty> {
        @Override
        public void onMessage(Empty request, ByteBuf payload) {
            connection.send(pager.buildNextPage());
        }

        @Override
        public void onClose(Failure cause) {}
    }
}
