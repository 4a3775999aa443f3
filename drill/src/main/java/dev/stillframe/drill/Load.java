package dev.stillframe.drill;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.history.Call;
import dev.stillframe.history.Reply;
import dev.stillframe.history.Setup;
import dev.stillframe.history.probe.Argument;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The clients. Calls go to every node at a steady rate, whether or not the node is up or earlier calls have ended, and
 * some chase an answer the moment it is back. Thread-safe.
 */
final class Load {
    private static final int MOST_CLIENTS = 4_096;
    private static final int MOST_ATTEMPTS = 3;
    private static final int CELLS_PER_GROUP = 3;
    private static final int CALLS_PER_BURST = 20;
    private static final int BURST_READS = 10;
    private static final List<String> CONSISTENCIES =
            List.of("frame", "frame", "frame", "frame", "fresh", "replicated");

    private final ClusterConfig config;
    private final Setup setup;
    private final Workload workload;
    private final Recorder recorder;
    private final Random random;
    private final List<String> cells;
    private final Semaphore idleClients = new Semaphore(MOST_CLIENTS);
    private final Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
    private volatile @Nullable String newestToken;
    private volatile Runnable nextClient = this::callAny;

    Load(ClusterConfig config, Setup setup, Workload workload, Recorder recorder, Random random) {
        this.config = config;
        this.setup = setup;
        this.workload = workload;
        this.recorder = recorder;
        this.random = random;
        cells = IntStream.range(0, CELLS_PER_GROUP * config.topology().groupBound())
                .mapToObj(shard -> "cell-" + shard)
                .filter(setup.placement()::containsKey)
                .toList();
    }

    /** Plays until the faults have run their course, and then until the last call has ended. */
    void playDuring(int callsPerSecond, Runnable faults) {
        try (var pacer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = pacer.scheduleAtFixedRate(
                    () -> spawn(nextClient), 0, 1_000_000 / callsPerSecond, TimeUnit.MICROSECONDS);
            faults.run();
        } finally {
            idleClients.acquireUninterruptibly(MOST_CLIENTS);
            idleClients.release(MOST_CLIENTS);
        }
        if (!failures.isEmpty()) {
            throw failures.remove();
        }
    }

    /** Has bystanders make the calls while some groups suffer faults, and returns them. */
    Bystanders playBystanders(List<Member> doors, Set<Integer> groups, Runnable faults) {
        List<String> struck =
                groups.stream().flatMap(group -> cellsOf(group).stream()).toList();
        List<String> spared =
                cells.stream().filter(cell -> !struck.contains(cell)).toList();
        var bystanders = new Bystanders(workload, recorder, random, doors, struck, spared);

        nextClient = bystanders::call;
        try {
            faults.run();
        } finally {
            nextClient = this::callAny;
        }
        return bystanders;
    }

    /** Has every node take an update and then show a whole cell, so that each cell is seen at least once. */
    void audit() {
        List<Member> members = config.processes();
        for (int i = 0; i < Math.max(cells.size(), members.size()); i++) {
            Member member = members.get(i % members.size());
            String cell = cells.get(i % cells.size());
            recorder.send(patientCall(member, cell, workload.append(), "frame"));
            recorder.send(patientCall(member, cell, workload.everything(), "fresh"));
        }
    }

    /** Sends a burst of updates whose reads may leave the group, and does not wait for them. */
    void startChains(int group, Member via, int count) {
        for (int i = 0; i < count; i++) {
            String cell = pick(cellsOf(group));
            spawn(() -> update(via, cell, workload.recording(cell, cells)));
        }
    }

    /** Writes a row that the load never reads. */
    Reply putAside(int group, Member via, String key, String value) {
        return recorder.exchange(patientCall(via, cellsOf(group).getFirst(), new Argument.Put(key, value), "frame"));
    }

    private void spawn(Runnable client) {
        if (idleClients.tryAcquire()) {
            Thread.startVirtualThread(() -> {
                try {
                    client.run();
                } catch (RuntimeException e) {
                    failures.add(e);
                } finally {
                    idleClients.release();
                }
            });
        }
    }

    private void callAny() {
        Member member = pick(config.processes());
        if (random.nextInt(CALLS_PER_BURST) == 0) {
            burst(member);
        }
        List<String> own = cellsAt(member);
        List<String> scope = own.size() > 1 && random.nextInt(3) == 0 ? own : cells;
        String cell = pick(scope);
        if (random.nextBoolean()) {
            read(member, cell, workload.read(cell, scope));
        } else if (update(member, cell, workload.update(cell, scope))) {
            chase(cell);
        }
    }

    /**
     * Overlapping reads of every group, which all start in one cell.
     */
    private void burst(Member member) {
        String home = Stream.concat(cellsAt(member).stream(), cells.stream())
                .findFirst()
                .orElseThrow();
        for (int i = 0; i < BURST_READS; i++) {
            List<String> others = config.topology().groupNumbers().stream()
                    .map(this::cellsOf)
                    .filter(some -> !some.isEmpty())
                    .map(this::pick)
                    .filter(cell -> !cell.equals(home))
                    .toList();
            spawn(() ->
                    send(new Call(member.id(), home, workload.fan(others), null, token(), "frame", deadlineMicros())));
        }
    }

    /** Real-time order is hardest to keep for a call that follows an acknowledgement at once. */
    private void chase(String cell) {
        switch (random.nextInt(4)) {
            case 0 -> read(pick(config.processes()), cell, workload.everything());
            case 1 -> update(pick(config.processes()), pick(cells), workload.append());
            default -> {}
        }
    }

    private void read(Member member, String cell, Argument argument) {
        send(new Call(member.id(), cell, argument, null, token(), pick(CONSISTENCIES), deadlineMicros()));
    }

    /** With a key, an update that fails is retried at other nodes, and so are a few that succeed. */
    private boolean update(Member first, String cell, Argument argument) {
        String key = random.nextBoolean() ? workload.unique() : null;
        Member member = first;
        for (int attempt = 1; ; attempt++) {
            boolean answered = send(new Call(member.id(), cell, argument, key, token(), "frame", deadlineMicros()));
            if (key == null || attempt == MOST_ATTEMPTS || (answered && random.nextInt(10) > 0)) {
                return answered;
            }
            member = pick(config.processes());
        }
    }

    private boolean send(Call call) {
        Reply.Position position = recorder.send(call).reply().position();
        if (position != null) {
            newestToken = position.token();
        }
        return position != null;
    }

    private Call patientCall(Member member, String cell, Argument argument, String consistency) {
        long deadlineMicros = config.limits().micros(Limit.MAX_DEADLINE_MS);
        return new Call(member.id(), cell, argument, null, null, consistency, deadlineMicros);
    }

    private @Nullable String token() {
        return random.nextBoolean() ? newestToken : null;
    }

    /** A few calls give up while they are under way. */
    private long deadlineMicros() {
        long micros = random.nextInt(30) == 0 ? 20_000 : 2_000_000;
        return Math.min(micros, config.limits().micros(Limit.MAX_DEADLINE_MS));
    }

    /** Those of one of the groups that a node holds. */
    private List<String> cellsAt(Member node) {
        List<Integer> groups = config.topology().groupsOn(node.node());
        return groups.isEmpty() ? List.of() : cellsOf(pick(groups));
    }

    private List<String> cellsOf(int group) {
        String name = Topology.groupName(group);
        return cells.stream().filter(cell -> setup.groupOf(cell).equals(name)).toList();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
