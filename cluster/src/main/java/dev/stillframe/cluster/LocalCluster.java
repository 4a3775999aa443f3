package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;

/** Runs a cluster on this machine, with one {@code stillframe node} process for each node. Thread-safe. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(15);
    private static final Duration START_PATIENCE = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int LOG_TAIL_BYTES = 2_000;
    private static final int CORES_FOR_MORE_COMPILERS = 2;
    private static final int SMALLEST_CROWD = 32;
    private static final long CROWD_PER_CORE = 4;

    private final Options options;
    private final Options readerOptions;

    private final Map<Integer, NodeProcess> processes = new ConcurrentSkipListMap<>();
    private boolean closed;
    private volatile ClusterFolder folder;
    private volatile AdminClient admin;

    /**
     * How each node runs.
     *
     * @param heapMegabytes for each replica or reader, so that a shared node gets the sum of its replicas'
     * @param jvmFlags flags without spaces, which override the installation's
     * @param storeMegabytes 0 for what suits the machine
     * @param linkDelayMicros what every batch between two nodes is held back by
     */
    public record Options(
            int heapMegabytes, boolean allowFaults, List<String> jvmFlags, int storeMegabytes, long linkDelayMicros) {
        public Options(int heapMegabytes, boolean allowFaults, List<String> jvmFlags) {
            this(heapMegabytes, allowFaults, jvmFlags, 0, 0);
        }

        public Options(int heapMegabytes, boolean allowFaults) {
            this(heapMegabytes, allowFaults, List.of());
        }

        public Options withHeapMegabytes(int changed) {
            return new Options(changed, allowFaults, jvmFlags, storeMegabytes, linkDelayMicros);
        }

        public Options withStoreMegabytes(int changed) {
            return new Options(heapMegabytes, allowFaults, jvmFlags, changed, linkDelayMicros);
        }

        public Options withLinkDelayMicros(long changed) {
            return new Options(heapMegabytes, allowFaults, jvmFlags, storeMegabytes, changed);
        }

        private List<String> arguments() {
            var arguments = new ArrayList<>(List.of("--exit-with-input"));
            if (allowFaults) {
                arguments.add("--allow-faults");
            }
            if (storeMegabytes > 0) {
                arguments.add("--store-mb=" + storeMegabytes);
            }
            if (linkDelayMicros > 0) {
                arguments.add("--link-delay-ms=" + linkDelayMicros / 1000.0);
            }
            return arguments;
        }
    }

    /** Starts no node yet. */
    public LocalCluster(ClusterFolder folder, Options options) {
        this(folder, options, options);
    }

    /** The same, with other options for the readers that have no vote. */
    public LocalCluster(ClusterFolder folder, Options options, Options readerOptions) {
        this.readerOptions = readerOptions;
        this.folder = folder;
        this.options = options;
        this.admin = new AdminClient(folder);
    }

    public static LocalCluster start(ClusterFolder folder, Options options) {
        return new LocalCluster(folder, options).startAll();
    }

    /** Starts every node, and returns when all are ready. If they never are, none is left running. */
    public LocalCluster startAll() {
        List<Member> members = folder.config().processes();
        try {
            members.forEach(this::requireFreePorts);
            members.forEach(member -> start(member.node()));
            awaitReady(Duration.ofSeconds(120 + 2L * members.size()));
            return this;
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private static boolean isCrowd(long nodes) {
        return nodes >= SMALLEST_CROWD
                && nodes > CROWD_PER_CORE * Runtime.getRuntime().availableProcessors();
    }

    /** Otherwise another cluster on the same ports could be taken for this one. */
    private void requireFreePorts(Member member) {
        for (int port : List.of(member.httpPort(), member.linkPort())) {
            if (!FreePorts.areFree(port, 1)) {
                throw new ClusterException("port " + port + ", which " + member.id()
                        + " needs, is in use. Is this cluster already running?");
            }
        }
    }

    public ClusterFolder folder() {
        return folder;
    }

    public AdminClient admin() {
        return admin;
    }

    /** Reads the cluster file again, and starts the nodes that a command has added since, one by one. Returns those.
     * For one thread at a time. */
    public List<Member> follow() {
        ClusterConfig before = folder.config();
        ClusterFolder now = ClusterFolder.open(folder.path());
        if (now.config().topology().epoch() == before.topology().epoch()) {
            return List.of();
        }
        folder = now;
        admin = admin.with(now.config());
        List<Member> added = now.config().processes().stream()
                .filter(member -> !before.topology().hasNode(member.node())
                        || member.generation() > before.member(member.node()).generation())
                .toList();
        for (Member member : added) {
            if (isRunning(member.node())) {
                kill(member.node());
            }
            start(member.node());
            awaitStart(
                    member.node(),
                    now.config().topology().groupsOn(member.node()).stream().anyMatch(before.topology()::hasGroup));
        }
        return added;
    }

    /**
     * A JVM's start takes a core or two, and so does copying a group's state. Many at once would take those of the nodes
     * that serve.
     */
    private void awaitStart(int node, boolean copiesState) {
        long deadline = System.nanoTime() + START_PATIENCE.toNanos();
        while (isRunning(node)
                && (copiesState ? !admin.isReady(node) : admin.status(node).isDown())
                && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Starts or restarts a node that is not running, and does not wait for it. */
    public void start(int node) {
        Topology topology = folder.config().topology();
        boolean onlyReads = topology.isReader(node) && !topology.isVoter(node) && !topology.isShared(node);
        start(node, onlyReads ? readerOptions : options);
    }

    public synchronized void start(int node, Options own) {
        if (closed) {
            throw new ClusterException("the cluster has been stopped");
        }
        if (isRunning(node)) {
            throw new IllegalStateException(id(node) + " is already running");
        }
        var arguments = new ArrayList<>(List.of("node", folder.node(node).path().toString()));
        arguments.addAll(own.arguments());
        ProcessBuilder builder = Installation.current().command(arguments);
        builder.environment()
                .merge(Installation.JAVA_OPTIONS, jvmFlags(node, own), (users, ours) -> ours + " " + users);
        try {
            Files.createDirectories(logFile(node).getParent());
            builder.redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(logFile(node).toFile()));
            processes.put(node, new NodeProcess(builder.start()));
        } catch (IOException e) {
            throw ClusterException.of("cannot start " + id(node), e);
        }
    }

    private String jvmFlags(int node, Options own) {
        int heap = own.heapMegabytes()
                * Math.max(1, folder.config().topology().heldBy(node).size());
        List<String> flags = new ArrayList<>(heap > 0 ? List.of("-Xmx" + heap + "m") : List.of());
        String host = folder.config().member(node).host();
        long nodes = folder.config().processes().stream()
                .filter(member -> member.host().equals(host))
                .count();
        if (isCrowd(nodes) && !folder.config().topology().isReader(node)) {
            // So many JVMs, each warming up to its optimising compiler, would leave too few cores for the work.
            flags.add("-XX:TieredStopAtLevel=1");
        }
        Topology topology = folder.config().topology();
        boolean hasMoreCompilers = topology.isReader(node) || topology.isShared(node);
        if (hasMoreCompilers
                && nodes * CORES_FOR_MORE_COMPILERS > Runtime.getRuntime().availableProcessors()) {
            // The start script takes all the cores to be this node's, and the nodes' compilers together would take most
            // of them.
            flags.add("-XX:CICompilerCount=" + (topology.isShared(node) || topology.isVoter(node) ? 2 : 3));
        }
        flags.addAll(own.jvmFlags());
        return String.join(" ", flags);
    }

    /** Waits until every node that should be running is ready, or waits for a deployment to mend its application. */
    public void awaitReady(Duration patience) {
        long deadline = System.nanoTime() + patience.toNanos();
        for (int node : processes.keySet()) {
            while (isRunning(node)
                    && folder.config().topology().processes().contains(node)
                    && !admin.isReady(node)
                    && !admin.status(node).cannotLoadAnApplication()) {
                requireNoUnplannedExit();
                if (System.nanoTime() - deadline > 0 || Thread.currentThread().isInterrupted()) {
                    throw new ClusterException(id(node) + " is not ready after " + patience.toSeconds() + " s "
                            + admin.status(node).warnings() + ". " + logTail(node));
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        }
        requireNoUnplannedExit();
    }

    public boolean isRunning(int node) {
        return processes.containsKey(node) && process(node).isAlive();
    }

    public long pid(int node) {
        return process(node).pid();
    }

    /** SIGKILL. Returns once the process is gone. */
    public void kill(int node) {
        process(node).kill();
        process(node).awaitExit(STOP_PATIENCE);
    }

    /** SIGTERM. Returns the exit status. */
    public int stop(int node) {
        process(node).askToStop();
        return process(node).awaitExit(STOP_PATIENCE);
    }

    /** SIGSTOP. */
    public void freeze(int node) {
        process(node).freeze();
    }

    /** SIGCONT. */
    public void resume(int node) {
        process(node).resume();
    }

    public boolean exitedUnplanned(int node) {
        return folder.config().topology().processes().contains(node)
                && process(node).exitedUnplanned();
    }

    /** An account of each node that has exited by itself, and has not been started again. */
    public List<String> unplannedExits() {
        return processes.keySet().stream()
                .filter(this::exitedUnplanned)
                .map(node -> id(node) + " exited with status " + process(node).exitStatus() + ". " + logTail(node))
                .toList();
    }

    public void requireNoUnplannedExit() {
        List<String> exits = unplannedExits();
        if (!exits.isEmpty()) {
            throw new ClusterException(exits.getFirst());
        }
    }

    public Path logFile(int node) {
        return folder.path().resolve("logs").resolve(id(node) + ".log");
    }

    /** Kills every node. All that they acknowledged is on disk, and none would be left to hand over to. */
    @Override
    public synchronized void close() {
        closed = true;
        processes.values().forEach(NodeProcess::kill);
        processes.values().forEach(process -> process.awaitExit(STOP_PATIENCE));
        admin.close();
    }

    private NodeProcess process(int node) {
        NodeProcess process = processes.get(node);
        if (process == null) {
            throw new IllegalStateException(id(node) + " was never started");
        }
        return process;
    }

    private String id(int node) {
        return folder.config().member(node).id();
    }

    private String logTail(int node) {
        try (var log = new RandomAccessFile(logFile(node).toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(log.length(), LOG_TAIL_BYTES)];
            log.seek(log.length() - tail.length);
            log.readFully(tail);
            return logFile(node) + " ends:\n" + new String(tail, StandardCharsets.UTF_8).strip();
        } catch (IOException e) {
            return "Its log cannot be read: " + ClusterException.reason(e);
        }
    }
}
