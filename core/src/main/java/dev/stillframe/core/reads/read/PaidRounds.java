package dev.stillframe.core.reads.read;

import dev.stillframe.core.reads.chain.Extras;
import java.util.HashMap;
import java.util.Map;

/**
 * The consensus rounds that a replicated read has paid in each group. If it runs again at a later frame, it pays only
 * for the calls beyond those. Otherwise rounds that outlast the snapshot window would do so in every run.
 */
final class PaidRounds {
    private final Extras.Gate round;
    private final Map<Integer, Integer> paid = new HashMap<>();
    private boolean advanced;

    PaidRounds(Extras.Gate round) {
        this.round = round;
    }

    /** The gate of a new run. */
    Extras.Gate nextRun() {
        Map<Integer, Integer> credit = new HashMap<>(paid);
        advanced = false;
        return (group, passed, refused) -> {
            if (credit.merge(group, -1, Integer::sum) >= 0) {
                passed.run();
                return;
            }
            round.pass(
                    group,
                    () -> {
                        paid.merge(group, 1, Integer::sum);
                        advanced = true;
                        passed.run();
                    },
                    refused);
        };
    }

    /** Whether the last run paid for new rounds, so that another would get further. */
    boolean hasAdvanced() {
        return advanced;
    }
}
