package dev.stillframe.core.group.checkpoint;

import dev.stillframe.core.group.state.Snapshot;

/**
 * The state at one height.
 *
 * @param header whatever else a replica needs to go on from there, which this package only carries
 */
public record Checkpoint(long height, byte[] header, Snapshot state) {}
