package dev.stillframe.server.http;

import io.netty.channel.Channel;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Each refusal names the two ends of the connection that its request came by, and the node's URL, in a header that is for one hop only.
 * A client that finds its own connection and URL there knows that no proxy has sent its request twice. The ends alone would not
 * do, since every machine has the same loopback addresses.
 */
final class Ends {
    private Ends() {}

    static String headerOf(Channel channel, String nodeUrl) {
        return "keep-alive: from=\"" + text(channel.remoteAddress()) + "\", to=\"" + text(channel.localAddress())
                + "\", node=\"" + nodeUrl + "\"\r\n";
    }

    private static String text(@Nullable SocketAddress end) {
        if (!(end instanceof InetSocketAddress address)) {
            return "";
        }
        String host = address.getAddress().getHostAddress();
        return (address.getAddress() instanceof Inet6Address ? "[" + host.replaceFirst("%.*", "") + "]" : host) + ":"
                + address.getPort();
    }
}
