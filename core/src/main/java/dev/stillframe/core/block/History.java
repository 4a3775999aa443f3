package dev.stillframe.core.block;

import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Settings;
import dev.stillframe.core.wire.Encoder;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The recent blocks that {@code stillframe log} can show, bounded in time and in bytes. */
public final class History {
    private static final long KEPT_MICROS = 600_000_000;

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

    /** A height after which no block has held an update. */
    public long lastUpdateHeight() {
        return lastUpdateHeight;
    }

    public byte[] toJsonLines(long fromHeight, long upToHeight, int maxBytes) {
        ArrayDeque<Recorded> wanted = new ArrayDeque<>();
        for (Iterator<Recorded> back = blocks.descendingIterator(); back.hasNext(); ) {
            Recorded block = back.next();
            if (block.height() < fromHeight) {
                break;
            }
            wanted.addFirst(block);
        }
        Encoder lines = new Encoder();
        for (Recorded block : wanted) {
            if (block.height() > upToHeight || lines.size() >= maxBytes) {
                break;
            }
            Catalog catalog = block.hasUpdates() ? code.of(block.deployment()) : Catalog.EMPTY;
            if (catalog == null) {
                break;
            }
            lines.raw(block.toJson(catalog, settings.limits())).u8('\n');
        }
        return lines.toBytes();
    }
}
