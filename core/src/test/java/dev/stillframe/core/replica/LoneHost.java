package dev.stillframe.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.checkpoint.ManualHost;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Worker;
import java.util.function.BooleanSupplier;

/** Runs a whole replica that hears from nobody, on a clock that skips the time in which it would be idle. */
public class LoneHost extends ManualHost {
    private static final int MAX_TURNS = 50_000;

    public LoneHost(Disk disk, long wallMicros) {
        super(disk, 1);
        nowMicros += wallMicros;
    }

    public void runUntil(Replica replica, BooleanSupplier condition) {
        for (int turns = 0; !condition.getAsBoolean(); turns++) {
            assertThat(turns).as("turns of %s", replica).isLessThan(MAX_TURNS);
            long idleMicros = replica.turn();
            if (runJobs() == 0) {
                nowMicros += idleMicros;
            }
        }
    }

    @Override
    public void send(int node, byte[] batch, int length) {}

    @Override
    public Worker logWorker() {
        return this;
    }
}
