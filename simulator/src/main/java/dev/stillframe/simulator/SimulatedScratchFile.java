package dev.stillframe.simulator;

import dev.stillframe.core.runtime.host.ScratchFile;
import dev.stillframe.simulator.ScratchQuirks.Fault;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Reads and writes take effect at random instants, and so in any order. */
final class SimulatedScratchFile implements ScratchFile {
    private static final long USUAL_MICROS = 2_000;
    private static final long HUNG_MICROS = 3_000_000;

    private final SimulatedCluster cluster;
    private final ReplicaProcess process;
    private final Drive drive;
    private final SplittableRandom random;
    private final int blockBytes;
    private final Map<Long, byte[]> blocks = new HashMap<>();

    SimulatedScratchFile(SimulatedCluster cluster, ReplicaProcess process, Machine machine) {
        this.cluster = cluster;
        this.process = process;
        this.drive = machine.drive();
        this.random = new SplittableRandom(machine.clocks().monotonicMicros());
        this.blockBytes = cluster.scratchQuirks().blockBytes();
    }

    @Override
    public int blockBytes() {
        return blockBytes;
    }

    @Override
    public long mostBytesInMemory() {
        return cluster.scratchQuirks().mostBytesInMemory();
    }

    @Override
    public long roomBytes() {
        return cluster.scratchQuirks().roomBytes();
    }

    @Override
    public void read(List<Extent> extents, Runnable done) {
        transfer(extents, false, _ -> done.run());
    }

    @Override
    public void write(List<Extent> extents, Consumer<Boolean> done) {
        transfer(extents, true, done);
    }

    private void transfer(List<Extent> extents, boolean writes, Consumer<Boolean> done) {
        List<Fault> faults = cluster.scratchQuirks().faults();
        Fault fault = random.nextDouble() < cluster.scratchQuirks().faultChance()
                ? faults.get(random.nextInt(faults.size()))
                : null;
        process.after(
                random.nextLong(fault == Fault.HANG ? HUNG_MICROS : USUAL_MICROS + drive.slownessMicros()), () -> {
                    if (fault != Fault.ERROR && !(writes && fault == Fault.LOSS)) {
                        extents.forEach(extent -> copy(extent, writes, fault == Fault.FLIPPED_BIT));
                    }
                    process.post(_ -> done.accept(fault != Fault.ERROR));
                });
    }

    private void copy(Extent extent, boolean writes, boolean damages) {
        for (int offset = 0; offset < extent.bytes().length; offset += blockBytes) {
            byte[] block = writes
                    ? Arrays.copyOfRange(extent.bytes(), offset, offset + blockBytes)
                    : blocks.getOrDefault(extent.position() + offset, new byte[blockBytes])
                            .clone();
            if (damages) {
                block[random.nextInt(blockBytes)] ^= 1;
            }
            if (writes) {
                blocks.put(extent.position() + offset, block);
            } else {
                System.arraycopy(block, 0, extent.bytes(), offset, blockBytes);
            }
        }
    }
}
