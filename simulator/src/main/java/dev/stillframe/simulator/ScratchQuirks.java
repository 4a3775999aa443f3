package dev.stillframe.simulator;

import java.util.List;

/**
 * What the readers' scratch files are like.
 *
 * @param faultChance that of each read or write to meet one of the faults
 */
public record ScratchQuirks(
        long roomBytes, int blockBytes, long mostBytesInMemory, double faultChance, List<Fault> faults) {
    public static final ScratchQuirks SOUND = new ScratchQuirks(1 << 30, 4096, Long.MAX_VALUE, 0);
    public static final ScratchQuirks FULL = new ScratchQuirks(0, 4096, Long.MAX_VALUE, 0);

    public enum Fault {
        ERROR,
        /** Nothing is written, and nothing says so. */
        LOSS,
        FLIPPED_BIT,
        HANG
    }

    public ScratchQuirks(long roomBytes, int blockBytes, long mostBytesInMemory, double faultChance) {
        this(roomBytes, blockBytes, mostBytesInMemory, faultChance, List.of(Fault.values()));
    }

    public ScratchQuirks failing(double chance, Fault... ways) {
        return new ScratchQuirks(roomBytes, blockBytes, mostBytesInMemory, chance, List.of(ways));
    }
}
