package io.leasefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(LoopbackFixture.TIMEOUT_SECONDS)
final class HandshakeTimerTest {
    private final EventLoopGroup acceptingLoop = new MultiThreadIoEventLoopGroup(1, Sockets.createIoFactory());
    private final EventLoopGroup servingLoop = new MultiThreadIoEventLoopGroup(1, Sockets.createIoFactory());
    private final UnauthenticatedSockets sockets = new UnauthenticatedSockets(TimeUnit.HOURS.toMillis(1));
    private final CompletableFuture<Channel> acceptedChannel = new CompletableFuture<>();
    private final CompletableFuture<Void> loopResumption = new CompletableFuture<>();
    private final List<Throwable> pipelineErrors = new CopyOnWriteArrayList<>();

    @AfterEach
    void stopLoops() throws InterruptedException {
        loopResumption.complete(null);
        acceptingLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        servingLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }

    @Test
    void cancellationIgnoresThatAcceptingLoopHasShutDown() throws Exception {
        try (var socket = new Socket()) {
            socket.connect(bindServer());
            Channel channel = acceptedChannel.get();
            channel.deregister().sync();
            servingLoop.register(channel).sync();
            int handlerCount = channel.pipeline().toMap().size();
            shutDownAcceptingLoopWithPendingTimer();

            sockets.markAuthenticated(channel.localAddress(), channel.remoteAddress());
            servingLoop.submit(() -> {}).sync();

            assertThat(channel.pipeline().toMap()).hasSize(handlerCount - 1);
            assertThat(pipelineErrors).isEmpty();
        }
    }

    /** The blocked loop rejects tasks but cannot cancel its timers. A graceful shutdown has no such state that lasts. */
    @SuppressWarnings("deprecation")
    private void shutDownAcceptingLoopWithPendingTimer() throws Exception {
        var loopStop = new CompletableFuture<Void>();
        acceptingLoop.execute(() -> {
            loopStop.complete(null);
            loopResumption.join();
        });
        loopStop.get();
        acceptingLoop.shutdown();
    }

    private InetSocketAddress bindServer() throws InterruptedException {
        return (InetSocketAddress) new ServerBootstrap()
                .group(acceptingLoop)
                .channelFactory(sockets::createServerChannel)
                .childHandler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                        acceptedChannel.complete(context.channel());
                    }

                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
                        pipelineErrors.add(error);
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel()
                .localAddress();
    }
}
