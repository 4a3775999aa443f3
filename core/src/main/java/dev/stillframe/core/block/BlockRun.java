package dev.stillframe.core.block;

import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.call.Result;
import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.catalog.Deployment;
import dev.stillframe.core.catalog.Jars;
import dev.stillframe.core.catalog.PastReleases;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Limits;
import dev.stillframe.core.cluster.Settings;
import dev.stillframe.core.ledger.AppliedBlock;
import dev.stillframe.core.ledger.Changes;
import dev.stillframe.core.ledger.Header;
import dev.stillframe.core.ledger.Overlay;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.ledger.Tally;
import dev.stillframe.core.message.Letter;
import dev.stillframe.core.message.Message;
import dev.stillframe.core.state.Draft;
import dev.stillframe.core.state.Entry;
import dev.stillframe.core.state.Snapshot;
import dev.stillframe.core.state.WritableRows;
import dev.stillframe.core.wire.Encoder;
import dev.stillframe.core.wire.Sha256;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The application of one block. A leader runs each update as it fills the block, and the others from its items. */
public final class BlockRun {
    /** A leader enforced its own limits before an update got into the log. These only stop a replica that has diverged. */
    private static final Limits REPLAY_LIMITS = Limits.DEFAULTS
            .with(Limit.STEPS, 1L << 33)
            .with(Limit.ALLOCATION_BYTES, 1L << 34)
            .with(Limit.SUB_READS, Integer.MAX_VALUE)
            .with(Limit.WRITES, Integer.MAX_VALUE)
            .with(Limit.VALUE_BYTES, Integer.MAX_VALUE);

    /** The most running time that one block adds, however far its stamp has jumped. */
    private static final long LONGEST_STEP_MICROS = 500_000;

    private final Settings settings;
    private final AppliedBlock previous;
    private final long term;
    private final Block block;
    private final Catalog catalog;
    private final long stamp;
    private final long runningMicros;
    private final Draft tree;
    private final WritableRows draft;
    private final Encoder effects = new Encoder();
    private @Nullable Leap oldestLeap;
    private long keyBytes;
    private long ids;
    private int updates;
    private long steps;
    private long writtenBytes;
    private long addedBytes;

    /** {@code catalog} is the code of the previous state. The block's items are not applied yet. */
    public BlockRun(Settings settings, AppliedBlock previous, long term, Block block, Catalog catalog) {
        Tally before = previous.header().tally();
        this.settings = settings;
        this.previous = previous;
        this.term = term;
        this.block = block;
        this.catalog = catalog;
        this.stamp = Math.max(block.proposedStamp(), previous.stamp() + 1);
        this.runningMicros = before.runningMicros() + Math.min(stamp - previous.stamp(), LONGEST_STEP_MICROS);
        this.tree =
                previous.state().edit(previous.state().bytes() < settings.heapShareBytes(Limit.STATE_HEAP_PERCENT) / 2);
        this.draft = (block.version() == 0 ? previous.header().format() : block.version()) == 1
                ? tree
                : new Overlay(previous.state());
        this.oldestLeap = Leap.oldest(draft);
        this.keyBytes = before.keyBytes();
        this.ids = before.ids();
    }

    public long height() {
        return previous.height() + 1;
    }

    public long stamp() {
        return stamp;
    }

    /** Whether the stamp is further from the last than running time follows, as after a jump of the clock or an outage. */
    public boolean hasLeapt() {
        return stamp - previous.stamp() > LONGEST_STEP_MICROS;
    }

    /**
     * Attempts that expire later than this have their receipts, if they ran. It never falls from one block to the next,
     * or a forgotten attempt could run again.
     */
    public long expiredUpTo() {
        return oldestLeap == null ? stamp : oldestLeap.fromStamp();
    }

    public Catalog catalog() {
        return catalog;
    }

    /** The state so far. */
    public WritableRows state() {
        return draft;
    }

    public long keyBytes() {
        return keyBytes;
    }

    /** The counted steps of every run so far, whether or not it took effect. */
    public long steps() {
        return steps;
    }

    /** About the most that its updates have added to the state so far: rows, messages and receipts. */
    public long addedBytes() {
        return addedBytes + effects.size();
    }

    /** Runs an update on the state so far, and changes nothing. */
    public Execution execute(Task task, long time, Answers answers, Limits limits) {
        Execution execution = new UpdateRun(task, new Transaction(draft, ids), answers, time, settings, limits).run();
        steps += execution.steps();
        return execution;
    }

    /** Applies an item from its own contents alone. */
    public void apply(Item item) {
        switch (item) {
            case Item.Update update -> commit(update, replay(update));
            case Item.Prune prune -> prune.channel().prune(draft, prune.upTo());
            case Item.Install install -> Jars.store(draft, install.release(), install.jar());
            case Item.Retire retire -> PastReleases.retireFor(draft, retire.next());
            case Item.Grace grace -> {
                new Leap(previous.stamp(), runningMicros + grace.micros()).store(draft);
                oldestLeap = Leap.oldest(draft);
            }
            case Item.Write write -> {
                if (write.value() == null) {
                    draft.delete(write.key());
                } else {
                    draft.put(write.key(), write.value());
                }
            }
            case Item.Leave leave -> leave.leftovers().store(draft);
            case Item.Purge purge -> {
                for (Entry row : StateKeys.ofTable(draft, purge.prefix(), purge.rows())) {
                    draft.delete(row.key());
                }
            }
            case Item.Activate activate -> {
                draft.put(
                        Deployment.key(),
                        Deployment.of(draft.get(Deployment.key()))
                                .with(activate.release())
                                .toBytes());
            }
        }
    }

