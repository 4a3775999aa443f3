import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Open-loop load on loopback: {@code FIRST_PORT PORTS MOST_CONNECTIONS PATH RATE:SECONDS...}. Each body is a random number,
 * and each request that finds no idle connection opens one. A reply is good if it is a 200 within 300 ms of when its request
 * was due. It prints a line for each 3 s, with how late it was itself.
 */
final class OpenLoad {
    private static final long SECOND = 1_000_000_000;
    private static final int PERIOD_S = 3;

    private static final class Link {
        final ByteBuffer reply = ByteBuffer.allocate(1024);
        SocketChannel channel;
        int port;
        long dueAt;
    }

    private final Selector selector;
    private final List<ArrayDeque<Link>> idle = new ArrayList<>();
    private final Random random = new Random();
    private int firstPort;
    private int mostLinks;
    private String path;
    private int links;
    private int good;
    private int late;
    private int refused;
    private int lost;
    private long lag;

    OpenLoad() throws IOException {
        selector = Selector.open();
    }

    void main(String[] args) throws IOException {
        firstPort = Integer.parseInt(args[0]);
        while (idle.size() < Integer.parseInt(args[1])) {
            idle.add(new ArrayDeque<>());
        }
        mostLinks = Integer.parseInt(args[2]);
        path = args[3];
        long began = System.nanoTime();
        int seconds = 0;
        for (String phase : List.of(args).subList(4, args.length)) {
            int rate = Integer.parseInt(phase.split(":")[0]);
            for (int end = seconds + Integer.parseInt(phase.split(":")[1]); seconds < end; seconds += PERIOD_S) {
                offer(began + seconds * SECOND, rate);
                System.out.printf(
                        "%ds offer=%d good/s=%d late/s=%d refused/s=%d lost=%d connections=%d lag_ms=%d%n",
                        seconds + PERIOD_S, rate, good / PERIOD_S, late / PERIOD_S, refused / PERIOD_S, lost, links, lag / 1_000_000);
                good = late = refused = lost = 0;
                lag = 0;
            }
        }
    }

    private void offer(long from, int rate) throws IOException {
        for (long i = 0; i < (long) rate * PERIOD_S; i++) {
            long dueAt = from + i * SECOND / rate;
            while (System.nanoTime() < dueAt) {
                selector.select(this::serve, 1);
            }
            if (i % 16 == 0) {
                selector.selectNow(this::serve);
            }
            lag = Math.max(lag, System.nanoTime() - dueAt);
            send(dueAt);
        }
    }

    private void send(long dueAt) throws IOException {
        int port = random.nextInt(idle.size());
        Link link = idle.get(port).pollLast();
        for (int other = 0; link == null && links >= mostLinks && other < idle.size(); other++) {
            link = idle.get(other).pollLast();
        }
        if (link != null) {
            link.dueAt = dueAt;
            write(link);
        } else if (links < mostLinks) {
            open(port, dueAt);
        } else {
            lost++;
        }
    }

    private void open(int port, long dueAt) throws IOException {
        Link link = new Link();
        link.port = port;
        link.dueAt = dueAt;
        link.channel = SocketChannel.open().setOption(StandardSocketOptions.TCP_NODELAY, true);
        link.channel.configureBlocking(false);
        links++;
        boolean connected = link.channel.connect(new InetSocketAddress("127.0.0.1", firstPort + port));
        link.channel.register(selector, connected ? SelectionKey.OP_READ : SelectionKey.OP_CONNECT, link);
        if (connected) {
            write(link);
        }
    }

    private void write(Link link) {
        String body = Integer.toString(random.nextInt(1_000_000));
        String request = "POST " + path + " HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        try {
            link.channel.write(ByteBuffer.wrap(request.getBytes(US_ASCII)));
        } catch (IOException e) {
            drop(link);
        }
    }

    private void serve(SelectionKey key) {
        Link link = (Link) key.attachment();
        try {
            if (key.isConnectable()) {
                link.channel.finishConnect();
                key.interestOps(SelectionKey.OP_READ);
                write(link);
            } else if (link.channel.read(link.reply) < 0) {
                drop(link);
            } else {
                take(link);
            }
        } catch (IOException e) {
            drop(link);
        }
    }

    private void take(Link link) {
        String reply = new String(link.reply.array(), 0, link.reply.position(), US_ASCII);
        int head = reply.indexOf("\r\n\r\n");
        int length = reply.indexOf("content-length: ") + "content-length: ".length();
        if (head < 0 || reply.length() < head + 4 + Integer.parseInt(reply, length, reply.indexOf('\r', length), 10)) {
            return;
        }
        if (!reply.startsWith("200", 9)) {
            refused++;
        } else if (System.nanoTime() - link.dueAt <= SECOND * 3 / 10) {
            good++;
        } else {
            late++;
        }
        link.reply.clear();
        idle.get(link.port).add(link);
    }

    private void drop(Link link) {
        links--;
        lost += idle.get(link.port).remove(link) ? 0 : 1;
        try {
            link.channel.close();
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
    }
}
