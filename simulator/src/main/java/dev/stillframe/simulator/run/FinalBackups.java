package dev.stillframe.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.across.backup.Pins;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.Block;
import dev.stillframe.history.Reply;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends a cluster as {@code stillframe backup --final} does, while updates come and nodes restart, and restores it. Each
 * update sends a message, whose callback adds one character to a row of the update's own. So that row counts its runs.
 */
final class FinalBackups {
    private static final int CELLS = 24;
    private static final double LOST_SHARE = 0.3;
    private static final long RETRY_MICROS = 100_000;

    private static final class Errand {
        final String key;
        final int cell;
        final int to;

        @Nullable
        Response response;

        Errand(String key, int cell, int to) {
            this.key = key;
            this.cell = cell;
            this.to = to;
        }

        Request update() {
            String argument = "{\"key\":\"%s\",\"to\":\"cell-%d\",\"call\":{\"service\":\"cell-%d\"}}";
            return Request.update(
                    "cell-" + cell, "delegate", argument.formatted(key, to, to).getBytes(UTF_8), key);
        }

        Request read() {
            return Request.read("cell-" + cell, "walk", ("{\"keys\":[\"" + key + "\"]}").getBytes(UTF_8), null);
        }
    }

    private final SimulatedCluster old;
    private final Coverage coverage;
    private final Consumer<Violation> violations;
    private final Dice dice;
    private final List<Errand> errands = new ArrayList<>();

    /** By group, a height that is no lower than that of its stop. */
    private final Map<Integer, Long> stoppedAt = new HashMap<>();

    /** By group, the highest that was noted. The leader that answers a stop may be killed before its followers apply that. */
    private final Map<Integer, Long> highest = new HashMap<>();

    private boolean sending = true;

    FinalBackups(SimulatedCluster old, Coverage coverage, Consumer<Violation> violations, Dice dice) {
        this.old = old;
        this.coverage = coverage;
        this.violations = violations;
        this.dice = dice;
    }

    /** {@code sources} gives a ready replica of each group. */
    void run(Supplier<List<Machine>> sources) {
        coverage.add("final_backups", 1);
        sendOn();
        List<Integer> groups = old.topology().groupNumbers();
        groups.forEach(group -> old.timeline().after(dice.duration(20, 200), () -> stop(group)));
        old.timeline().runFor(dice.duration(20, 200));
        restart(dice.pick(old.machines()));
        old.await("every group to stop", () -> stoppedAt.size() == groups.size());
        restart(dice.pick(old.machines()));
        old.awaitReady();
        SimulatedBackup backup = backUp(sources);
        old.timeline().runFor(500_000);
        groups.forEach(group -> old.group(group).forEach(this::requireIdleSinceStop));
        audit(backup.restore(dice.oneOf(1, 3), dice.random().nextLong()));
    }

    /** Like the command, it tries once more, and only after a refusal that passes by itself. */
    private SimulatedBackup backUp(Supplier<List<Machine>> sources) {
        var first = new SimulatedBackup(old, sources.get());
        old.timeline().runFor(500_000);
        sending = false;
        if (old.timeline().runUntil(first::isFinished, Pins.SILENCE_MICROS + 1_000_000)) {
            return first;
        }
        if (first.refusals().stream().noneMatch(refusal -> Pins.isPassing(refusal.message()))) {
            violate("the final backup failed for good: " + first.refusals());
        }
        coverage.add("final_backups_tried_again", 1);
        var second = new SimulatedBackup(old, sources.get());
        old.await("the final backup", second::isFinished);
        return second;
    }

    private void sendOn() {
        if (sending) {
            int cell = dice.between(0, CELLS - 1);
            var errand = new Errand("last-" + errands.size(), cell, (cell + dice.between(1, CELLS - 1)) % CELLS);
            errands.add(errand);
            send(errand);
            old.timeline().after(stoppedAt.isEmpty() ? dice.duration(1, 10) : dice.duration(1, 100), this::sendOn);
        }
    }

