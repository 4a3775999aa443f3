package dev.stillframe.simulator;

/**
 * What the readers' scratch files are like.
 *
 * @param faultChance that of each read or write to fail, be lost, be damaged or hang
 */
public record ScratchQuirks(long roomBytes, int blockBytes, long mostBytesInMemory, double faultChance) {
    public static final ScratchQuirks SOUND = new ScratchQuirks(1 << 30, 4096, Long.MAX_VALUE, 0);
    public static final ScratchQuirks FULL = new ScratchQuirks(0, 4096, Long.MAX_VALUE, 0);

    public ScratchQuirks failing(double chance) {
        return new ScratchQuirks(roomBytes, blockBytes, mostBytesInMemory, chance);
    }
}
