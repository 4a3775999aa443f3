package dev.stillframe.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** The socket of one connection, with TLS if its URL asks for that. */
final class Wire implements AutoCloseable {
    private final SocketChannel channel = SocketChannel.open();
    private BooleanSupplier trusted = () -> true;

    Wire() throws IOException {}

    /** What a request names of its URL. */
    static String targetOf(URI url) {
        return url.getRawQuery() == null ? url.getRawPath() : url.getRawPath() + "?" + url.getRawQuery();
    }

    /** {@code protocols} are those that it offers in TLS, if any. */
    Socket connect(URI url, @Nullable Authority tls, String... protocols) throws IOException {
        boolean secure = url.getScheme().equals("https");
        int port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
        Socket plain = channel.socket();
        plain.setTcpNoDelay(true);
        plain.connect(new InetSocketAddress(url.getHost(), port));
        if (!secure) {
            return plain;
        }
        var factory = tls == null ? (SSLSocketFactory) SSLSocketFactory.getDefault() : relyOn(tls);
        var socket = (SSLSocket) factory.createSocket(plain, url.getHost(), plain.getPort(), true);
        SSLParameters checked = socket.getSSLParameters();
        checked.setEndpointIdentificationAlgorithm("HTTPS");
        checked.setApplicationProtocols(protocols);
        socket.setSSLParameters(checked);
        socket.startHandshake();
        return socket;
    }

    private SSLSocketFactory relyOn(Authority authority) {
        SSLContext context = authority.context();
        trusted = () -> authority.stillHas(context);
        return context.getSocketFactory();
    }

    /** False once the authority's file has changed, since its peer may then be one that was to be shut out. */
    boolean isTrusted() {
        return trusted.getAsBoolean();
    }

    boolean isConnected() {
        return channel.isConnected();
    }

    boolean isOpen() {
        return channel.isOpen();
    }

    /** Whether the other end has neither hung up nor spoken. It does not wait. */
    boolean isQuiet() {
        try {
            channel.configureBlocking(false);
            int read = channel.read(ByteBuffer.allocate(1));
            channel.configureBlocking(true);
            return read == 0;
        } catch (IOException _) {
            return false;
        }
    }

    /** Any thread may call this. It does not wait. */
    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException _) {
            // It is of no more use either way.
        }
    }
}
