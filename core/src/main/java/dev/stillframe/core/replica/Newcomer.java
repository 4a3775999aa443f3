package dev.stillframe.core.replica;

import java.util.function.BooleanSupplier;

/**
 * Has a process that starts in a busy cluster leave its machine's cores to the nodes that serve, for as long as nobody waits for it. To
 * catch up or rehearse on cold code takes up to eight cores, which would cost those nodes their calls (journal/restarts-under-load.md).
 */
final class Newcomer {
    private final NodeHost host;
    private final BooleanSupplier isSpared;
    private final BooleanSupplier isReady;
    private boolean standsBack;
    private boolean over;

    /** @param isSpared whether others do all of this process's work meanwhile */
    Newcomer(NodeHost host, BooleanSupplier isSpared, BooleanSupplier isReady) {
        this.host = host;
        this.isSpared = isSpared;
        this.isReady = isReady;
    }

    void turn() {
        if (!over) {
            over = isReady.getAsBoolean();
            if (standsBack != (!over && isSpared.getAsBoolean())) {
                standsBack = !standsBack;
                host.standBack(standsBack);
            }
        }
    }
}