    /** Applies an update, given its last run, or null if it failed without one. */
    public Effect commit(Item.Update item, @Nullable Execution execution) {
        Result result = item.inputs().failure();
        List<Effect.Sent> sent = new ArrayList<>();
        if (result == null && execution != null && execution.result() instanceof Result.Value value) {
            result = value;
            take(execution.transaction(), sent);
        } else if (result == null) {
            // The digest will differ from the leader's, and this replica will rebuild.
            result = new Failure(Code.SERVICE_ERROR, "the update did not run as it did on the leader");
        }
        switch (item) {
            case Item.Call call ->
                keyBytes += receiptOf(call, result).store(draft, call.shard(), call.identity(), runningMicros, updates);
            case Item.Delivery delivery -> acknowledge(delivery.message(), result, sent);
        }
        updates++;
        Effect effect = new Effect(result, sent);
        effect.write(effects);
        return effect;
    }

    public Receipt receiptOf(Item.Call call, Result result) {
        Identity.Key key = call.identity() instanceof Identity.Key given ? given : new Identity.Key("", 0, 0);
        return new Receipt(
                key.typed(), key.understood(), height(), stamp, call.inputs().reads(), result);
    }

    /** Ends the block, whose log entry is {@code payload}. */
    public Finished finish(byte[] payload) {
        keyBytes -= Receipt.forget(draft, expiredUpTo(), runningMicros - block.keyLifeMicros());
        if (oldestLeap != null && oldestLeap.untilRunningMicros() <= runningMicros) {
            oldestLeap.forget(draft);
        }
        Changes changes = Changes.NONE;
        if (draft instanceof Overlay overlay) {
            changes = overlay.changes(key -> !StateKeys.isInternal(key));
            changes.applyTo(tree);
            overlay.changes(StateKeys::isInternal).applyTo(tree);
        }
        long copiedBytes = tree.copiedBytes();
        Snapshot state = tree.commit();
        byte[] results = effects.toBytes();
        MessageDigest contents = Sha256.create();
        contents.update(new Encoder().varint(payload.length).toBytes());
        contents.update(payload);
        long wallMicros = payload.length == 0 ? previous.header().tally().wallMicros() : block.wallMicros();
        Tally tally = new Tally(wallMicros, runningMicros, keyBytes, ids);
        Header header = draft instanceof Overlay
                ? new Header(
                        Header.FORMAT,
                        height(),
                        term,
                        stamp,
                        previous.header().regime(),
                        tally,
                        previous.digest(),
                        contents.digest(results),
                        changes.hash(),
                        state.rootHash())
                : Header.ofCommands(
                        height(), term, stamp, tally, previous.digest(), contents.digest(results), state.rootHash());
        return new Finished(
                new AppliedBlock(header, header.digest(), state, changes, copiedBytes),
                new Recorded(height(), stamp, updates == 0 ? results : payload, results, catalog),
                payload.length,
                writtenBytes);
    }

    /** An applied block, what the log shows of it, and how much it adds to the case for a checkpoint. */
    public record Finished(AppliedBlock applied, Recorded recorded, long loggedBytes, long writtenBytes) {}

    private @Nullable Execution replay(Item.Update item) {
        if (item.inputs().failure() != null) {
            return null;
        }
        Iterator<Result> answers = item.inputs().answers().iterator();
        try {
            return execute(
                    Task.of(item, catalog, REPLAY_LIMITS),
                    item.inputs().time(),
                    question -> answers.hasNext() ? answers.next() : null,
                    REPLAY_LIMITS);
        } catch (Refusal e) {
            return null;
        }
    }

    private void take(Transaction transaction, List<Effect.Sent> sent) {
        transaction.applyTo(draft);
        transaction.postings().forEach(posting -> post(posting, sent));
        writtenBytes += transaction.bytes();
        addedBytes += transaction.addedBytes();
        ids = transaction.ids();
    }

    private void acknowledge(Message message, Result result, List<Effect.Sent> sent) {
        message.channel().markReceived(draft, message.sequence());
        Letter answer =
                message.letter().answer(catalog.serviceNameOf(message.channel().to()), result);
        if (answer != null) {
            post(new Transaction.Posting(message.channel().reversed(), message.fromGroup(), answer), sent);
        }
    }

    private void post(Transaction.Posting posting, List<Effect.Sent> sent) {
        long sequence = posting.channel().post(draft, posting.letter(), posting.group(), settings.group(), stamp);
        sent.add(new Effect.Sent(posting.channel(), sequence, posting.letter().method()));
    }
}
