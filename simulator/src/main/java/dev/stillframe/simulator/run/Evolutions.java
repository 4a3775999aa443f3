package dev.stillframe.simulator.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.history.Json;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.wallets.second.Wallets;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ConstantInstruction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** In some runs, an operator who deploys, rolls back, erases and drops in the versions of an application that {@link WalletOwners} use. */
final class Evolutions {
    private static final byte[] FIRST = ApplicationJar.of(dev.stillframe.simulator.wallets.first.Wallets.class);
    private static final byte[] SECOND = ApplicationJar.of(Wallets.class);
    private static final byte[] THIRD = ApplicationJar.of(dev.stillframe.simulator.wallets.third.Wallets.class);
    private static final byte[] STRICTER = ProbeJars.changed(
            SECOND, Wallets.Note.class.getName().replace('.', '/') + ".class", Evolutions::raiseLeastMark);
    private static final String ONLY_IN_SECOND = "wallet.badges";
    private static final List<String> AMOUNTS = List.of("Wallet.amount", "Card.amount", "Gift.amount");
    private static final double SHARE_OF_RUNS = 0.25;
    private static final long RETRY_MICROS = 200_000;

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Dice dice;
    private final WalletOwners owners;
    private final long gapMicros;
    private final List<Machine> deployers = new ArrayList<>();
    private boolean drawn;
    private int erasuresBegun;
    private int erasuresOpen;

    /** Whether the last refusal has asked for the erasure to be repeated. */
    private boolean toldToErase;

    /** Whether it has also said what to build if the jar of that erasure is refused. */
    private boolean toldToRebuild;

    /** Whether the first version was refused when it was last to finish an erasure. */
    private boolean firstRefused;

    /** Whether a drop has been refused, since the faults ended, because the groups run different versions. */
    private boolean toldToDeployAgain;

    private boolean rolledBack;
    private boolean stopped;
    private boolean settled;

    /** Its dice are its own, so the runs without it do not depend on it. */
    Evolutions(SimulatedCluster cluster, Coverage coverage, long seed, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.dice = new Dice(new SplittableRandom(Long.reverse(seed)));
        this.drawn = dice.chance(SHARE_OF_RUNS);
        this.gapMicros = dice.duration(60, 600);
        this.owners = new WalletOwners(cluster, coverage, dice.split(), violations);
    }

    /** Has it take part, whatever its seed drew. */
    void insist() {
        drawn = true;
    }

    void deploy() {
        if (drawn) {
            cluster.deploy(FIRST, 1);
            cluster.deploy(SECOND, 1);
        }
    }

    void start() {
        if (drawn) {
            owners.start();
            actLater();
        }
    }

    /** It goes on until every group has the second version, since a half-done deployment holds up moves. */
    void stop() {
        stopped = true;
        owners.stop();
    }

    void audit() {
        if (drawn) {
            cluster.await("the wallets' last deployment", () -> settled);
            owners.audit();
        }
    }

    private void actLater() {
        cluster.timeline().after(stopped ? RETRY_MICROS : (long) (dice.random().nextDouble(2) * gapMicros), () -> {
            // A machine that has left the cluster can reach no group, and takes long to say so.
            boolean idle = deployers.stream().noneMatch(cluster.machines()::contains);
            if (stopped && idle && !settled) {
                settle(dice.pick(cluster.machines()));
            } else if (!stopped && (idle || dice.chance(0.1))) {
                act(dice.pick(cluster.machines()));
            }
            if (!settled) {
                actLater();
            }
        });
    }

    private void act(Machine by) {
        if (dice.chance(0.15)) {
            drop(by);
            return;
        }
        switch (dice.oneOf(0, 1, 1, 2, 2, 3)) {
            case 0 -> deploy(by, FIRST, List.of(), counting("rollbacks"));
            case 1 -> deploy(by, FIRST, AMOUNTS, counting("erasing_rollbacks"));
            case 2 -> deploy(by, SECOND, List.of(), counting("wider_deployments"));
            default -> deploy(by, STRICTER, List.of(), counting("stricter_deployments"));
        }
    }

    private Consumer<Boolean> counting(String name) {
        return done -> coverage.add(done ? name : name + "_failed", 1);
    }

    /** A drop that was cut short keeps the table's version out. */
    private void settle(Machine by) {
        drop(by);
        if (toldToDeployAgain) {
            // The nemesis may have left the probe half deployed, and never comes back to it.
            toldToDeployAgain = false;
            cluster.submitDeployment(by.node(), ProbeJars.FIRST, 1, _ -> {});
        }
        if (toldToRebuild && firstRefused) {
            deploy(by, THIRD, AMOUNTS, _ -> {});
        } else if (toldToErase) {
            deploy(by, FIRST, AMOUNTS, _ -> {});
        } else {
            deploy(by, SECOND, List.of(), done -> settled |= done);
        }
    }

    private void drop(Machine by) {
        cluster.submitDrop(by.node(), ONLY_IN_SECOND, response -> {
            coverage.add("drops", response instanceof Answer ? 1 : 0);
            toldToDeployAgain = stopped
                    && response instanceof Failure failure
                    && failure.message().contains("different versions");
        });
    }

    private void deploy(Machine by, byte[] jar, List<String> erased, Consumer<Boolean> done) {
        int erases = erased.isEmpty() ? 0 : 1;
        Consumer<JsonNode> erasure = erased.isEmpty() ? _ -> {} : owners.beginErasing();
        boolean alone = erasuresOpen == 0;
        erasuresOpen += erases;
        erasuresBegun += erases;
        int begun = erasuresBegun;
        deployers.add(by);
        boolean first = Arrays.equals(jar, FIRST);
        boolean widens = !first && erased.isEmpty();
        if (widens && rolledBack) {
            owners.hurry(() -> deployers.contains(by));
        }
        cluster.submitDeployment(by.node(), jar, 1, new Consent(erased, List.of()), response -> {
            deployers.remove(by);
            erasuresOpen -= erases;
            cluster.trace().note(() -> "a deployment of the wallets ends with " + response);
            toldToErase =
                    response instanceof Failure failure && failure.message().contains("which was erased");
            toldToRebuild =
                    response instanceof Failure failure && failure.message().contains("build this one without");
            if (stopped && first && erases > 0) {
                firstRefused = response instanceof Failure failure && failure.code() == Code.BAD_REQUEST;
            }
            if (response instanceof Answer answer) {
                rolledBack = !widens;
                erasure.accept(Json.parse(answer.json()));
                if (alone && begun == erasuresBegun) {
                    owners.endErasing();
                }
            } else if (response instanceof Failure failure && failure.message().contains("which this jar lacks")) {
                coverage.add("rollbacks_refused_for_fields", 1);
            }
            done.accept(response instanceof Answer);
        });
    }

    private static byte[] raiseLeastMark(byte[] note) {
        return ClassFile.of()
                .transformClass(ClassFile.of().parse(note), ClassTransform.transformingMethodBodies((code, element) -> {
                    if (element instanceof ConstantInstruction constant
                            && Integer.valueOf(Wallets.LEAST_MARK).equals(constant.constantValue())) {
                        code.iconst_0();
                    } else {
                        code.with(element);
                    }
                }));
    }
}
