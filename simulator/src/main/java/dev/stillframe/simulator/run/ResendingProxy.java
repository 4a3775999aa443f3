package dev.stillframe.simulator.run;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.updates.submit.Settlement;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client behind the worst of proxies, which sends each request several times, some of them seconds late, and loses every
 * try's reply. The client settles each call. If it is told that none ran, it makes a new one, so a late try would run twice.
 */
final class ResendingProxy {
    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Dice dice;
    private int calls;

    ResendingProxy(SimulatedCluster cluster, Coverage coverage, Dice dice) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.dice = dice;
    }

    /** Has an update run once, and gives its answer. */
    void update(Request update, Consumer<Answer> done) {
        Request call = update.asTryOf(CallDates.dated("call " + calls++, cluster));
        for (int tries = dice.between(1, 3); tries > 0; tries--) {
            sendLate(call);
        }
        cluster.timeline().after(dice.duration(1, 100), () -> settle(call, done));
    }

    private void settle(Request call, Consumer<Answer> done) {
        Request settling = (dice.chance(0.2)
                        ? like(call, new byte[0], call.idempotencyKey()).asTryOf(call.callId())
                        : call)
                .settling();
        cluster.submit(dice.pick(cluster.machines()).node(), settling, response -> {
            if (CallDates.isMisdated(response)) {
                // A try may have run, so the key stays.
                cluster.timeline().after(dice.duration(5, 200), () -> update(call, done));
                return;
            }
            if (!(response instanceof Answer answer)) {
                cluster.timeline().after(dice.duration(5, 200), () -> settle(call, done));
                return;
            }
            if (dice.chance(0.2)) {
                sendLate(settling);
            }
            boolean ran = !Arrays.equals(answer.json(), Settlement.NOT_RUN.json());
            coverage.add(ran ? "calls_settled_as_run" : "calls_barred", 1);
            if (ran) {
                done.accept(answer);
            } else {
                update(like(call, call.argument(), call.idempotencyKey() + (dice.chance(0.7) ? "+" : "")), done);
            }
        });
    }

    private void sendLate(Request request) {
        cluster.timeline()
                .after(
                        dice.duration(1, dice.oneOf(30, 3_000)),
                        () -> cluster.submit(dice.pick(cluster.machines()).node(), request, _ -> {}));
    }

    private static Request like(Request call, byte[] argument, @Nullable String key) {
        return Request.update(call.service(), call.method(), argument, key);
    }
}
