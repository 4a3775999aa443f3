package dev.stillframe.bench.log;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows all the groups of a cluster, from its creation until it is closed, and any that are added meanwhile. */
public final class Logs implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Long enough to try each replica of a large group in vain. */
    private static final Duration STANDSTILL = Duration.ofSeconds(25);

    private static final String UNFINISHED = ". What rests on blocks that were never copied is counted as wrong";

    private final AdminClient admin;
    private final Path folder;
    private final int generator;
    private final Duration interval;
    private final FileChannel lock;
    private final Map<Integer, Follower> followers = new ConcurrentSkipListMap<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile ClusterConfig config;
    private volatile boolean closed;
    private volatile IntPredicate paused = _ -> false;
    private volatile @Nullable RuntimeException failure;

    /** The generators of one run turn to different replicas, and the more there are, the less often each asks. */
    public Logs(AdminClient admin, ClusterFolder cluster, Path folder, int generator, int generators) {
        this.admin = admin;
        this.config = cluster.config();
        this.folder = folder;
        this.generator = generator;
        this.interval = INTERVAL.multipliedBy(Math.clamp(generators / 4, 1, 5));
        lock = lock(folder);
        followNewGroups();
        threads.execute(() -> watch(cluster.path()));
    }

    private void followNewGroups() {
        for (int group : config.topology().groupNumbers()) {
            if (!followers.containsKey(group)) {
                var follower =
                        new Follower(admin.with(config), config.membersOf(group), fileOf(group), firstSource(group));
                followers.put(group, follower);
                threads.execute(() -> follow(group, follower));
            }
        }
    }

    /** Any but the replica that is likely to lead, which has the most to do. */
    private int firstSource(int group) {
        Topology topology = config.topology();
        return topology.preferredLeader(group) + 1 + generator % Math.max(1, topology.replicas() - 1);
    }

    private void watch(Path cluster) {
        Path file = cluster.resolve(ClusterFile.NAME);
        try {
            for (Object seen = null; !closed; LockSupport.parkNanos(INTERVAL.toNanos())) {
                Object changed = Files.getLastModifiedTime(file);
                if (!changed.equals(seen)) {
                    seen = changed;
                    config = ClusterFolder.open(cluster).config();
                    followNewGroups();
                }
            }
        } catch (IOException | RuntimeException e) {
            failure = new ClusterException("cannot follow " + file, e);
        }
    }

    private LogFile fileOf(int group) {
        return new LogFile(folder.resolve("g" + group));
    }

    /** One more than the highest number that a group has had. */
    public int groups() {
        return config.topology().groupBound();
    }

    /** Waits until every group has been copied up to now, and returns their heights. */
    public long[] catchUp() {
        if (!reach(clusterStamp())) {
            throw new ClusterException("the log of " + laggard() + " stands still. See `stillframe status`");
        }
        return IntStream.range(0, groups())
                .mapToLong(group -> followers.containsKey(group)
                        ? followers.get(group).position().height()
                        : Long.MAX_VALUE)
                .toArray();
    }

    /** Follows only one group until {@link #awaitQuiet}. The others must keep their blocks for that long. */
    public void pauseAllBut(int followed) {
        paused = group -> group != followed;
    }

    /** Waits until every group has gone this long with no update or message, and says why not if that fails. */
    public List<String> awaitQuiet(Duration quiet) {
        long now = clusterStamp();
        paused = _ -> false;
        if (!reach(now)) {
            return List.of("after the load the log of " + laggard() + " stands still" + UNFINISHED);
        }
        boolean fellQuiet = await(PATIENCE, () -> {
            List<Follower.Position> seen = positions().toList();
            long busy = seen.stream().mapToLong(Follower.Position::busyStamp).reduce(now, Math::max);
            return seen.stream().allMatch(position -> position.stamp() > busy + quiet.toNanos() / 1000);
        });
        return fellQuiet
                ? List.of()
                : List.of("%d s after the load the logs are still busy, or that of %s stands still"
                                .formatted(PATIENCE.toSeconds(), laggard())
                        + UNFINISHED);
    }

    public List<String> gaps() {
        return followers.values().stream()
                .flatMap(follower -> follower.gaps().stream())
                .toList();
    }

    /** A group's lines, for the caller to close. */
    public Stream<String> lines(int group) {
        return Files.exists(fileOf(group).path()) ? fileOf(group).lines() : Stream.empty();
    }

    @Override
    public void close() {
        closed = true;
        threads.close();
        try {
            lock.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static FileChannel lock(Path folder) {
        try {
            FileChannel file =
                    FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (file.tryLock() == null) {
                file.close();
                throw new ClusterException(
                        "another bench is using " + folder + ". Give each its own copy of the cluster's folder");
            }
            return file;
        } catch (IOException e) {
            throw ClusterException.of("cannot lock " + folder, e);
        }
    }

    private void follow(int group, Follower follower) {
        try {
            while (!closed) {
                if (paused.test(group) || !follower.step()) {
                    LockSupport.parkNanos(interval.toNanos());
                }
            }
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    private long clusterStamp() {
        return admin.status(config.membersOf(config.topology().groupNumbers().getFirst())).stream()
                .map(NodeStatus::json)
                .mapToLong(status -> status.path("stamp").asLong())
                .reduce(1, Math::max);
    }

    /** A long backlog may take any time, as long as the log that is furthest behind moves. */
    private boolean reach(long stamp) {
        for (long before = -1, oldest = oldestStamp(); oldest > before; before = oldest, oldest = oldestStamp()) {
            if (await(STANDSTILL, () -> oldestStamp() >= stamp)) {
                return true;
            }
        }
        return false;
    }

    private long oldestStamp() {
        return positions().mapToLong(Follower.Position::stamp).min().orElseThrow();
    }

    private boolean await(Duration patience, BooleanSupplier condition) {
        for (long start = System.nanoTime(); System.nanoTime() - start < patience.toNanos(); ) {
            if (failure != null) {
                throw failure;
            }
            if (condition.getAsBoolean()) {
                return true;
            }
            LockSupport.parkNanos(INTERVAL.toNanos() / 4);
        }
        return false;
    }

    private Stream<Follower.Position> positions() {
        return live().map(follower -> follower.getValue().position());
    }

    private Stream<Map.Entry<Integer, Follower>> live() {
        return followers.entrySet().stream()
                .filter(follower -> config.topology().hasGroup(follower.getKey()));
    }

    private String laggard() {
        return "g"
                + live().min(Comparator.comparingLong(
                                follower -> follower.getValue().position().stamp()))
                        .orElseThrow()
                        .getKey();
    }
}
