package dev.stillframe.bench.http;

import dev.stillframe.client.throttle.ReaderKeys;
import dev.stillframe.cluster.ClusterException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Where requests go, and the trust and the client key that they need, if any.
 *
 * @param weights each server's share. One with none is used only while all the others are shunned
 * @param ofReaders whether the servers that have a share are known to be readers
 * @param sharedTls the same trust as {@code tls}, for connections that ask for HTTP/2
 */
public record Target(
        List<URI> urls,
        List<Integer> weights,
        boolean ofReaders,
        ReaderKeys readerKeys,
        @Nullable SslContext tls,
        @Nullable SslContext sharedTls,
        @Nullable String key,
        boolean sharesConnections) {
    private Target(List<URI> urls, @Nullable SslContext tls, @Nullable SslContext sharedTls, @Nullable String key) {
        this(urls, Collections.nCopies(urls.size(), 1), false, ReaderKeys.NONE, tls, sharedTls, key, true);
    }

    /** Without sharing, each connection carries one call at a time. */
    public Target sharingConnections(boolean shares) {
        return new Target(urls, weights, ofReaders, readerKeys, tls, sharedTls, key, shares);
    }

    /** The same servers, of which only some readers take requests, unless none is among them. */
    public Target preferring(Map<URI, Integer> readers) {
        return urls.stream().noneMatch(readers::containsKey)
                ? this
                : new Target(
                        urls,
                        urls.stream().map(url -> readers.getOrDefault(url, 0)).toList(),
                        true,
                        readerKeys,
                        tls,
                        sharedTls,
                        key,
                        sharesConnections);
    }

    public Target routedBy(ReaderKeys keys) {
        return new Target(urls, weights, ofReaders, keys, tls, sharedTls, key, sharesConnections);
    }

    public Target withKey(String clientKey) {
        return new Target(urls, weights, ofReaders, readerKeys, tls, sharedTls, clientKey, sharesConnections);
    }

    public static Target plain(List<URI> urls) {
        for (URI url : urls) {
            if (!"http".equals(url.getScheme())
                    || url.getHost() == null
                    || url.getPath().length() > 1) {
                throw new ClusterException(url + " is not of the form http://host:port");
            }
        }
        return new Target(urls, null, null, null);
    }

    /** Trusts only this authority. Netty uses BoringSSL where it loads, and checks each node's name. */
    public static Target secure(List<URI> urls, Path authority, String key) {
        try {
            SslContextBuilder trust = SslContextBuilder.forClient().trustManager(authority.toFile());
            var http2 = new ApplicationProtocolConfig(
                    Protocol.ALPN, SelectorFailureBehavior.NO_ADVERTISE, SelectedListenerFailureBehavior.ACCEPT, "h2");
            return new Target(
                    urls, trust.build(), trust.applicationProtocolConfig(http2).build(), key);
        } catch (SSLException | IllegalArgumentException e) {
            throw new ClusterException("cannot trust " + authority + ": " + e.getMessage(), e);
        }
    }

    static InetSocketAddress address(URI url) {
        return new InetSocketAddress(url.getHost(), url.getPort() < 0 ? 80 : url.getPort());
    }

    /** The headers of every request to one of the servers, with their line ends. */
    String commonHeaders(URI url) {
        return "Host: " + url.getAuthority() + "\r\n" + (key == null ? "" : "Authorization: Bearer " + key + "\r\n");
    }

    @Override
    public String toString() {
        return urls.toString();
    }
}
