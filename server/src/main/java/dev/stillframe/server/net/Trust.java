package dev.stillframe.server.net;

import dev.stillframe.cluster.Edition;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.PemFile;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;

/** The certificates that a node takes from its peers. */
@SuppressWarnings("FutureReturnValueIgnored")
record Trust(List<X509Certificate> authorities, int oldestEdition) {
    /** It must cover the node's own certificate, or the peers would not either. */
    static Trust of(NodeFolder folder, X509Certificate own) throws GeneralSecurityException {
        var trust = new Trust(PemFile.certificates(folder.authorityCertificate()), folder.oldestEdition());
        if (trust.authorities.stream()
                .noneMatch(it -> it.getSubjectX500Principal().equals(own.getIssuerX500Principal()))) {
            throw new GeneralSecurityException("tls.pem is from no authority in ca.pem");
        }
        return trust;
    }

    boolean isNarrowerThan(Trust earlier) {
        return oldestEdition > earlier.oldestEdition || !authorities.containsAll(earlier.authorities);
    }

    static X509Certificate certificateOf(SslHandler handler) throws SSLException {
        return (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
    }

    /** Fails a link whose peer's certificate has been rotated away, before anything that it sends is read. */
    void watch(SslHandler handler, Channel channel) {
        handler.handshakeFuture().addListener(done -> {
            if (done.isSuccess() && Edition.of(certificateOf(handler)) < oldestEdition) {
                channel.pipeline().fireExceptionCaught(new SSLException("its certificate has been rotated away"));
            }
        });
    }
}
