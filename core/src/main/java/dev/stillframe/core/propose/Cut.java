package dev.stillframe.core.propose;

import dev.stillframe.core.block.Block;
import dev.stillframe.core.block.BlockRun;
import dev.stillframe.core.block.Effect;
import dev.stillframe.core.block.Execution;
import dev.stillframe.core.block.Identity;
import dev.stillframe.core.block.Item;
import dev.stillframe.core.block.ReadFrame;
import dev.stillframe.core.block.Transaction;
import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.chain.Chain;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Limits;
import dev.stillframe.core.ledger.Range;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.state.Entry;
import dev.stillframe.core.state.WritableRows;
import dev.stillframe.core.wire.Encoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The block that a leader is filling. */
final class Cut {
    private static final int FULL_BYTES = 1 << 20;
    private static final long FULL_STEPS = 4_000_000;
    private static final long FULL_ADDED_BYTES = 4 << 20;
    private static final int FULL_ITEMS = 2000;

    /** Steps say little of a cold or starved JVM, and every group waits for this one's seals. */
    private static final long FULL_MICROS = 15_000;

    /** What an update that keeps losing has read. Younger updates that would change it wait. */
    record Claim(List<Range> reads, long frame, Collection<Chain> awaited) {
        boolean mayAwait(IntPredicate groups) {
            return awaited.stream().anyMatch(chain -> chain.mayAwaitSilentGroup(groups));
        }
    }

    private final Leading leading;
    private final Block block;
    private final BlockRun run;
    private final Encoder items = new Encoder();
    private final List<Claim> claims = new ArrayList<>();
    private final long fullAt;
    private int count;
    private boolean wanted;
    private boolean closed;

    Cut(Leading leading, long stamp, Catalog catalog) {
        Node node = leading.node();
        this.leading = leading;
        this.fullAt = node.host().monotonicMicros() + FULL_MICROS;
        // A stamp is rounded down to its tick, which each restart by the wall clock would otherwise lose.
        long wallMicros = node.host().wallMicros() - (node.clock().now() - stamp);
        this.block = new Block(stamp, wallMicros, node.limits().micros(Limit.IDEMPOTENCY_MS), List.of());
        this.run = new BlockRun(node.settings(), leading.ledger().tip(), leading.term(), block, catalog);
        if (run.hasLeapt()) {
            add(new Item.Grace(longestAttemptMicros(node.limits())));
        }
    }

    BlockRun run() {
        return run;
    }

    long stamp() {
        return run.stamp();
    }

    boolean isFull() {
        return closed
                || leading.node().host().monotonicMicros() >= fullAt
                || count >= FULL_ITEMS
                || items.size() >= FULL_BYTES
                || run.steps() >= FULL_STEPS
                || run.addedBytes() >= FULL_ADDED_BYTES;
    }

    /** Whether anyone waits for this block. */
    boolean isWanted() {
        return wanted;
    }

    void want() {
        wanted = true;
    }

    void add(Item item) {
        record(item);
        run.apply(item);
        closed |= item instanceof Item.Activate;
    }

    /** Adds an update, given its last run, or null if it failed without one. */
    Effect add(Item.Update item, @Nullable Execution execution) {
        record(item);
        want();
        if (execution != null && item.inputs().failure() == null) {
            ReadFrame reads = item.inputs().reads();
            leading.recentWrites()
                    .add(
                            execution.transaction().writtenKeys(),
                            stamp(),
                            reads == null ? RecentWrites.NO_FRAME : reads.frame());
        }
        if (execution != null) {
            execution.logged().writeTo(leading.node().host().serviceLog());
        }
        Effect effect = run.commit(item, execution);
        effect.sent().forEach(sent -> leading.courier().posted(sent.channel(), sent.sequence()));
        return effect;
    }

    /** The state so far, for changing the platform's own rows. */
    WritableRows writes() {
        return new WritableRows() {
            @Override
            public byte @Nullable [] get(byte[] key) {
                return run.state().get(key);
            }

            @Override
            public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
                return run.state().scan(from, to, limit, maxBytes, backward);
            }

            @Override
            public void put(byte[] key, byte[] value) {
                add(new Item.Write(key, value));
            }

            @Override
            public void delete(byte[] key) {
                add(new Item.Write(key, null));
            }
        };
    }

    void claim(Claim claim) {
        claims.add(claim);
    }

    /** Whether a transaction, tried at a frame, would spoil the try behind a claim that {@code binds} it. */
    boolean isClaimed(Transaction transaction, long frame, Predicate<Claim> binds) {
        return !claims.isEmpty()
                && claims.stream()
                        .anyMatch(claim -> claim.frame() != frame
                                && claim.reads().stream().anyMatch(transaction::writesIn)
                                && binds.test(claim));
    }

    /** Adds what can wait for any block, and returns the log entry. */
    byte[] finish() {
        if (!closed) {
            leading.courier().drainPrunable(stamp(), (channel, upTo) -> add(new Item.Prune(channel, upTo)));
        }
        return block.payloadWith(count, items);
    }

    private static long longestAttemptMicros(Limits limits) {
        return Math.max(limits.micros(Limit.UPDATE_DEADLINE_MS), limits.micros(Limit.MAX_DEADLINE_MS))
                + Identity.Attempt.SLACK_MICROS;
    }

    private void record(Item item) {
        Item.write(item, items);
        count++;
    }
}
