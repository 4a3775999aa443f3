package dev.stillframe.bench.tally;

import dev.stillframe.bench.load.Heights;
import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.load.Visit;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.workload.Fault;
import dev.stillframe.bench.workload.UpdateKind;
import dev.stillframe.bench.workload.Workload;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells the requests that cannot be quick, because they must hear from a group that a fault has made late: the updates that touch that
 * group, and the pages that touch it with a token too new for it to have reached.
 */
public final class LateGroups {
    private final List<Fault> faults;
    private final Layout layout;
    private final long originMicros;

    /** {@code origin} is the end of the warm-up. Frames are compared with it, so the nodes' clocks must agree with the generator's. */
    public LateGroups(Workload workload, Layout layout, Instant origin) {
        this.faults = workload.faults().stream()
                .filter(fault -> fault.kind() == Fault.Kind.LATE)
                .toList();
        this.layout = layout;
        this.originMicros = origin.toEpochMilli() * 1000;
    }

    public boolean holdUp(Visit visit) {
        for (Fault fault : faults) {
            long lagMicros = fault.lagMs() * 1000L;
            double dueS = (double) visit.dueMicros() / 1e6;
            if (dueS >= fault.atS()
                    && dueS <= fault.atS() + fault.forS() + (double) lagMicros / 1e6
                    && needs(visit, layout.firstGroupOf(fault.group()), lagMicros)) {
                return true;
            }
        }
        return false;
    }

    /** A failure does not say what it would have touched. Any page may touch any group, and so may the reads of a checkout. */
    private boolean needs(Visit visit, int group, long lagMicros) {
        Reply.Answer answer = visit.reply() instanceof Reply.Answer given ? given : null;
        return switch (visit.call()) {
            case Call.Update update ->
                layout.groupOf(update.service(), update.shardKey()) == group
                        || (answer == null ? update.kind() == UpdateKind.CHECKOUT : names(answer.readHeights(), group));
            case Call.Page _ ->
                visit.tokenFrame() > originMicros + visit.dueMicros() - lagMicros
                        && (answer == null || names(answer.heights(), group));
            case Call.Runaway _ -> false;
        };
    }

    private static boolean names(Heights heights, int group) {
        return IntStream.range(0, heights.size()).anyMatch(index -> heights.group(index) == group);
    }
}
