package io.leasefs.protocol.transport;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.grpc.netty.GrpcSslContexts;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.security.Certificates;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * How one process protects its sockets. With TLS, a certificate proves a node's role. Without it, sockets are confined
 * to loopback, and nodes recognize each other by a shared secret. Immutable.
 */
public final class TransportSecurity {
    /** Plaintext on loopback, for a process that is not a node. */
    public static final TransportSecurity LOOPBACK_CLIENT = createLoopbackNode(ByteString.EMPTY);

    private static final String TLS_VERSION = "TLSv1.3";

    private final @Nullable SslContext clientContext;
    private final @Nullable SslContext serverContext;
    private final ByteString nodeSecret;

    /** Set only for a TLS client, which they describe fully. */
    private final @Nullable List<X509Certificate> clientAuthorities;

    private TransportSecurity(
            @Nullable SslContext clientContext,
            @Nullable SslContext serverContext,
            ByteString nodeSecret,
            @Nullable List<X509Certificate> clientAuthorities) {
        this.clientContext = clientContext;
        this.serverContext = serverContext;
        this.nodeSecret = nodeSecret;
        this.clientAuthorities = clientAuthorities;
    }

    public static TransportSecurity createLoopbackNode(ByteString nodeSecret) {
        return new TransportSecurity(null, null, nodeSecret, null);
    }

    /** Returns the security of a client that accepts only servers whose certificates {@code authorities} issued. */
    public static TransportSecurity createTlsClient(List<X509Certificate> authorities) throws SSLException {
        return new TransportSecurity(
                buildContext(createClientBuilder(), authorities), null, ByteString.EMPTY, List.copyOf(authorities));
    }

    /** Returns the security of a node whose private key and certificate are in the PEM file {@code identityFile}. */
    public static TransportSecurity createTlsNode(List<X509Certificate> authorities, File identityFile)
            throws SSLException, ConfigException {
        PrivateKey key = Certificates.readPrivateKey(identityFile.toPath());
        List<X509Certificate> chain = Certificates.readCertificates(identityFile.toPath());
        return new TransportSecurity(
                buildContext(createClientBuilder().keyManager(key, chain), authorities),
                // Clients share the nodes' ports, and present tokens instead of certificates.
                buildContext(SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.OPTIONAL), authorities),
                ByteString.EMPTY,
                null);
    }

    /** TLS clients that trust the same authorities are equal, so that two loads of one configuration file are. */
    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof TransportSecurity security
                        && clientAuthorities != null
                        && clientAuthorities.equals(security.clientAuthorities));
    }

    @Override
    public int hashCode() {
        return Objects.hashCode(clientAuthorities);
    }

    public boolean hasTls() {
        return clientContext != null;
    }

    /** Resolves {@code address}, and refuses it if it is beyond loopback and this process has no certificate. */
    public InetSocketAddress resolveListenAddress(String address) throws IOException {
        InetSocketAddress socketAddress = Sockets.resolveAddress(Sockets.parseAddress(address));
        if (serverContext == null && !socketAddress.getAddress().isLoopbackAddress()) {
            throw new IOException("a node without a TLS certificate listens only on loopback, and " + address
                    + " is not a loopback address. Run \"leasefs credentials create\", and set credentials.directory");
        }
        return socketAddress;
    }

    @Nullable
    SslContext getClientContext() {
        return clientContext;
    }

    @Nullable
    SslContext getServerContext() {
        return serverContext;
    }

    ByteString getNodeSecret() {
        return nodeSecret;
    }

    /** Returns whether the peer of an accepted socket is a node of {@code role}. On loopback a node has every role. */
    boolean isPeerNode(NodeRole role, @Nullable SSLSession session, byte @Nullable [] presentedSecret) {
        if (session == null) {
            return !nodeSecret.isEmpty() && MessageDigest.isEqual(nodeSecret.toByteArray(), presentedSecret);
        }
        try {
            return Certificates.hasRole((X509Certificate) session.getPeerCertificates()[0], role);
        } catch (SSLPeerUnverifiedException error) {
            return false;
        }
    }

    /** Returns a socket that, without TLS, refuses to connect beyond loopback, where a token would be exposed. */
    SocketChannel createClientChannel() {
        SocketChannel channel = Sockets.getChannelFactory().newChannel();
        if (!hasTls()) {
            channel.pipeline().addLast(new LoopbackGuard());
        }
        return channel;
    }

    /** Describes a failure to connect that either side's configuration causes, and returns null for any other. */
    static @Nullable String findRejection(Throwable error) {
        for (Throwable cause : Throwables.getCausalChain(error)) {
            if (cause instanceof CertificateException) {
                return "the server's certificate is not acceptable: "
                        + Throwables.getRootCause(cause).getMessage();
            }
            if (cause instanceof NotSslRecordException) {
                return "the server does not use TLS";
            }
            if (cause instanceof LeaseFsException failure && failure.getCode() == ErrorCode.HANDSHAKE_REJECTED) {
                return failure.getMessage();
            }
        }
        return null;
    }

    private static SslContextBuilder createClientBuilder() {
        return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    }

    private static SslContext buildContext(SslContextBuilder builder, List<X509Certificate> authorities)
            throws SSLException {
        // Compressing the short certificate chain would take a sixth of a server's handshake.
        return GrpcSslContexts.configure(builder)
                .option(
                        OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                        OpenSslCertificateCompressionConfig.newBuilder().build())
                .protocols(TLS_VERSION)
                .trustManager(authorities)
                .build();
    }

    static final class LoopbackGuard extends ChannelOutboundHandlerAdapter {
        @Override
        public void connect(
                ChannelHandlerContext context,
                SocketAddress remoteAddress,
                SocketAddress localAddress,
                ChannelPromise promise) {
            if (((InetSocketAddress) remoteAddress).getAddress().isLoopbackAddress()) {
                context.connect(remoteAddress, localAddress, promise);
            } else {
                promise.setFailure(
                        LeaseFsException.create(
                                ErrorCode.HANDSHAKE_REJECTED,
                                "a connection beyond loopback needs TLS: set tls.ca.file for a client, or give a node a certificate"));
                context.close();
            }
        }
    }
}
