package dev.stillframe.core.replica;

import dev.stillframe.core.runtime.health.Health;
import java.util.function.BooleanSupplier;

/**
 * Has a process that starts in a busy cluster leave its machine's cores to the nodes that serve, for as long as nobody waits for it. To
 * catch up or rehearse on cold code takes up to eight cores, which would cost those nodes their calls (journal/restarts-under-load.md).
 * Nor is it taken for ill meanwhile.
 */
final class Newcomer {
    /** One that never gets ready, perhaps because its links are poor, must not escape the verdict on those. */
    private static final long EXCUSED_MICROS = 60_000_000;

    private final NodeHost host;
    private final Health health;
    private final long startedAt;
    private final BooleanSupplier isSpared;
    private final BooleanSupplier isReady;
    private boolean standsBack;
    private boolean over;

    /** @param isSpared whether others do all of this process's work meanwhile */
    Newcomer(NodeHost host, Health health, long now, BooleanSupplier isSpared, BooleanSupplier isReady) {
        this.host = host;
        this.health = health;
        this.startedAt = now;
        this.isSpared = isSpared;
        this.isReady = isReady;
    }

    void turn(long now) {
        if (!over) {
            over = isReady.getAsBoolean();
            health.setCatchingUp(!over && now - startedAt < EXCUSED_MICROS);
            if (standsBack != (!over && isSpared.getAsBoolean())) {
                standsBack = !standsBack;
                host.standBack(standsBack);
            }
        }
    }
}
