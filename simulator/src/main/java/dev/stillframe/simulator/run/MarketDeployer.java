package dev.stillframe.simulator.run;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.history.check.Rule;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** An operator who changes the market's indexes, erases a field and brings it back, and rolls a table back and drops it. Only a move or a resharding earns a refusal. */
final class MarketDeployer {
    private static final String LABELS = MarketScene.SERVICE + ".labels";

    private final MarketScene scene;
    private final MarketBackfills labels;
    private final Dice dice;
    private final long gapMicros;

    /** Only a rollback may leave a table behind, so this one runs first. */
    private final MarketEdition oldest;

    /** What follows each deployment that has yet to succeed. Each was begun so that the one before it would be accepted. */
    private final SequencedMap<MarketEdition, Runnable> unfinished = new LinkedHashMap<>();

    private MarketEdition edition;

    /** The last that every group has taken. */
    private MarketEdition present;

    private Runnable afterEach = () -> {};
    private boolean stopped;
    private boolean idle;

    MarketDeployer(MarketScene scene, MarketBackfills labels, Dice dice, long gapMicros) {
        this.scene = scene;
        this.labels = labels;
        this.dice = dice;
        this.gapMicros = gapMicros;
        oldest = MarketEdition.draw(dice, false);
        edition = new MarketEdition(oldest.naming(), true, true);
        present = edition;
    }

    void afterEach(Runnable action) {
        afterEach = action;
    }

    void install() {
        scene.cluster.deploy(oldest.jar(), 1);
        scene.cluster.deploy(edition.jar(), 1);
    }

    MarketEdition edition() {
        return edition;
    }

    void start() {
        pause(() -> {
            if (stopped) {
                idle = true;
            } else if (dice.chance(0.7)) {
                deploy(MarketEdition.draw(dice, true), this::start);
            } else {
                labels.pause();
                scene.coverage.add("rollbacks", 1);
                deploy(
                        oldest,
                        dice.chance(0.3) ? () -> pause(() -> bringBack(false)) : () -> drop(() -> bringBack(true)));
            }
        });
    }

    /** It goes on until the labels are back. */
    void stop() {
        stopped = true;
    }

    boolean isIdle() {
        return idle;
    }

    /** Ends whatever a backup has caught half done, with a jar that keeps the indexes of that time. */
    void finishRestored(MarketEdition then) {
        // Neither goes while the other is half done, and the backup may have caught either.
        scene.cluster.submitDrop(0, LABELS, response -> {
            if (response instanceof Failure failure && JsonCalls.mayPass(failure)) {
                retry(failure, () -> finishRestored(then));
            } else {
                deploy(new MarketEdition(then.naming(), false, true), () -> idle = true);
            }
        });
    }

    private void pause(Runnable then) {
        scene.after(stopped ? 0 : dice.random().nextLong(2 * gapMicros), () -> {
            if (scene.warnsOf("lost a deployment")) {
                scene.coverage.add("lost_deployments_repeated", 1);
                deploy(edition, () -> pause(then));
            } else {
                then.run();
            }
        });
    }

    private void bringBack(boolean dropped) {
        labels.expectTable();
        deploy(MarketEdition.draw(dice, true), () -> {
            labels.start(dropped);
            start();
        });
    }

    /** Refusals may lead in a circle for as long as a group is apart. The operator then does not owe each round's deployments. */
    private void deploy(MarketEdition next, Runnable sequel) {
        Runnable then = unfinished.computeIfAbsent(next, _ -> sequel);
        while (!unfinished.lastEntry().getKey().equals(next)) {
            unfinished.pollLastEntry();
        }

        edition = next;
        if (!next.marks()) {
            scene.truth.erasing(scene.earliestStamp());
        }
        scene.note(() -> "the operator deploys " + next);
        DeploymentTry.begin(
                scene.cluster,
                dice.pick(scene.presentOf(scene.cluster.machines())),
                next.jar(),
                next.consent(),
                response -> {
                    scene.note(() -> "the operator's deployment ends with " + JsonCalls.describe(response));
                    if (response instanceof Answer answer) {
                        scene.coverage.add(next.marks() ? "deployments" : "erasures", 1);
                        scene.deployed(answer);
                        present = next;
                        unfinished.remove(next);
                        afterEach.run();
                        if (next.marks()) {
                            scene.truth.marked(JsonCalls.frameOf(answer));
                        } else {
                            scene.truth.erased(JsonCalls.frameOf(answer));
                        }
                        then.run();
                    } else if (scene.mayHaveLostADeployment()
                            && ((Failure) response).message().contains("which was erased")) {
                        deploy(new MarketEdition(next.naming(), false, true), () -> deploy(next, then));
                    } else if (scene.mayHaveLostADeployment()
                            && ((Failure) response).message().contains("finish with `stillframe drop " + LABELS)) {
                        drop(() -> deploy(next, then));
                    } else if (!next.equals(present)
                            && scene.warnsOf("lost a deployment")
                            && ((Failure) response).message().contains("when that is done")) {
                        deploy(present, () -> deploy(next, then));
                    } else {
                        retry((Failure) response, () -> deploy(next, then));
                    }
                });
    }

    private void drop(Runnable then) {
        int node = dice.pick(scene.presentOf(scene.cluster.group(0))).node();
        scene.cluster.submitDrop(node, LABELS, response -> {
            scene.note(() -> "the operator's drop ends with " + JsonCalls.describe(response));
            if (response instanceof Failure failure && failure.code() != Code.NOT_FOUND) {
                if (scene.mayHaveLostADeployment()
                        && (scene.warnsOf("lost a deployment")
                                || failure.message().endsWith("deploy again first"))) {
                    deploy(edition, () -> drop(then));
                } else {
                    retry(failure, () -> drop(then));
                }
            } else {
                scene.coverage.add("drops", 1);
                then.run();
            }
        });
    }

    private void retry(Failure failure, Runnable again) {
        // A group that is apart adds its advice after the reasons.
        String reasons = failure.message().replaceFirst("\nIf g\\d+ has lost the steps .*$", "");
        if (!JsonCalls.mayPass(failure) && !reasons.endsWith("when that is done")) {
            scene.broke(Rule.REFUSED_WHOLE, "the operator got " + failure);
        }
        scene.after(dice.duration(20, 300), again);
    }
}
