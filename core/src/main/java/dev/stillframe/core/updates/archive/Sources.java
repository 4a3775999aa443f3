package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Asks a group's replicas. It stays with one until that fails it, and no question is open for longer than {@link #MOST_PATIENCE_MICROS}. */
final class Sources {
    private static final long LEAST_PATIENCE_MICROS = 1_000_000;
    private static final long MOST_PATIENCE_MICROS = 16_000_000;

    private final Surroundings world;
    private final int group;
    private int changes;

    /** For frames and for blocks. It follows the time that answers take, since groups may be far apart, and a block large. */
    private final long[] patienceMicros = {LEAST_PATIENCE_MICROS, LEAST_PATIENCE_MICROS};

    Sources(Surroundings world, int group) {
        this.world = world;
        this.group = group;
    }

    int count() {
        return replicas().size();
    }

    String name() {
        return count() == 0 ? Topology.groupName(group) : world.topology().nodeName(present());
    }

    void change() {
        changes++;
    }

    /** What {@link #returnTo} needs to ask the present replica again. */
    int place() {
        return changes;
    }

    void returnTo(int place) {
        changes = place;
    }

    /** Exactly one of the two hears. */
    void ask(AskArchive ask, Consumer<byte[]> done, Consumer<String> failed) {
        if (count() == 0) {
            failed.accept(name() + " has been removed");
            return;
        }
        String name = name();
        int kind = ask.after() == AskArchive.FRAME ? 0 : 1;
        long askedAt = world.monotonicMicros();
        var open = new AtomicBoolean(true);
        world.after(patienceMicros[kind], () -> {
            if (open.getAndSet(false)) {
                patienceMicros[kind] = Math.min(2 * patienceMicros[kind], MOST_PATIENCE_MICROS);
                failed.accept(name + " does not answer");
            }
        });
        world.ask(present(), ask, response -> {
            if (open.getAndSet(false)) {
                switch (response) {
                    case Answer answer -> {
                        long tookMicros = world.monotonicMicros() - askedAt;
                        patienceMicros[kind] = Math.clamp(4 * tookMicros, LEAST_PATIENCE_MICROS, MOST_PATIENCE_MICROS);
                        done.accept(answer.json());
                    }
                    case Failure failure -> failed.accept(name + ": " + failure.message());
                }
            }
        });
    }

    /** It begins with the last voter, which seldom leads. */
    private int present() {
        return replicas().reversed().get(changes % count());
    }

    private List<Integer> replicas() {
        return world.topology().hasGroup(group) ? world.topology().votersOf(group) : List.of();
    }
}
