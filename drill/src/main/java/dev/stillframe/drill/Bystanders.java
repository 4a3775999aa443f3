package dev.stillframe.drill;

import dev.stillframe.cluster.Member;
import dev.stillframe.history.Call;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.probe.Argument;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Clients that time the calls which touch troubled groups apart from those that do not. Their calls are part of the record.
 * A token page carries the token of an unrelated update that has just been acknowledged. Thread-safe.
 */
final class Bystanders {
    private static final int CELLS_PER_PAGE = 5;
    private static final long DEADLINE_MICROS = 2_000_000;

    enum Kind {
        UNRELATED_UPDATE,
        UNRELATED_PAGE,
        UNRELATED_TOKEN_PAGE,
        UPDATE,
        PAGE,
        TOKEN_PAGE
    }

    private record Timed(Kind kind, Operation operation) {}

    private final Workload workload;
    private final Recorder recorder;
    private final Random random;
    private final List<Member> doors;
    private final List<String> struck;
    private final List<String> spared;
    private final Queue<Timed> timed = new ConcurrentLinkedQueue<>();

    Bystanders(
            Workload workload,
            Recorder recorder,
            Random random,
            List<Member> doors,
            List<String> struck,
            List<String> spared) {
        this.workload = workload;
        this.recorder = recorder;
        this.random = random;
        this.doors = doors;
        this.struck = struck;
        this.spared = spared;
    }

    /** Makes a page or an update, and after some updates a token page. */
    void call() {
        if (random.nextBoolean()) {
            page(null, Kind.PAGE, Kind.UNRELATED_PAGE);
        } else if (random.nextInt(struck.size() + spared.size()) < struck.size()) {
            send(Kind.UPDATE, pick(struck), workload.put(), null);
        } else if (send(Kind.UNRELATED_UPDATE, pick(spared), workload.put(), null) instanceof Reply.Answered answer
                && random.nextBoolean()) {
            page(answer.token(), Kind.TOKEN_PAGE, Kind.UNRELATED_TOKEN_PAGE);
        }
    }

    private Stream<Operation> of(Kind kind) {
        return timed.stream().filter(each -> each.kind() == kind).map(Timed::operation);
    }

    /** Gives a line for each kind of call that was made. */
    void report(Consumer<String> out) {
        for (Kind kind : Kind.values()) {
            long[] micros = of(kind).mapToLong(each -> each.span().lengthMicros())
                    .sorted()
                    .toArray();
            if (micros.length > 0) {
                out.accept(String.format(
                        Locale.ROOT,
                        "  %-21s %6d calls, p50 %7.1f ms, p99 %7.1f ms, longest %7.1f ms, %d failed",
                        kind.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                        micros.length,
                        micros[micros.length / 2] / 1e3,
                        micros[micros.length * 99 / 100] / 1e3,
                        micros[micros.length - 1] / 1e3,
                        of(kind).filter(each -> each.reply() instanceof Reply.Failed)
                                .count()));
            }
        }
    }

    private void page(@Nullable String token, Kind touching, Kind unrelated) {
        boolean touches = spared.isEmpty() || (!struck.isEmpty() && random.nextBoolean());
        String first = pick(touches ? struck : spared);
        List<String> others = Stream.generate(() -> pick(spared.isEmpty() ? struck : spared))
                .limit(CELLS_PER_PAGE)
                .filter(cell -> !cell.equals(first))
                .toList();
        send(touches ? touching : unrelated, first, workload.fan(others), token);
    }

    private Reply send(Kind kind, String cell, Argument argument, @Nullable String token) {
        Operation operation =
                recorder.send(new Call(pick(doors).id(), cell, argument, null, token, "frame", DEADLINE_MICROS));
        timed.add(new Timed(kind, operation));
        return operation.reply();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
