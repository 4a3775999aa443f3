package dev.stillframe.core.updates.propose;

import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.WorkerHandoff;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The clients' updates that have not begun, and which of them goes next. While the leader keeps up, that is the oldest. While it is
 * behind, each waits in its method's {@link MethodLine} until a trial ends, and is then promised a turn or refused. Like the
 * jobs, it belongs to whoever the {@link WorkerHandoff} says.
 */
final class WaitingRoom {
    /** The promised updates get this many times as much of the leader as the lines do. */
    private static final double PROMISED_WEIGHT = 3;

    /** Hears what a trial has found of one method. */
    interface Verdicts {
        void of(MethodLine.Method method, double microsEach, int waiting, List<CallJob> refused);
    }

    private final RandomGenerator random;
    private final ArrayDeque<CallJob> promised = new ArrayDeque<>();
    private final Map<MethodLine.Method, MethodLine> lines = new LinkedHashMap<>();
    private boolean trying;

    /** What all updates have filled since the trial began. */
    private double trialBlocks;

    private double owedToLinesBlocks;
    private double lastUsedBlocks;
    private @Nullable MethodLine drawnFrom;
    private double drawnAtBlocks;

    WaitingRoom(RandomGenerator random) {
        this.random = random;
    }

    void add(CallJob call) {
        if (trying) {
            lines.computeIfAbsent(call.method(), _ -> new MethodLine()).add(call, lastUsedBlocks);
        } else {
            promised.add(call);
        }
    }

    boolean isTrying() {
        return trying;
    }

    boolean hasPromised() {
        return !promised.isEmpty();
    }

    int unpromised(MethodLine.Method method) {
        MethodLine line = lines.get(method);
        return line == null ? 0 : line.size();
    }

    /** Takes out the update whose turn it is. There must be one. */
    CallJob draw(BlockBuilder builder) {
        if (!trying) {
            return promised.remove();
        }
        drawnAtBlocks = builder.fullness();
        owedToLinesBlocks = promised.isEmpty() ? 0 : owedToLinesBlocks;
        drawnFrom = owedToLinesBlocks >= 0 ? leastUsed() : null;
        if (drawnFrom == null) {
            owedToLinesBlocks = Math.min(0, owedToLinesBlocks);
            return promised.remove();
        }
        lastUsedBlocks = drawnFrom.usedBlocks();
        return drawnFrom.draw(random);
    }

    /** Hears that it has had its turn. */
    void charge(BlockBuilder builder) {
        if (!trying) {
            return;
        }
        double blocks = builder.fullness() - drawnAtBlocks;
        trialBlocks += blocks;
        owedToLinesBlocks += drawnFrom == null ? blocks / PROMISED_WEIGHT : -blocks;
        if (drawnFrom != null) {
            drawnFrom.charge(blocks);
        }
    }

    /** The first trial is of all that wait, since nobody has yet asked whether they fit. */
    void beginTrial() {
        if (!trying) {
            trying = true;
            promised.forEach(this::add);
            promised.clear();
        }
        trialBlocks = 0;
        lines.values().removeIf(line -> line.size() == 0);
        lines.values().forEach(MethodLine::beginTrial);
    }

    /** Promises a turn to each update on trial that is expected to get it within its patience. The cheapest methods choose first. */
    void endTrial(long tookMicros, ToLongFunction<CallJob> patienceMicros, Verdicts verdicts) {
        double microsPerBlock = trialBlocks > 0 ? tookMicros / trialBlocks : 0;
        double stretch = lines.values().stream().anyMatch(MethodLine::hasArrivals) ? 1 + 1 / PROMISED_WEIGHT : 1;
        double aheadMicros =
                promised.stream().mapToDouble(CallJob::expectedMicros).sum();
        for (var tried : lines.entrySet().stream()
                .filter(line -> line.getValue().hasSample())
                .sorted(Comparator.comparingDouble(line -> line.getValue().likelyBlocksEach()))
                .toList()) {
            double microsEach = tried.getValue().likelyBlocksEach() * microsPerBlock;
            int waiting = tried.getValue().size();
            List<CallJob> refused = new ArrayList<>();
            for (CallJob call : tried.getValue().endTrial(random)) {
                if (aheadMicros * stretch <= (double) patienceMicros.applyAsLong(call)) {
                    call.expect(microsEach);
                    promised.add(call);
                    aheadMicros += microsEach;
                } else {
                    refused.add(call);
                }
            }
            verdicts.of(tried.getKey(), microsEach, waiting, refused);
        }
    }

    /** Goes back to the order of arrival, once the leader has caught up. */
    void stopTrying() {
        lines.values().forEach(line -> line.parts().forEach(promised::addAll));
        lines.clear();
        trying = false;
    }

    void forEach(Consumer<? super CallJob> action) {
        parts().forEach(part -> part.forEach(action));
    }

    List<CallJob> take(Predicate<CallJob> which) {
        List<CallJob> taken = new ArrayList<>();
        parts().forEach(part -> part.removeIf(call -> which.test(call) && taken.add(call)));
        return taken;
    }

    private List<Collection<CallJob>> parts() {
        List<Collection<CallJob>> parts = new ArrayList<>(List.of(promised));
        lines.values().forEach(line -> parts.addAll(line.parts()));
        return parts;
    }

    private @Nullable MethodLine leastUsed() {
        MethodLine least = null;
        for (MethodLine line : lines.values()) {
            if (line.size() > 0 && (least == null || line.usedBlocks() < least.usedBlocks())) {
                least = line;
            }
        }
        return least;
    }
}
