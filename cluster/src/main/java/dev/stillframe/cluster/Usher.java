package dev.stillframe.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Keeps each node's main thread on one core while a crowd of nodes is busy. Linux would wake it on whichever core is idle,
 * and every turn would then run on cold caches.
 */
final class Usher {
    private static final long PERIOD_NANOS = 500_000_000;

    /** Below this share of the cores there is nothing to gain, and a sudden burst should find any core open. */
    private static final double BUSY_SHARE = 0.15;

    private static final int NOWHERE = -1;

    /** What is known of one process. */
    private static final class Guest {
        final Path tasks;
        final Set<String> threads = new HashSet<>();
        int main = NOWHERE;
        int core = NOWHERE;
        long ranNanos;
        double load;

        Guest(long pid) {
            this.tasks = Path.of("/proc", Long.toString(pid), "task");
        }
    }

    private final Supplier<List<Long>> running;
    private final Affinity affinity = new Affinity();
    private final BitSet allowed = affinity.own();
    private final int[] cores = allowed.stream().toArray();
    private final Seating seating = new Seating(cores.length);
    private final Map<Long, Guest> guests = new HashMap<>();

    private Usher(Supplier<List<Long>> running) {
        this.running = running;
    }

    /** Follows the processes that are running, until the returned thread is interrupted. */
    static Thread start(Supplier<List<Long>> running) {
        return Thread.ofPlatform().name("usher").daemon().start(() -> new Usher(running).follow());
    }

    private void follow() {
        long lookedAt = System.nanoTime();
        while (cores.length > 0 && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(PERIOD_NANOS);
            long now = System.nanoTime();
            Map<Integer, Double> loads = measure(now - lookedAt);
            lookedAt = now;
            boolean busy = loads.values().stream().mapToDouble(load -> load).sum() >= BUSY_SHARE * cores.length;
            Map<Integer, Integer> seats = seating.arrange(busy ? loads : Map.of());
            guests.values().forEach(guest -> seat(guest, seats.getOrDefault(guest.main, NOWHERE)));
        }
    }

    private Map<Integer, Double> measure(long periodNanos) {
        List<Long> pids = running.get();
        guests.keySet().retainAll(pids);
        Map<Integer, Double> loads = new HashMap<>();
        for (long pid : pids) {
            Guest guest = guests.computeIfAbsent(pid, Guest::new);
            if (guest.main == NOWHERE || guest.core != NOWHERE) {
                meetThreads(guest);
            }
            String times = read(guest.tasks.resolve(guest.main + "/schedstat"));
            if (!times.isEmpty()) {
                long ranNanos = Long.parseLong(times.substring(0, times.indexOf(' ')));
                guest.load = (guest.load + Math.min(1, (double) (ranNanos - guest.ranNanos) / periodNanos)) / 2;
                guest.ranNanos = ranNanos;
                loads.put(guest.main, guest.load);
            }
        }
        return loads;
    }

    /** A thread that the main one has made inherits its one core, and is given back the others. */
    private void meetThreads(Guest guest) {
        List<String> threads =
                List.of(Objects.requireNonNullElse(new File(guest.tasks.toString()).list(), new String[0]));
        guest.threads.retainAll(threads);
        for (String thread : threads) {
            if (guest.threads.add(thread) || guest.main == NOWHERE) {
                affinity.allow(Integer.parseInt(thread), allowed);
                if (guest.main == NOWHERE
                        && read(guest.tasks.resolve(thread + "/comm")).strip().equals("node")) {
                    guest.main = Integer.parseInt(thread);
                }
            }
        }
    }

    private void seat(Guest guest, int core) {
        if (core == guest.core) {
            return;
        }
        guest.core = core;
        if (core == NOWHERE) {
            affinity.allow(guest.main, allowed);
            meetThreads(guest);
        } else {
            BitSet one = new BitSet();
            one.set(cores[core]);
            affinity.allow(guest.main, one);
        }
    }

    /** Empty if the thread has ended. */
    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException _) {
            return "";
        }
    }
}
