package dev.stillframe.server.net;

import dev.stillframe.cluster.CertifiedNames;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Holder;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.PemFile;
import dev.stillframe.core.base.wire.MalformedException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Puts TLS 1.3 on a node's connections, if its cluster uses it. */
public sealed interface Tls {
    static Tls of(NodeFolder folder) {
        return folder.config().tls() ? On.load(folder) : new Off();
    }

    /** Whose certificate the peer of a link has shown, or null without TLS. */
    static @Nullable Holder peerOf(Channel channel) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        try {
            return handler == null ? null : Holder.of(Trust.certificateOf(handler));
        } catch (SSLException e) {
            throw new MalformedException("it has shown no certificate");
        }
    }

    String name();

    default void acceptClient(Channel channel) {}

    /** The peer must show a certificate from the cluster's authority. */
    default void acceptPeer(Channel channel) {}

    /** The peer must show a certificate from the cluster's authority, for its own host. */
    default void dial(Channel channel, Member peer) {}

    /** Whether a peer that the earlier one let in might now be refused. */
    default boolean trustsLessThan(Tls earlier) {
        return false;
    }

    /** How many machines had held this node's place before it, as its certificate says. */
    default int certifiedGeneration() {
        return 0;
    }

    /** It will make no more links. Those that it has made go on. */
    default void release() {}

    /** Passes each new connection to the latest certificates. Only the thread that makes links may replace them. */
    final class Latest implements Tls {
        private volatile Tls tls;

        public Latest(Tls first) {
            tls = first;
        }

        public void replace(Tls later) {
            Tls earlier = tls;
            tls = later;
            earlier.release();
        }

        @Override
        public String name() {
            return tls.name();
        }

        @Override
        public int certifiedGeneration() {
            return tls.certifiedGeneration();
        }

        @Override
        public void acceptClient(Channel channel) {
            tls.acceptClient(channel);
        }

        @Override
        public void acceptPeer(Channel channel) {
            tls.acceptPeer(channel);
        }

        @Override
        public void dial(Channel channel, Member peer) {
            tls.dial(channel, peer);
        }
    }

    /** Plain TCP, for loopback. */
    record Off() implements Tls {
        @Override
        public String name() {
            return "off";
        }
    }

    /** BoringSSL, or the JDK's slower engine on a platform that lacks it. */
    record On(
            Function<Channel, ChannelHandler> http,
            SslContext acceptor,
            SslContext dialler,
            Trust trust,
            int certifiedGeneration)
            implements Tls {
        private static final String REISSUE =
                ". Run `stillframe rotate certificates --renamed`, and copy the node's folder here. If you changed the host in cluster.toml by hand, copy that too";

        private static On load(NodeFolder folder) {
            try {
                // Given files, Netty would load all of Bouncy Castle's provider to parse them.
                PrivateKey key = PemFile.privateKey(folder.tlsKey());
                X509Certificate own = PemFile.certificate(folder.tlsCertificate());
                if (!PemFile.isKeyOf(key, own)) {
                    throw new GeneralSecurityException("tls.key is not the key of tls.pem: copy both");
                }
                if (!CertifiedNames.cover(own, folder.member().host())) {
                    throw new GeneralSecurityException(
                            "tls.pem does not name its host, " + folder.member().host() + REISSUE);
                }
                Holder holder = Holder.of(own);
                if (!holder.id().equals(folder.member().id()) || !holder.holds(folder.member())) {
                    throw new GeneralSecurityException("tls.pem was issued to another machine, generation "
                            + holder.generation() + " of " + holder.id() + REISSUE);
                }
                Trust trust = Trust.of(folder, own);
                return new On(
                        OpenSsl.isAvailable()
                                ? boringSsl(key, own)
                                : jdk(build(SslContextBuilder.forServer(key, own), trust)),
                        build(SslContextBuilder.forServer(key, own).clientAuth(ClientAuth.REQUIRE), trust),
                        build(
                                SslContextBuilder.forClient()
                                        .keyManager(key, own)
                                        .endpointIdentificationAlgorithm("HTTPS"),
                                trust),
                        trust,
                        holder.generation());
            } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
                throw ClusterException.of("cannot load the TLS key and certificates in " + folder.path(), e);
            }
        }

        private static Function<Channel, ChannelHandler> boringSsl(PrivateKey key, X509Certificate own)
                throws IOException {
            var identity = ClientTls.identity(key, own);
            return _ -> new ClientTls(identity);
        }

        private static Function<Channel, ChannelHandler> jdk(SslContext context) {
            return channel -> impatient(context.newHandler(channel.alloc()));
        }

        private static SslContext build(SslContextBuilder builder, Trust trust) throws SSLException {
            return builder.sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
                    .protocols("TLSv1.3")
                    .trustManager(trust.authorities())
                    .build();
        }

        @Override
        public String name() {
            return OpenSsl.isAvailable() ? OpenSsl.versionString() : "JDK";
        }

        @Override
        public boolean trustsLessThan(Tls earlier) {
            return earlier instanceof On on && trust.isNarrowerThan(on.trust);
        }

        @Override
        public void release() {
            ReferenceCountUtil.release(acceptor);
            ReferenceCountUtil.release(dialler);
        }

        @Override
        public void acceptClient(Channel channel) {
            channel.pipeline().addFirst(http.apply(channel));
        }

        @Override
        public void acceptPeer(Channel channel) {
            add(channel, acceptor.newHandler(channel.alloc()));
        }

        @Override
        public void dial(Channel channel, Member peer) {
            add(channel, dialler.newHandler(channel.alloc(), peer.host(), peer.linkPort()));
        }

        private void add(Channel channel, SslHandler handler) {
            trust.watch(handler, channel);
            channel.pipeline().addFirst(impatient(handler));
        }

        private static SslHandler impatient(SslHandler handler) {
            handler.setCloseNotifyFlushTimeoutMillis(100); // A stalled peer must not hold on to its buffers.
            return handler;
        }
    }
}
