package dev.stillframe.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.backfill.BackfillDriver;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.history.Json;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.SimulatedBackfills;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.tallies.Tally;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Operators who run {@link Tally#punch} again and again. They interrupt it and go on, and may run it twice at once. Whenever it has
 * finished, each card must have one punch more than before.
 */
final class Backfillers {
    private static final int OWNERS = 12;

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Dice dice;
    private final Consumer<Violation> violations;
    private final List<BackfillDriver> rivals = new ArrayList<>();
    private int passes;
    private boolean stopped;
    private boolean idle;

    Backfillers(SimulatedCluster cluster, Coverage coverage, Dice dice, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.dice = dice;
        this.violations = violations;
    }

    void deal() {
        List<Answer> dealt = new ArrayList<>();
        IntStream.range(0, OWNERS).forEach(owner -> insist(update("deal", owner, "deal " + owner), dealt::add));
        cluster.await("the cards to be dealt", () -> dealt.size() == OWNERS);
    }

    void start() {
        drive(passes > 0);
    }

    void stop() {
        stopped = true;
    }

    void audit() {
        cluster.await("the last backfill to finish", () -> idle);
    }

    private void drive(boolean restart) {
        var options = new BackfillDriver.Options(restart, dice.oneOf(30, 100, 1000), Long.MAX_VALUE);
        var driver = new BackfillDriver(new SimulatedBackfills(cluster, this::send), "tally", "punch", options);
        rivals.add(driver);
        driver.start();
        watch(driver);
    }

    private void watch(BackfillDriver driver) {
        cluster.timeline().after(dice.duration(20, 300), () -> {
            if (driver.isOver()) {
                judge(driver);
            } else if (driver.hasStepped() && dice.chance(0.2)) {
                if (dice.chance(0.7)) {
                    driver.stop();
                }
                coverage.add("backfills_resumed", 1);
                drive(false);
            } else {
                watch(driver);
            }
        });
    }

    private void judge(BackfillDriver driver) {
        rivals.forEach(BackfillDriver::stop);
        rivals.clear();
        passes++;
        coverage.add("backfills_finished", 1);
        if (driver.failure() != null || driver.visited() != OWNERS * Tally.CARDS_PER_OWNER) {
            broke("it ended after " + driver.visited() + " rows, with " + driver.failure());
        } else {
            inspect(0);
        }
    }

    private void inspect(int owner) {
        insist(update("punches", owner, null), answer -> {
            List<Integer> punches = Json.parse(answer.json())
                    .path("result")
                    .valueStream()
                    .map(JsonNode::asInt)
                    .toList();
            if (!punches.equals(Collections.nCopies(Tally.CARDS_PER_OWNER, passes))) {
                broke("the cards of owner " + owner + " have " + punches);
            } else if (owner + 1 < OWNERS) {
                inspect(owner + 1);
            } else if (stopped) {
                idle = true;
            } else {
                start();
            }
        });
    }

    private static Request update(String method, int owner, @Nullable String key) {
        return Request.update("tally", method, Integer.toString(owner).getBytes(UTF_8), key);
    }

    private void insist(Request request, Consumer<Answer> done) {
        send(request, response -> {
            if (response instanceof Answer answer) {
                done.accept(answer);
            } else {
                cluster.timeline().after(dice.duration(5, 200), () -> insist(request, done));
            }
        });
    }

    private void send(Request request, Consumer<Response> done) {
        cluster.submit(dice.pick(cluster.machines()).node(), request, done);
    }

    private void broke(String how) {
        idle = true;
        violations.accept(new Violation(Rule.BACKFILL_VISITS_ONCE, "in pass " + passes + " of the backfill, " + how));
    }
}
