package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The recent blocks that {@code stillframe log} can show, bounded in time and in bytes. */
public final class History {
    private static final long KEPT_MICROS = 600_000_000;

    private record Shown(Recorded block, Catalog catalog) {}

    private final Settings settings;
    private final Code code;
    private final ArrayDeque<Recorded> blocks = new ArrayDeque<>();
    private long bytes;
    private long lastUpdateHeight;

    /** Finds the code that a deployment's row names, or gives null while that is being loaded. */
    @FunctionalInterface
    public interface Code {
        @Nullable
        Catalog of(byte @Nullable [] deployment);
    }

    public History(Settings settings, Code code, long baseHeight) {
        this.settings = settings;
        this.code = code;
        this.lastUpdateHeight = baseHeight;
    }

    /** Adds a block, in the place of any that a new leader replaced. */
    public void add(Recorded block) {
        while (!blocks.isEmpty() && blocks.getLast().height() >= block.height()) {
            bytes -= blocks.removeLast().bytes();
        }
        blocks.add(block);
        bytes += block.bytes();
        lastUpdateHeight = block.hasUpdates() ? block.height() : lastUpdateHeight;
    }

    /** Forgets the oldest blocks that are over the bounds, but none that has yet to be shown as certified. */
    public void trim(long certifiedHeight) {
        while (blocks.size() > 1
                && blocks.getFirst().height() < certifiedHeight
                && (bytes > settings.heapShareBytes(Limit.LOG_HEAP_PERCENT)
                        || (blocks.getFirst().stamp() < blocks.getLast().stamp() - KEPT_MICROS
                                && blocks.size() > 4096))) {
            bytes -= blocks.removeFirst().bytes();
        }
    }

    /** Starts again after a state that came from a peer. */
    public void reset(long baseHeight) {
        blocks.clear();
        bytes = 0;
        lastUpdateHeight = baseHeight;
    }

    public long bytes() {
        return bytes;
    }

    /** A height after which no block has held an update. */
    public long lastUpdateHeight() {
        return lastUpdateHeight;
    }

    /** Picks the blocks. Writing them runs the constructors of services' records, and any thread may do that. */
    public Supplier<byte[]> jsonLines(long fromHeight, long upToHeight, int maxBytes) {
        ArrayDeque<Recorded> wanted = new ArrayDeque<>();
        for (Iterator<Recorded> back = blocks.descendingIterator(); back.hasNext(); ) {
            Recorded block = back.next();
            if (block.height() < fromHeight) {
                break;
            }
            wanted.addFirst(block);
        }
        List<Shown> shown = new ArrayList<>();
        long shownBytes = 0;
        for (Recorded block : wanted) {
            if (block.height() > upToHeight || shownBytes >= maxBytes) {
                break;
            }
            Catalog catalog = block.hasUpdates() ? code.of(block.deployment()) : Catalog.EMPTY;
            if (catalog == null) {
                break;
            }
            shown.add(new Shown(block, catalog));
            shownBytes += block.bytes();
        }
        return () -> write(shown, maxBytes);
    }

    private byte[] write(List<Shown> blocks, int maxBytes) {
        Encoder lines = new Encoder();
        for (int i = 0; i < blocks.size() && lines.size() < maxBytes; i++) {
            lines.raw(blocks.get(i).block().toJson(blocks.get(i).catalog(), settings.limits()))
                    .u8('\n');
        }
        return lines.toBytes();
    }
}
