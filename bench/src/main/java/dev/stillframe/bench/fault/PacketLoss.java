package dev.stillframe.bench.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.cluster.ClusterException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Has the kernel lose a share of the packets on one node's links, both ways, so that TCP reacts as it really does. It needs Linux, root
 * and {@code nft}. The rules go by the node's ports, which it looks up again and again. They lapse by themselves if this program dies.
 */
final class PacketLoss implements AutoCloseable {
    private static final long REFRESH_MS = 250;

    private final long pid;
    private final int linkPort;
    private final Set<Integer> peersPorts;
    private final String table;
    private final ScheduledExecutorService refresher =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

    /** {@code peersPorts} are those on which the other nodes take links. */
    PacketLoss(long pid, int linkPort, Set<Integer> peersPorts, int percent) {
        this.pid = pid;
        this.linkPort = linkPort;
        this.peersPorts = peersPorts;
        this.table = "inet stillframe_bench_" + pid;
        nft("""
                table TABLE {
                  set ports { type inet_service; timeout 5s; }
                  chain arriving {
                    type filter hook input priority 0;
                    tcp dport @ports LOSE
                    iifname "lo" tcp sport @ports LOSE
                  }
                  chain leaving {
                    type filter hook output priority 0;
                    oifname != "lo" tcp sport @ports LOSE
                  }
                }
                """.replace("TABLE", table).replace("LOSE", "numgen random mod 100 < " + percent + " drop"));
        refresh();
        var _ = refresher.scheduleWithFixedDelay(this::refresh, REFRESH_MS, REFRESH_MS, TimeUnit.MILLISECONDS);
    }

    private void refresh() {
        String ports = ownPorts().stream().map(String::valueOf).collect(Collectors.joining(", "));
        nft("flush set %s ports\nadd element %s ports { %s }\n".formatted(table, table, ports));
    }

    /** The one that it listens on, and those from which it has called its peers. */
    private Set<Integer> ownPorts() {
        Path process = Path.of("/proc", Long.toString(pid));
        Set<Integer> ports = new TreeSet<>(Set.of(linkPort));
        try {
            Set<String> files = openFiles(process);
            for (Path list : List.of(process.resolve("net/tcp"), process.resolve("net/tcp6"))) {
                for (String line : Files.exists(list) ? Files.readAllLines(list) : List.<String>of()) {
                    // The columns are a number, the two ends, six others, and the socket's inode.
                    String[] columns = line.strip().split(" +", -1);
                    if (files.contains("socket:[" + columns[9] + "]") && peersPorts.contains(portOf(columns[2]))) {
                        ports.add(portOf(columns[1]));
                    }
                }
            }
        } catch (IOException e) {
            throw ClusterException.of("cannot list the sockets of process " + pid, e);
        }
        return ports;
    }

    private static Set<String> openFiles(Path process) throws IOException {
        Set<String> files = new HashSet<>();
        try (Stream<Path> descriptors = Files.list(process.resolve("fd"))) {
            for (Path descriptor : descriptors.toList()) {
                try {
                    files.add(Files.readSymbolicLink(descriptor).toString());
                } catch (IOException _) {
                    // It has just been closed.
                }
            }
        }
        return files;
    }

    private static int portOf(String end) {
        return Integer.parseInt(end.substring(end.indexOf(':') + 1), 16);
    }

    private static void nft(String script) {
        try {
            Process nft = new ProcessBuilder("nft", "-f", "-")
                    .redirectErrorStream(true)
                    .start();
            try (OutputStream in = nft.getOutputStream()) {
                in.write(script.getBytes(UTF_8));
            }
            String said = new String(nft.getInputStream().readAllBytes(), UTF_8);
            if (nft.onExit().join().exitValue() != 0) {
                throw new IOException(said.strip());
            }
        } catch (IOException e) {
            throw ClusterException.of("losing packets needs Linux, root and nft", e);
        }
    }

    @Override
    public void close() {
        refresher.close();
        nft("delete table " + table + "\n");
    }
}
