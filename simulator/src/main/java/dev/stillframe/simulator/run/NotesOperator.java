package dev.stillframe.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.Json;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Edits the notes, writes heavily beside them, moves and reshards them, and deploys, rolls back and drops their table. */
final class NotesOperator {
    private static final int NOTES = 24;
    private static final long RETRY_MICROS = 100_000;

    private final SimulatedCluster cluster;
    private final NotesTruth truth;
    private final Coverage coverage;
    private final Dice dice;
    private BooleanSupplier interrupted = () -> false;
    private int version;
    private boolean deploying;
    private boolean stopped;

    NotesOperator(SimulatedCluster cluster, NotesTruth truth, Coverage coverage, Dice dice) {
        this.cluster = cluster;
        this.truth = truth;
        this.coverage = coverage;
        this.dice = dice;
    }

    /** Unless it may have cut a deployment short, groups that differ are a bug, and are left to show. */
    void expect(Nemesis nemesis) {
        interrupted = nemesis::mayHaveHalvedADeployment;
    }

    void start() {
        repeat(dice.duration(10, 80), this::edit);
        repeat(dice.duration(20, 2_000), this::writeElsewhere);
        repeat(dice.duration(200, 3_000), this::move);
        if (dice.chance(0.5)) {
            repeat(dice.duration(300, 3_000), this::reshard);
        }
        if (dice.chance(0.5)) {
            later(() -> upgradeFrom(NotesRelease.PLAIN));
        }
    }

    /** A deployment that is under way goes on until the table is back. */
    void stop() {
        stopped = true;
    }

    boolean isIdle() {
        return !deploying;
    }

    void deploy(NotesRelease release, Runnable then) {
        deploying = true;
        truth.deploying(release, cluster.topology().groupNumbers());
        tryToDeploy(release, then);
    }

    private void tryToDeploy(NotesRelease release, Runnable then) {
        cluster.submitDeployment(lastingNode(), release.jar(), 1, response -> {
            cluster.trace().note(() -> "the deployment of " + release + " notes ends with " + response);
            if (response instanceof Answer answer) {
                truth.deployed(release, Json.parse(answer.json()).path("frame").asLong());
                deploying = release == NotesRelease.NONE;
                then.run();
            } else {
                cluster.timeline().after(RETRY_MICROS, () -> tryToDeploy(release, then));
            }
        });
    }

    private void upgradeFrom(NotesRelease present) {
        if (stopped) {
            return;
        }
        coverage.add("followed_tables_redeployed", 1);
        if (present != NotesRelease.NUMBERED && dice.chance(0.4)) {
            settleOn(dice.chance(0.5) ? NotesRelease.PLAIN : NotesRelease.STARRED);
        } else {
            deploy(NotesRelease.NONE, dice.chance(0.3) ? () -> settleOn(present) : this::drop);
        }
    }

    private void settleOn(NotesRelease release) {
        deploy(release, () -> later(() -> upgradeFrom(release)));
    }

    private void drop() {
        truth.dropping();
        cluster.submitDrop(lastingNode(), "notes.notes", response -> {
            if (interrupted.getAsBoolean()
                    && response instanceof Failure failure
                    && failure.message().endsWith("deploy again first")) {
                // The last deployment of the notes succeeded, so only those of the probe can be half done.
                coverage.add("deployments_repeated", 1);
                cluster.submitDeployment(
                        lastingNode(),
                        ProbeJars.FIRST,
                        1,
                        _ -> cluster.timeline().after(RETRY_MICROS, this::drop));
            } else if (response instanceof Failure failure && failure.code() != Code.NOT_FOUND) {
                cluster.timeline().after(RETRY_MICROS, this::drop);
            } else {
                coverage.add("followed_tables_dropped", 1);
                settleOn(dice.pick(List.of(NotesRelease.PLAIN, NotesRelease.STARRED, NotesRelease.NUMBERED)));
            }
        });
    }

    private void edit() {
        update(
                "notes",
                "edit",
                "{\"id\":%d,\"version\":%d}".formatted(dice.between(1, NOTES), dice.chance(0.2) ? 0 : ++version));
    }

    private void writeElsewhere() {
        update("cell-" + dice.between(0, 3), "put", "{\"key\":\"k\",\"value\":\"%s\"}".formatted("x".repeat(4_000)));
    }

    private void update(String service, String method, String argument) {
        cluster.submit(anyNode(), Request.update(service, method, argument.getBytes(UTF_8), null), _ -> {});
    }

    /** The newest group is the likeliest target, since it is the one that may be removed. */
    private void move() {
        List<Integer> groups = cluster.topology().groupNumbers();
        tellAll(new Command.MoveShard(
                "notes-" + dice.oneOf(0, 0, 1, 1, 2, 3), dice.chance(0.5) ? groups.getLast() : dice.pick(groups)));
    }

    private void reshard() {
        tellAll(new Command.ReshardService("notes", dice.oneOf(1, 2, 4, 6)));
    }

    /** Only the group that has the shard acts on it. */
    private void tellAll(Command command) {
        int node = anyNode();
        cluster.trace().note(() -> "the operator asks for " + command);
        cluster.topology().groupNumbers().forEach(group -> cluster.administer(node, group, command, _ -> {}));
    }

    private int anyNode() {
        return dice.pick(cluster.machines()).node();
    }

    /** A node that is removed meanwhile may linger unheard, and say nothing for half a minute. */
    private int lastingNode() {
        return cluster.topology().node(cluster.topology().groupNumbers().getFirst(), 0);
    }

    private void later(Runnable action) {
        cluster.timeline().after(dice.duration(300, 4_000), action);
    }

    private void repeat(long meanGapMicros, Runnable action) {
        cluster.timeline().after(dice.random().nextLong(2 * meanGapMicros), () -> {
            if (!stopped) {
                action.run();
                repeat(meanGapMicros, action);
            }
        });
    }
}
