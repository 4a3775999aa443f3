package dev.stillframe.bench.fault;

import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Member;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The manual's rolling restart: each node in turn is stopped and started, and the next follows as soon as it is ready. A host watches
 * the other hosts' nodes go and return. The nodes whose turn has not come by the fault's end are recorded as spared.
 */
final class RollingRestart implements Episode {
    private static final Duration INTERVAL = Duration.ofMillis(100);

    private final Stage stage;
    private final int number;
    private CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    private volatile boolean over;

    RollingRestart(Stage stage, int number) {
        this.stage = stage;
        this.number = number;
    }

    @Override
    public void strike() {
        done = CompletableFuture.runAsync(
                () -> stage.config().processes().stream().map(Member::node).forEach(this::takeTurn),
                Thread::startVirtualThread);
    }

    private void takeTurn(int node) {
        boolean own = stage.striker().nodes().contains(node);
        await(stage.taken()::isEmpty);
        if (over) {
            if (own) {
                stage.spared(number, node);
            }
            return;
        }
        stage.taken().add(node);
        long beganMs = System.currentTimeMillis();
        if (own) {
            stage.attempt(() -> {
                LocalCluster processes = stage.striker().processes();
                processes.stop(node);
                stage.struck(number, node, beganMs);
                processes.start(node);
            });
        } else {
            await(() -> !stage.striker().admin().isReady(node));
        }
        await(() -> stage.striker().admin().isReady(node));
        stage.taken().remove(node);
        stage.progress()
                .printf(
                        "fault %d: restarting %s took %,d ms%n",
                        number, stage.id(node), System.currentTimeMillis() - beganMs);
    }

    private void await(BooleanSupplier condition) {
        while (!over && !condition.getAsBoolean()) {
            LockSupport.parkNanos(INTERVAL.toNanos());
        }
    }

    @Override
    public void heal() {
        over = true;
    }

    @Override
    public void finish() {
        done.join();
    }
}
