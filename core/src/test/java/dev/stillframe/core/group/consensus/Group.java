package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.wire.Decoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A group of replicas on a simulated clock and network, run from a seed and watched by a {@link Referee}. */
final class Group {
    static final long LARGE_HEAP = 1L << 30;

    /** So small that a few dozen entries fill a segment, a window or the tail behind a checkpoint. */
    static final long SMALL_HEAP = 1;

    record Letter(int from, int to, byte[] bytes) {
        Message message() {
            Message read = Message.read(new Decoder(bytes));
            return read instanceof Message.FromProcess wrapped ? wrapped.message() : read;
        }
    }

    private record Event(long micros, long order, Runnable action) {}

    final SplittableRandom random;
    final List<Machine> machines;
    final Referee referee = new Referee();
    final List<Letter> sent = new ArrayList<>();
    final long heapBytes;

    Predicate<Letter> lost = _ -> false;
    long latencyMicros = 500;
    long jitterMicros = 200;
    long bytesPerMicro = Long.MAX_VALUE;
    long micros = 1;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::micros).thenComparingLong(Event::order));
    private long order;
    private long wireFreeMicros;

    /** Formatted, but not started. Replica 0 is the preferred leader. */
    Group(int replicas, long seed, long heapBytes) {
        this.random = new SplittableRandom(seed);
        this.heapBytes = heapBytes;
        this.machines = IntStream.range(0, replicas)
                .mapToObj(index -> new Machine(this, index))
                .toList();
    }

    static Group running(int replicas) {
        return running(replicas, 1, LARGE_HEAP);
    }

    static Group running(int replicas, long seed, long heapBytes) {
        Group group = new Group(replicas, seed, heapBytes);
        group.machines.forEach(Machine::start);
        group.runUntil(group::isSettled);
        return group;
    }

    Machine machine(int replica) {
        return machines.get(replica);
    }

    Raft raft(int replica) {
        return machine(replica).raft;
    }

    Optional<Machine> leader() {
        return machines.stream()
                .filter(each -> each.isUp() && each.raft.isLeader())
                .max(Comparator.comparingLong(each -> each.raft.term()));
    }

    int leaderIndex() {
        return leader().map(each -> each.index).orElse(-1);
    }

    /** Whether every replica that is up has joined, follows one leader, and knows all to be committed. */
    boolean isSettled() {
        return leader().filter(leader -> machines.stream()
                        .filter(Machine::isUp)
                        .allMatch(each -> each.raft.waitingFor() == null
                                && each.raft.leader() == leader.index
                                && each.raft.commitIndex() == leader.raft.lastIndex()))
                .isPresent();
    }

    void isolate(int replica) {
        lost = letter -> letter.from == replica || letter.to == replica;
    }

    void heal() {
        lost = _ -> false;
    }

    /** Runs for a time, while whoever leads cuts a block every 5 ms. */
    void work(long millis) {
        for (long done = 0; done < millis; done += 5) {
            machines.forEach(Machine::cutBlock);
            run(5);
        }
    }

    /** Works until a new block commits, and returns the milliseconds that it took. */
    long millisToCommit() {
        long start = micros;
        long blocks = referee.blocksProposed();
        while (referee.newestCommittedBlock() <= blocks) {
            requireProgressSince(start);
            work(5);
        }
        return (micros - start) / 1000;
    }

    long runUntil(BooleanSupplier condition) {
        long start = micros;
        while (!condition.getAsBoolean()) {
            requireProgressSince(start);
            run(1);
        }
        return (micros - start) / 1000;
    }

    void run(long millis) {
        long end = micros + millis * 1000;
        while (!events.isEmpty() && events.peek().micros <= end) {
            Event next = events.remove();
            micros = next.micros;
            next.action.run();
        }
        micros = end;
    }

    void after(long delayMicros, Runnable action) {
        events.add(new Event(micros + delayMicros, order++, action));
    }

    void post(Letter letter) {
        sent.add(letter);
        if (!lost.test(letter)) {
            wireFreeMicros = Math.max(wireFreeMicros, micros) + letter.bytes.length / bytesPerMicro;
            after(wireFreeMicros - micros + latencyMicros + random.nextLong(jitterMicros + 1), () -> deliver(letter));
        }
    }

    void deliver(Letter letter) {
        machine(letter.to).input(raft -> raft.receive(letter.from, new Decoder(letter.bytes)));
    }

    long count(Class<? extends Message> kind) {
        return sent.stream().filter(letter -> kind.isInstance(letter.message())).count();
    }

    private void requireProgressSince(long start) {
        if (micros - start > 30_000_000) {
            throw new AssertionError("no progress in 30 s: " + machines);
        }
    }
}
