package dev.stillframe.core.updates.block;

import dev.stillframe.core.across.backup.FinalStop;
import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.across.message.MessageName;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.catalog.PastReleases;
import dev.stillframe.core.group.catalog.RivalReleases;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Overlay;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.Regime;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.ledger.Tally;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One run of a block's {@link Commands}. A leader makes them up as it goes, and a replica that reproduces the block runs
 * them as they came. It belongs to one thread at a time.
 *
 * <p>Only the running of its updates must follow the last block's. Once it is {@linkplain #close closed} it no longer changes, so
 * one thread may {@link #finish} it while another runs the next block on its {@link #tip}.
 */
public final class BlockRun {
    /** A leader enforced its own limits before an update got into the log. These only stop a replica that has diverged. */
    private static final Limits REPLAY_LIMITS = Limits.DEFAULTS
            .with(Limit.STEPS, 1L << 33)
            .with(Limit.ALLOCATION_BYTES, 1L << 34)
            .with(Limit.SUB_READS, Integer.MAX_VALUE)
            .with(Limit.CALL_DEPTH, Integer.MAX_VALUE)
            .with(Limit.WRITES, Integer.MAX_VALUE)
            .with(Limit.VALUE_BYTES, Integer.MAX_VALUE);

    /** A block that adds more is hashed before the next one runs, since nothing has counted its copies yet. */
    private static final long MOST_UNHASHED_BYTES = 2 << 20;

    private final Settings settings;
    private final Tip previous;
    private final long term;
    private final Commands opening;
    private final Catalog catalog;
    private final long stamp;
    private final long runningMicros;

    private final WritableRows draft;

    private final Receipts receipts;
    private final WritableRows recorded = new RecordedRows();

    private final List<Item> items = new ArrayList<>();
    private final Encoder shown = new Encoder();
    private int[] checks = new int[16];
    private @Nullable Leap oldestLeap;
    private Regime regime;

    private long salt = Fingerprint.UNSALTED;
    private long ids;
    private int updates;
    private long addedBytes;
    private long effectBytes;

    /** Null until it is closed. */
    private @Nullable Tally tally;

    /** {@code catalog} is the code of the previous state. The items of {@code opening} are not applied. */
    public BlockRun(Settings settings, Tip previous, long term, Commands opening, Catalog catalog) {
        this(settings, previous, term, opening, catalog, new Overlay(previous.state()));
    }

    /** One that writes to the caller's copy of the previous state. The caller then makes the block, in place of {@link #finish}. */
    public BlockRun(Settings settings, Tip previous, long term, Commands opening, Catalog catalog, WritableRows draft) {
        Tally before = previous.tally();
        this.settings = settings;
        this.previous = previous;
        this.term = term;
        this.opening = opening;
        this.catalog = catalog;
        this.stamp = Math.max(opening.proposedStamp(), previous.stamp() + 1);
        // A stopped group must forget nothing, since its clients cannot repeat their calls until it is restored.
        long mostMicros = FinalStop.isIn(draft) ? 0 : Block.LONGEST_STEP_MICROS;
        this.runningMicros = before.runningMicros() + Math.min(stamp - previous.stamp(), mostMicros);
        this.draft = draft;
        this.regime = previous.regime();
        this.oldestLeap = Leap.oldest(draft);
        this.receipts = new Receipts(draft, height(), runningMicros, before.keyBytes());
        this.ids = before.ids();
    }

    /** Whether a state is small enough to take a little more heap, and be hashed faster. */
    public static boolean isRoomy(Settings settings, Snapshot state) {
        return state.bytes() < settings.heapShareBytes(Limit.STATE_HEAP_PERCENT) / 2;
    }

    public long height() {
        return previous.height() + 1;
    }

    public long stamp() {
        return stamp;
    }

    /** Whether the stamp is further from the last than running time follows, as after a jump of the clock or an outage. */
    public boolean hasLeapt() {
        return stamp - previous.stamp() > Block.LONGEST_STEP_MICROS;
    }

    /**
     * Attempts that expire later than this have their receipts, if they ran. It never falls from one block to the next,
     * or a forgotten attempt could run again.
     */
    public long expiredUpTo() {
        return oldestLeap == null ? stamp : oldestLeap.fromStamp();
    }

    public RivalReleases.Moment moment() {
        return new RivalReleases.Moment(stamp, runningMicros);
    }

    public Catalog catalog() {
        return catalog;
    }

    /** The state so far. Writing to it adds items, and it keeps the arrays. */
    public WritableRows state() {
        return recorded;
    }

    /** About the most that the state takes by now. */
    public long stateBytes() {
        return previous.stateBytes() + addedBytes + HeapBytes.of(effectBytes);
    }

    /** About what a space took before this block. */
    public long bytesBefore(PlatformRow kind) {
        byte[] prefix = kind.key().toBytes();
        return previous.tree().estimateBytes(prefix, StateKeys.after(prefix));
    }

    /** What one more reply would add to {@link #stateBytes}. A block's replies share a row, which may come to need whole pages. */
    public long growthByReply(int bytes) {
        return HeapBytes.of(effectBytes + bytes) - HeapBytes.of(effectBytes);
    }

    public Regime regime() {
        return regime;
    }

    public Channel.Origin origin() {
        return new Channel.Origin(settings.group(), stamp, opening.run());
    }

    public long ids() {
        return ids;
    }

    /** All that it has done so far. */
    public Commands commands() {
        return new Commands(
                opening.format(),
                opening.proposedStamp(),
                opening.wallMicros(),
                opening.keyLifeMicros(),
                opening.run(),
                items);
    }

    /** Each update's {@link Execution#check}, or 0 if it failed without a run. */
    public int[] checks() {
        return Arrays.copyOf(checks, updates);
    }

    /** About what its updates' arguments and results take. */
    public long shownBytes() {
        return shown.size();
    }

    public long keyBytes() {
        return receipts.keyBytes();
    }

    /** Notes that the caller has deleted idempotency keys that counted for so much. */
    public void releaseKeyBytes(long bytes) {
        receipts.count(-bytes);
    }

    /** Adds a jar's installation, without the jar, to what {@code stillframe log} shows. */
    public void show(Item.Install install) {
        Item.write(new Item.Install(install.release(), new byte[0]), shown);
    }

    /** What {@code stillframe log} shows of the block. */
    public byte[] shown() {
        return shown.toBytes();
    }

    /** The receipt of an earlier copy of an update. {@code view} is of the previous height. */
    public @Nullable Receipt findReceipt(ReceiptIndex index, ReceiptIndex.View view, String shard, Identity identity) {
        ReceiptTable shelf = ReceiptTable.of(shard, identity);
        ReceiptId id = receipts.idOf(identity);
        Receipt receipt = receipts.findGathered(shelf, id);
        return receipt != null ? receipt : index.find(view, shelf, id, _ -> true);
    }

    /** A merge can leave a shard with several receipts under one key. */
    public @Nullable Receipt findInherited(
            ReceiptIndex index, ReceiptIndex.View view, String shard, Identity identity, Predicate<Receipt> wanted) {
        return index.find(view, ReceiptTable.of(shard, identity), receipts.idOf(identity), wanted);
    }

    /** About the most that its updates have added to the state so far: rows, messages and receipts. */
    public long addedBytes() {
        return addedBytes + effectBytes;
    }

    /** Runs an update on the state so far, and changes nothing. */
    public Execution execute(Task task, long time, Answers answers, Limits limits) {
        return execute(draft, task, time, answers, limits);
    }

    /** The same, through a view of that state. */
    public Execution execute(Rows view, Task task, long time, Answers answers, Limits limits) {
        ServiceMethod method = task.invocation().method();
        Rows rows = method.atomic() ? new AtomicRows(view, task.invocation(), answers.borrowed(method)) : view;
        var transaction = new Transaction(rows, ids);
        TableType backfilled = method.backfilled();
        if (backfilled != null) {
            return new BackfillRun(
                            task,
                            backfilled,
                            transaction,
                            regime,
                            limits,
                            row -> new UpdateRun(row, transaction, answers, time, regime.version(), settings, limits)
                                    .run())
                    .run();
        }
        return new UpdateRun(task, transaction, answers, time, regime.version(), settings, limits).run();
    }

    /** Runs an update with what its leader was told, and changes nothing. Null if it cannot even start. */
    public @Nullable Execution runAgain(Item.Update item) {
        try {
            return execute(
                    Task.of(item, catalog, REPLAY_LIMITS),
                    item.inputs().time(),
                    new RecordedAnswers(item.inputs().answers().iterator()),
                    REPLAY_LIMITS);
        } catch (Refusal e) {
            return null;
        }
    }

    /** Applies an item that runs no service code. */
    public void apply(Item item) {
        add(item);
        switch (item) {
            case Item.Update _ -> throw new IllegalArgumentException("an update is committed with its run");
            case Item.RaiseIds raise -> ids = Math.max(ids, raise.ids());
            case Item.Adopt adopt -> {
                receipts.adopt(adopt.shard(), adopt.bundle());
                addedBytes += adopt.bundle().length;
            }
            case Item.Inherit inherit -> {
                receipts.inherit(inherit.shard(), inherit.bundle());
                addedBytes += inherit.bundle().length;
            }
            case Item.Thin thin -> receipts.replace(thin.key(), thin.bundle());
            case Item.Enter enter -> regime = enter.regime();
            case Item.Place place -> {
                Deployment before = Deployment.of(draft.get(Deployment.key()));
                draft.put(Deployment.key(), before.with(place.homes()).toBytes());
                regime = new Regime(regime.version(), regime.epoch() + 1);
                Item.write(place, shown);
            }
            case Item.Disown disown -> receipts.disown(disown.key());
            case Item.Prune prune -> prune.channel().prune(draft, prune.upTo());
            case Item.Install install -> {
                Jars.store(draft, install.release(), install.jar(), true);
                addedBytes += install.jar().length;
                show(install);
            }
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
        Effect effect = commitWithoutReceipt(item, execution);
        if (item instanceof Item.Call call) {
            receipts.add(call.shard(), call.identity(), receiptOf(call, execution, effect.result()));
        }
        return effect;
    }

    public Effect commitWithoutReceipt(Item.Update item, @Nullable Execution execution) {
        Result result = item.inputs().failure();
        List<Effect.Sent> sent = new ArrayList<>();
        if (result == null && execution != null && execution.result() instanceof Result.Value value) {
            result = value;
            take(execution.transaction(), sent);
        } else if (result == null) {
            // Only in a replay. The digest will differ from the leader's, and this replica will rebuild.
            result = new Failure(Code.SERVICE_ERROR, "the update did not run as it did on the leader");
        }
        if (item instanceof Item.Delivery delivery) {
            acknowledge(delivery.message(), result, sent);
        }
        add(item);
        checks = updates < checks.length ? checks : Arrays.copyOf(checks, 2 * updates);
        checks[updates++] = execution == null ? 0 : execution.check();
        Effect effect = new Effect(result, sent);
        Item.write(item.with(item.inputs().shown()), shown);
        int before = shown.size();
        effect.write(shown);
        effectBytes += shown.size() - before;
        return effect;
    }

    /** What this block would know a keyed update by. {@code argument} is the request's, as its codec stores it. */
    public Identity.Key identityOf(String key, Request request, byte[] argument) {
        if (salt == Fingerprint.UNSALTED) {
            salt = Fingerprint.saltOf(settings.signingKey(), stamp);
        }
        return new Identity.Key(
                key,
                salt,
                Fingerprint.hash(salt, request, request.argument()),
                Fingerprint.hash(salt, request, argument));
    }

    public Receipt receiptOf(Item.Call call, @Nullable Execution execution, Result result) {
        return new Receipt(
                call.identity() instanceof Identity.Key key
                        ? new Fingerprint(
                                Request.ownerOf(call.caller()),
                                call.method(),
                                key.salt(),
                                key.typed(),
                                key.understood())
                        : Fingerprint.NONE,
                execution == null ? OptionalLong.empty() : execution.shardKeyHash(),
                settings.group(),
                height(),
                stamp,
                call.inputs().reads(),
                result);
    }

    /** Whether it has so many updates that the next block should not wait for it to be hashed. */
    public boolean isWorthHashingApart(int leastUpdates) {
        return updates >= leastUpdates && addedBytes() <= MOST_UNHASHED_BYTES;
    }

    /** What the next block may run on. {@code before} is the block that this one follows, with its state. */
    public Tip tip(AppliedBlock before) {
        Snapshot base = stateOf(before);
        return new Tip(
                height(),
                stamp,
                regime,
                close(),
                ((Overlay) draft).over(base),
                base,
                addedBytes + HeapBytes.of(effectBytes));
    }

    /** Writes the tree, and hashes the block. {@code before} is as in {@link #tip}. */
    public Finished finish(AppliedBlock before) {
        Snapshot base = stateOf(before);
        Tally after = close();
        var overlay = (Overlay) draft;
        Changes changes = overlay.changes(key -> !StateKeys.isInternal(key));
        Changes internal = overlay.changes(StateKeys::isInternal);
        AppliedBlock.Outcome outcome =
                new AppliedBlock.Application(base, List.of(changes, internal), height()).run(isRoomy(settings, base));
        byte[] log = shown();
        var header = new Header(
                Header.FORMAT,
                height(),
                term,
                stamp,
                regime,
                after,
                before.digest(),
                Block.effectsHash(log, internal),
                changes.hash(),
                outcome.state().rootHash());
        return new Finished(new Block(header, log, internal, changes), outcome);
    }

    /** A block that has run, and the state that it left. */
    public record Finished(Block block, AppliedBlock.Outcome outcome, AppliedBlock applied) {
        public Finished(Block block, AppliedBlock.Outcome outcome) {
            this(block, outcome, AppliedBlock.of(block.header(), block.changes(), block.internal(), outcome));
        }
    }

    /** Makes the last changes to the state. No item can be added afterwards. */
    public Tally close() {
        if (tally == null) {
            receipts.sweep(previous.tally().runningMicros(), expiredUpTo(), opening.keyLifeMicros());
            receipts.storeGathered();
            if (oldestLeap != null && oldestLeap.untilRunningMicros() <= runningMicros) {
                oldestLeap.forget(draft);
            }
            tally = new Tally(opening.wallMicros(), runningMicros, receipts.keyBytes(), ids);
        }
        return tally;
    }

    /** Whether it has run on what that block left. */
    public boolean follows(AppliedBlock before) {
        return before.height() == previous.height()
                && before.stamp() == previous.stamp()
                && before.header().tally().equals(previous.tally());
    }

    private Snapshot stateOf(AppliedBlock before) {
        if (!follows(before)) {
            throw new IllegalStateException("height " + height() + " has run on another block than it is to follow");
        }
        return before.knownState();
    }

    private void add(Item item) {
        if (tally != null) {
            throw new IllegalStateException("height " + height() + " is closed, and another thread may be reading it");
        }
        items.add(item);
    }

    private final class RecordedRows implements WritableRows {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return draft.get(key);
        }

        @Override
        public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
            return draft.scan(from, to, limit, maxBytes, backward);
        }

        @Override
        public byte @Nullable [] firstKey(byte[] from, byte[] to) {
            return draft.firstKey(from, to);
        }

        @Override
        public void put(byte[] key, byte[] value) {
            addedBytes += key.length + value.length;
            apply(new Item.Write(key, value));
        }

        @Override
        public void delete(byte[] key) {
            apply(new Item.Write(key, null));
        }
    }

    private void take(Transaction transaction, List<Effect.Sent> sent) {
        transaction.applyTo(draft);
        transaction.postings().forEach(posting -> post(posting, null, sent));

        addedBytes += transaction.addedBytes();
        ids = transaction.ids();
    }

    private void acknowledge(Message message, Result result, List<Effect.Sent> sent) {
        message.channel().markReceived(draft, message, result instanceof Result.Value);
        Letter answer =
                message.letter().answer(catalog.serviceNameOf(message.channel().to()), result);
        if (answer != null) {
            post(
                    new Transaction.Posting(message.channel().reversed(), message.fromGroup(), answer),
                    message.name(),
                    sent);
        }
    }

    private void post(Transaction.Posting posting, @Nullable MessageName request, List<Effect.Sent> sent) {
        long sequence = posting.channel().post(draft, posting.letter(), request, posting.group(), origin());
        sent.add(new Effect.Sent(posting.channel(), sequence, posting.letter().method()));
    }
}
