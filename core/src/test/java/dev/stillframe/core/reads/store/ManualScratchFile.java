package dev.stillframe.core.reads.store;

import dev.stillframe.core.runtime.host.ScratchFile;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Holds its maker's reads and writes back until it is told to do some, in any order. Other threads read at once. */
final class ManualScratchFile implements ScratchFile {
    final byte[] bytes = new byte[24 << 20];
    long mostBytesInMemory;
    boolean losesWrites;
    boolean refusesWrites;

    private final int blockBytes;
    private final Thread maker = Thread.currentThread();
    private final List<Runnable> waiting = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(0);

    ManualScratchFile(int blockBytes, long mostBytesInMemory) {
        this.blockBytes = blockBytes;
        this.mostBytesInMemory = mostBytesInMemory;
    }

    void doSome() {
        for (int count = random.nextInt(waiting.size() + 1); count > 0; count--) {
            waiting.remove(random.nextInt(waiting.size())).run();
        }
    }

    void doAll() {
        while (!waiting.isEmpty()) {
            doSome();
        }
    }

    @Override
    public int blockBytes() {
        return blockBytes;
    }

    @Override
    public long mostBytesInMemory() {
        return mostBytesInMemory;
    }

    @Override
    public long roomBytes() {
        return bytes.length;
    }

    @Override
    public void read(List<Extent> extents, Runnable done) {
        Runnable read = () -> {
            extents.forEach(
                    each -> System.arraycopy(bytes, (int) each.position(), each.bytes(), 0, each.bytes().length));
            done.run();
        };
        if (Thread.currentThread().equals(maker)) {
            waiting.add(read);
        } else {
            read.run();
        }
    }

    @Override
    public void write(List<Extent> extents, Consumer<Boolean> done) {
        waiting.add(() -> {
            if (!losesWrites && !refusesWrites) {
                extents.forEach(
                        each -> System.arraycopy(each.bytes(), 0, bytes, (int) each.position(), each.bytes().length));
            }
            done.accept(!refusesWrites);
        });
    }
}
