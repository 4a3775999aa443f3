package dev.stillframe.server.http;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** A node's HTTP port. It gives each new connection to the server that has the fewest. */
public final class HttpListener {
    /** Connections that are on their way to a full server, which will close an idle one for each. */
    public static final int MOST_EXTRA_CONNECTIONS = 64;

    private final List<HttpServer> servers;
    private final HttpBudget budget;
    private final Channel socket;

    /** Starts to listen, on the first server's loop, which the caller must still own. */
    public HttpListener(InetSocketAddress address, List<HttpServer> servers, HttpBudget budget) {
        this.servers = servers;
        this.budget = budget;
        this.socket = servers.getFirst().transport().accept(address, this::place);
    }

    /** Any thread may call this. */
    public void close() {
        var _ = socket.close();
    }

    private void place(Channel connection) {
        int open = servers.stream().mapToInt(HttpServer::connectionCount).sum();
        if (open >= budget.connections() + MOST_EXTRA_CONNECTIONS) {
            connection.unsafe().closeForcibly(); // It has no loop to be closed on.
        } else {
            Collections.min(servers, Comparator.comparingInt(HttpServer::connectionCount))
                    .adopt(connection, open >= budget.connections());
        }
    }
}
