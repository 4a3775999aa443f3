package dev.stillframe.simulator.run;

import dev.stillframe.core.across.backfill.BackfillDriver;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.history.Json;
import dev.stillframe.history.check.Rule;
import dev.stillframe.simulator.SimulatedBackfills;
import dev.stillframe.simulator.market.Items;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one table's backfill again and again, and interrupts it. After each pass, every lasting row must have had one more visit. */
final class MarketBackfills {
    private static final int LABELS = 12;

    /** A step whose outcome is unknown may run until its deadline, on a node that is paused for as long again. */
    private static final long DOUBT_MICROS = 10_000_000;

    /** The visits by owner after a pass, which a read had at a frame. An owner that is left out had none. */
    private record Tally(long pass, Map<Integer, Integer> visits, long frame) {}

    private final MarketScene scene;
    private final String table;
    private final int rowsPerSecond;
    private final Dice dice;

    /** Null while it cannot be known. */
    private @Nullable Tally last;

    private long pass;
    private boolean mayRestart;

    /** Rises at each pause, after which all that was under way is ignored. */
    private int round;

    private int unanswered;
    private long doubtUntil;

    /** Until then, a step from before the table went may still come. */
    private long oldStepsUntil;

    private boolean stopped;
    private boolean idle;

    MarketBackfills(MarketScene scene, String table, int rowsPerSecond, Dice dice) {
        this.scene = scene;
        this.table = table;
        this.rowsPerSecond = rowsPerSecond;
        this.dice = dice;
    }

    /** Goes on, with a table that may be new. */
    void start(boolean isNew) {
        if (isNew) {
            pass = 0;
            last = scene.cluster.timeline().nowMicros() < oldStepsUntil
                    ? null
                    : new Tally(0, Map.of(), last == null ? scene.earliestStamp() : last.frame());
        }
        mayRestart = false;
        begin();
    }

    /** Its table is about to go. */
    void pause() {
        round++;
        idle = false;
    }

    /** Its table is about to return, and may meet a step that was meant for the old one. */
    void expectTable() {
        if (unanswered > 0 || scene.cluster.timeline().nowMicros() < doubtUntil) {
            oldStepsUntil = scene.cluster.timeline().nowMicros() + DOUBT_MICROS;
        }
    }

    void stop() {
        stopped = true;
    }

    boolean isIdle() {
        return idle;
    }

    private void begin() {
        if (table.equals("labels")) {
            insist(Request.update(MarketScene.SERVICE, "add_labels", JsonCalls.bytesOf(LABELS), null), _ -> drive());
        } else {
            drive();
        }
    }

    private void drive() {
        var options = new BackfillDriver.Options(
                mayRestart, (long) rowsPerSecond * (stopped ? 10 : dice.oneOf(1, 2, 10)), Long.MAX_VALUE);
        mayRestart = false;
        int own = round;
        var port = new SimulatedBackfills(scene.cluster, (request, done) -> {
            if (own == round) {
                send(request, response -> {
                    if (response instanceof Answer answer) {
                        pass = Math.max(
                                pass,
                                Json.parse(answer.json()).at("/result/pass").asLong());
                    }
                    done.accept(response);
                });
            }
        });
        var driver = new BackfillDriver(port, MarketScene.SERVICE, "visit_" + table, options);
        pass = 0;
        driver.start();
        watch(driver, scene.earliestStamp(), mayLackItsMethods());
    }

    /** A forced election may have brought back the jar without labels. It stays until the operator's next deployment ends. */
    private boolean mayLackItsMethods() {
        return table.equals("labels") && scene.mayHaveLostADeployment();
    }

    private void watch(BackfillDriver driver, long beganAt, boolean mayLack) {
        later(() -> {
            Failure failure = driver.failure();
            if (!driver.isOver() && !(driver.hasStepped() && dice.chance(0.1))) {
                watch(driver, beganAt, mayLack);
            } else if (!driver.isOver()
                    || scene.truth.mayBeLost(beganAt)
                    || (mayLack && failure != null && failure.code() == Code.NOT_FOUND)) {
                driver.stop();
                drive();
            } else if (failure != null) {
                broke("ended with " + failure);
            } else {
                insist(
                        JsonCalls.read(MarketScene.SERVICE, "visits_of_" + table, 0, Consistency.FRESH),
                        answer -> judge(answer, beganAt));
            }
        });
    }

    private void judge(Answer answer, long beganAt) {
        Map<Integer, Integer> visits = new TreeMap<>();
        Stream.of(JsonCalls.resultOf(answer, Items.Visits[].class))
                .forEach(each -> visits.put(each.owner(), each.count()));
        if (last != null && !scene.truth.mayBeLost(last.frame())) {
            scene.coverage.add("backfills_of_" + table + "_audited", 1);
            for (Map.Entry<Integer, Integer> row : visits.entrySet()) {
                long wanted = last.visits().getOrDefault(row.getKey(), 0) + pass - last.pass();
                boolean lasting = last.visits().containsKey(row.getKey())
                        || table.equals("labels")
                        || row.getKey() >= MarketRun.FIRST_STOCKED;
                if (lasting ? row.getValue() != wanted : row.getValue() > wanted) {
                    broke("has visited the row of " + row.getKey() + " " + row.getValue() + " times, and not "
                            + wanted);
                    return;
                }
            }
        }
        last = scene.cluster.timeline().nowMicros() < oldStepsUntil ? null : new Tally(pass, visits, beganAt);
        mayRestart = !scene.truth.mayBeLost(beganAt);
        idle = stopped;
        if (!stopped) {
            later(this::begin);
        }
    }

    private void insist(Request request, Consumer<Answer> done) {
        long sentAt = scene.earliestStamp();
        boolean mayLack = mayLackItsMethods();
        send(request, response -> {
            switch (response) {
                case Answer answer -> done.accept(answer);
                case Failure failure
                when JsonCalls.mayPass(failure)
                        || (mayLack && failure.code() == Code.NOT_FOUND)
                        || (List.of(Code.NOT_FOUND, Code.BAD_TOKEN).contains(failure.code())
                                && scene.truth.mayBeLost(sentAt)) -> later(() -> insist(request, done));
                case Failure failure -> broke("got " + failure + " for " + request.method());
            }
        });
    }

    private void send(Request request, Consumer<Response> done) {
        int own = round;
        unanswered++;
        scene.send(dice, scene.afterDeployment(request), response -> {
            unanswered--;
            scene.note(() -> request.service() + "." + request.method() + " gets " + JsonCalls.describe(response));
            if (response instanceof Failure failure && failure.code() == Code.OUTCOME_UNKNOWN) {
                doubtUntil = Math.max(doubtUntil, scene.cluster.timeline().nowMicros() + DOUBT_MICROS);
            }
            if (own == round) {
                done.accept(response);
            }
        });
    }

    private void later(Runnable action) {
        int own = round;
        scene.after(dice.duration(20, 300), () -> {
            if (own == round) {
                action.run();
            }
        });
    }

    private void broke(String how) {
        idle = true;
        scene.broke(Rule.BACKFILL_VISITS_ONCE, "in pass " + pass + ", the backfill of the " + table + " " + how);
    }
}
