package dev.stillframe.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.replica.Status;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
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
import java.util.stream.IntStream;

/**
 * In some runs, takes backups during the storm, whatever is under way. Afterwards it restores one of them twice, and may
 * restore a backup of such a cluster too. Every cell of each must take updates, with ids that no cluster has given before.
 */
final class Restores {
    private static final double SHARE_OF_RUNS = 0.25;
    private static final int CELLS = 24;
    private static final byte[] NOTHING = "{}".getBytes(UTF_8);

    private final SimulatedCluster original;
    private final Coverage coverage;
    private final Consumer<Violation> violations;
    private final Dice dice;
    private final List<SimulatedBackup> backups = new ArrayList<>();
    private final Map<Long, String> issuers = new HashMap<>();
    private boolean backingUp;
    private String oldToken = "";

    Restores(SimulatedCluster original, Coverage coverage, Consumer<Violation> violations, Dice dice) {
        this.original = original;
        this.coverage = coverage;
        this.violations = violations;
        this.dice = dice;
    }

    void start() {
        backingUp = dice.chance(SHARE_OF_RUNS);
        backUpLater();
    }

    void stop() {
        backingUp = false;
    }

    /** Takes backups that were worked out from an archive. */
    void add(List<SimulatedBackup> replayed) {
        backups.addAll(replayed);
    }

    List<SimulatedBackup> finished() {
        return backups.stream().filter(SimulatedBackup::isFinished).toList();
    }

    /** Its calls are no part of the run's history, so this comes after that has been checked. */
    void check() {
        List<SimulatedBackup> finished = finished();
        coverage.add("backups", finished.size());
        coverage.add("backups_unfinished", backups.size() - finished.size());
        if (finished.isEmpty()) {
            return;
        }
        takeIds(original, "the original");
        SimulatedBackup backup = dice.pick(finished);
        restore(backup, "the first restore");
        SimulatedCluster second = restore(backup, "the second restore");
        if (dice.chance(0.3)) {
            var later = new SimulatedBackup(second, awaitSources(second, dice));
            second.await("a backup of a restored cluster", later::isFinished);
            takeIds(second, "the second restore");
            restore(later, "a restore of the second restore");
        }
        if (dice.chance(0.5)) {
            new FinalBackups(original, coverage, violations, dice).run(() -> awaitSources(original, dice));
        }
    }

    private void backUpLater() {
        if (backingUp) {
            original.timeline().after(dice.duration(300, 2_000), () -> {
                List<Machine> sources = sourcesOf(original, dice);
                if (sources.size() == original.topology().groupNumbers().size()) {
                    backups.add(new SimulatedBackup(original, sources));
                }
                backUpLater();
            });
        }
    }

    /** A ready replica of each group that has one. */
    static List<Machine> sourcesOf(SimulatedCluster cluster, Dice dice) {
        return cluster.topology().groupNumbers().stream()
                .map(group ->
                        cluster.group(group).stream().filter(Restores::isSource).toList())
                .filter(ready -> !ready.isEmpty())
                .map(dice::pick)
                .toList();
    }

    /** A voter that is also a reader may still be warming up in a calm cluster, and `stillframe backup` needs a ready one. */
    static List<Machine> awaitSources(SimulatedCluster calm, Dice dice) {
        calm.await(
                "a ready replica in every group",
                () -> calm.topology().groupNumbers().stream()
                        .allMatch(group -> calm.group(group).stream().anyMatch(Restores::isSource)));
        return sourcesOf(calm, dice);
    }

    private static boolean isSource(Machine machine) {
        return machine.isRunning() && machine.replica().isReady();
    }

    private SimulatedCluster restore(SimulatedBackup backup, String name) {
        coverage.add("restores", 1);
        SimulatedCluster restored =
                backup.restore(dice.oneOf(1, 1, 1, 3), dice.random().nextLong());
        int node = dice.pick(restored.machines()).node();
        if (!(restored.call(node, Request.read("cell-0", "walk", NOTHING, oldToken)) instanceof Failure failure
                && failure.code() == Code.BAD_TOKEN)) {
            violations.accept(new Violation(Rule.TOKEN_IS_HONOURED, name + " took another cluster's token"));
        }
        takeIds(restored, name);
        restored.await(
                "the moves and reshardings of " + name + " to end",
                () -> restored.topology().groupNumbers().stream()
                        .allMatch(group -> restored.leader(group)
                                .filter(Restores::isSettled)
                                .isPresent()));
        return restored;
    }

    static boolean isSettled(Machine leader) {
        Status status = leader.replica().status();
        return status.gauges().getOrDefault("moving_shards", 0L) == 0
                && status.warnings().stream()
                        .noneMatch(warning -> warning.matches(".* (is going from|no longer needs) .*"));
    }

    private void takeIds(SimulatedCluster cluster, String name) {
        List<Reply.Answered> answers = new ArrayList<>();
        IntStream.range(0, CELLS).forEach(cell -> takeId(cluster, cell, "id " + issuers.size(), answers::add));
        cluster.await("an id from every cell of " + name, () -> answers.size() == CELLS);
        for (Reply.Answered answer : answers) {
            long id = answer.result().asLong();
            String earlier = issuers.put(id, name);
            if (earlier != null) {
                violations.accept(new Violation(Rule.IDS_ARE_UNIQUE, name + " gave " + id + ", as had " + earlier));
            }
            oldToken = answer.token();
        }
    }

    /** It asks until it is answered, since a move that the backup caught may have to end first. */
    private void takeId(SimulatedCluster cluster, int cell, String key, Consumer<Reply.Answered> done) {
        cluster.submit(
                dice.pick(cluster.machines()).node(), Request.update("cell-" + cell, "id", NOTHING, key), response -> {
                    if (response instanceof Answer answer) {
                        done.accept(Reply.Answered.parse(answer.json()));
                    } else {
                        cluster.timeline().after(100_000, () -> takeId(cluster, cell, key, done));
                    }
                });
    }
}
