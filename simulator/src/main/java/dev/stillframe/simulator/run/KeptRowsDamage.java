package dev.stillframe.simulator.run;

import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Whenever a reader stops, it may find one of its files of rows damaged, or replaced by any that a reader has left before: an older one,
 * another group's, or one of a history that has since been lost. No bound holds for this, since a reader trusts none of them.
 */
final class KeptRowsDamage implements Observer {
    private record Left(String name, byte[] bytes) {}

    private final Coverage coverage;
    private final Dice dice;
    private final List<Left> earlier = new ArrayList<>();

    KeptRowsDamage(Coverage coverage, long seed) {
        this.coverage = coverage;
        this.dice = new Dice(new SplittableRandom(Long.reverseBytes(seed)));
    }

    @Override
    public void stopping(Machine machine) {
        long restored = machine.replica().counters().get(Counter.STORE_RESTORED_BYTES);
        coverage.add("readers_restored", restored > 0 ? 1 : 0);
        MemoryDisk disk = machine.drive().disk();
        try {
            for (String name : disk.list()) {
                if (name.startsWith("kept-rows-")) {
                    visit(name, disk.open(name));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void visit(String name, DiskFile file) throws IOException {
        byte[] bytes = new byte[Math.toIntExact(file.size())];
        file.read(0, bytes, 0, bytes.length);
        earlier.add(new Left(name, bytes.clone()));
        if (bytes.length == 0 || dice.chance(0.6)) {
            return;
        }
        coverage.add("kept_rows_damaged", 1);
        if (dice.chance(0.4)) {
            bytes[dice.between(0, bytes.length - 1)] ^= (byte) dice.between(1, 255);
        } else {
            boolean ofAnyGroup = dice.chance(0.2);
            bytes = dice.pick(earlier.stream()
                            .filter(left -> ofAnyGroup || left.name().equals(name))
                            .toList())
                    .bytes();
        }
        file.truncate(0);
        file.write(0, bytes, 0, bytes.length);
        file.sync();
    }
}
