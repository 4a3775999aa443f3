package dev.stillframe.core.updates.lead;

import dev.stillframe.core.base.cluster.Memory;

/** What a leader's memory lets a block carry. */
public record Backlog(Memory memory) {
    boolean mayCarry(long valueBytes) {
        return memory.mayCarry(valueBytes);
    }
}