    /** Some replies are lost. Their updates are repeated here, perhaps after the stop, or only in the restored cluster. */
    private void send(Errand errand) {
        old.submit(dice.pick(old.machines()).node(), errand.update(), response -> {
            if (!dice.chance(LOST_SHARE)) {
                // Any other refusal speaks only of this try.
                boolean settles = !(response instanceof Failure failure) || failure.code() == Code.STOPPED;
                errand.response = settles ? response : null;
            } else if (sending && dice.chance(0.5)) {
                old.timeline().after(dice.duration(10, 300), () -> send(errand));
            }
        });
    }

    private void stop(int group) {
        old.administer(dice.pick(old.machines()).node(), group, new Command.Stop(), response -> {
            if (response instanceof Answer) {
                old.group(group).stream().filter(Machine::isRunning).forEach(this::noteHeight);
                stoppedAt.put(group, highest.getOrDefault(group, 0L));
            } else {
                old.timeline().after(RETRY_MICROS, () -> stop(group));
            }
        });
    }

    private void requireIdleSinceStop(Machine machine) {
        byte[] log = machine.replica().log(stoppedAt.getOrDefault(machine.group(), 0L) + 1, Integer.MAX_VALUE);
        new String(log, UTF_8)
                .lines()
                .filter(line -> !Block.parse(machine.name(), line.getBytes(UTF_8))
                        .entries()
                        .isEmpty())
                .findFirst()
                .ifPresent(line -> violate(machine.name() + " has run this after its group's stop: " + line));
    }

    private void noteHeight(Machine machine) {
        highest.merge(machine.group(), machine.replica().status().height(), Math::max);
    }

    private void restart(Machine machine) {
        // A shared node takes all of its replicas along.
        for (Machine struck : old.machines()) {
            if (struck.holder().equals(machine.holder()) && struck.isRunning()) {
                noteHeight(struck);
                if (stoppedAt.containsKey(struck.group())) {
                    // Afterwards it shows only the blocks since its checkpoint.
                    requireIdleSinceStop(struck);
                }
            }
        }
        machine.kill();
        machine.start();
    }

    /** Only those in doubt are sent again. So one that was acknowledged must be in the backup, and one that was refused not. */
    private void audit(SimulatedCluster restored) {
        List<Errand> inDoubt =
                errands.stream().filter(errand -> errand.response == null).toList();
        coverage.add("doubts_settled_after_restore", inDoubt.size());
        inDoubt.forEach(errand -> errand.response = succeed(restored, errand.update()));
        for (Errand errand : errands) {
            if (errand.response instanceof Answer) {
                // One that was left behind keeps it waiting until it gives up.
                restored.await("the callback of " + errand.key, () -> runsOf(restored, errand) > 0);
            }
        }
        restored.timeline().runFor(500_000);
        for (Errand errand : errands) {
            int runs = runsOf(restored, errand);
            if (runs != (errand.response instanceof Answer ? 1 : 0)) {
                violate(errand.key + " got " + errand.response + ", and its callback has run " + runs + " times");
            }
        }
    }

    private int runsOf(SimulatedCluster cluster, Errand errand) {
        Answer answer = succeed(cluster, errand.read());
        return Reply.Answered.parse(answer.json())
                .result()
                .at("/values/" + errand.key)
                .asText("")
                .length();
    }

    private Answer succeed(SimulatedCluster cluster, Request request) {
        List<Answer> answers = new ArrayList<>();
        cluster.await(request.service() + "." + request.method() + " in the restored cluster", () -> {
            if (answers.isEmpty()
                    && cluster.call(dice.pick(cluster.machines()).node(), request) instanceof Answer answer) {
                answers.add(answer);
            }
            return !answers.isEmpty();
        });
        return answers.getFirst();
    }

    private void violate(String what) {
        violations.accept(new Violation(Rule.NOTHING_IS_LEFT_BEHIND, what));
    }
}
