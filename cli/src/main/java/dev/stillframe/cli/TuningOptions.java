package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a node runs, for the commands that start one or many. */
final class TuningOptions {
    private static final int MOST_DELAY_MS = 10_000;

    @Option(
            names = "--store-mb",
            paramLabel = "MB",
            description = "The most that a node's store of rows takes, beside its heap."
                    + " Default: for a reader, its share of the memory that the heaps leave.")
    @Nullable
    Integer storeMegabytes;

    /**
     * Lets one machine show what round trips cost. It is off because it only adds delay. Use it to judge a change to fetches or
     * commits on loopback. See journal/fault-checks.md.
     */
    @Option(
            names = "--link-delay-ms",
            paramLabel = "MS",
            description = "Hold back what one node sends another, as a network would. For trials.")
    double linkDelayMs;

    /**
     * Lets the drill and the benchmark cut links, fail disks and move clocks. It is off because the admin key could then stop a
     * node. Turn it on only in a cluster under test. See journal/fault-checks.md.
     */
    @Option(names = "--allow-faults", description = "Let the admin inject network and disk faults. For tests.")
    boolean allowFaults;

    /** 0 if it was not given. */
    int storeMegabytes() {
        if (storeMegabytes != null && storeMegabytes < 1) {
            throw new ClusterException("--store-mb must be at least 1");
        }
        return storeMegabytes == null ? 0 : storeMegabytes;
    }

    long linkDelayMicros() {
        if (!(linkDelayMs >= 0 && linkDelayMs <= MOST_DELAY_MS)) {
            throw new ClusterException("--link-delay-ms must be from 0 to " + MOST_DELAY_MS);
        }
        return Math.round(linkDelayMs * 1000);
    }
}
