package dev.stillframe.core.updates.lead;

import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.Candidates;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Result;
import dev.stillframe.core.updates.block.AtomicRows;
import dev.stillframe.core.updates.block.Execution;
import dev.stillframe.core.updates.block.Task;
import dev.stillframe.core.updates.block.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps out of the block that is being cut whatever a release that is being deployed could not read. Only the leader judges that. */
public final class Fences {
    /** {@code code} is null until it is loaded. */
    private record Fence(
            Release release, Consent consent, @Nullable Placement code) {}

    private final List<Fence> fences = new ArrayList<>();
    private final Map<Fence, StoredDataCheck> readers = new HashMap<>();
    private final Catalogs catalogs;
    private final Limits limits;

    public Fences(Catalogs catalogs, Limits limits) {
        this.catalogs = catalogs;
        this.limits = limits;
    }

    /** On the replica's thread, after an open block's chores. A fence binds the updates and the loans of the very block that stores it. */
    public void renew(Rows state, long stamp) {
        fences.clear();
        readers.clear();
        for (Candidates.Candidate candidate : Candidates.of(state)) {
            if (candidate.isFencedAt(stamp)) {
                fences.add(
                        new Fence(candidate.release(), candidate.consent(), catalogs.placement(candidate.release())));
            }
        }
    }

    /**
     * Whether a run may go into the block, or else must wait for the code that judges it.
     *
     * @throws Refusal if it stores something unreadable
     */
    boolean admit(BlockBuilder builder, Task.Maker maker, Task task, Execution execution) throws Refusal {
        Shard shard = task.invocation().shard();
        return admit(builder, maker.subject(), shard, next -> tryEffects(next, shard, maker.message(), execution));
    }

    /**
     * The same of a message's failure, which takes it out of a queue that its sender's group may have yet to check, and keeps
     * it or its callback's context in this one.
     */
    public boolean admitFailure(BlockBuilder builder, Message message) throws Refusal {
        Catalog catalog = builder.run().catalog();
        if (fences.isEmpty() || !catalog.isShard(message.channel().to())) {
            return true;
        }
        Subject subject = Task.makerOf(message).subject();
        if (isInQuarantine(builder, subject)) {
            return true;
        }
        return admit(builder, subject, catalog.shard(message.channel().to()), next -> {
            if (message.letter().callback() == null || message.letter().wasTimer()) {
                next.tryKept(message.channel(), message.letter());
            } else {
                next.tryLetter(message.channel(), message.letter());
            }
            return next.obstacles();
        });
    }

    /** Equal fences of two groups have equal names. */
    List<String> names() {
        return fences.isEmpty()
                ? List.of()
                : fences.stream()
                        .map(fence -> fence.release().version() + fence.consent())
                        .toList();
    }

    /** Such a message may have stalled in a constructor, which must not run again. */
    private static boolean isInQuarantine(BlockBuilder builder, Subject subject) {
        try {
            return !builder.admits(subject);
        } catch (Refusal _) {
            return true;
        }
    }

    private boolean admit(
            BlockBuilder builder, Subject subject, Shard shard, Function<StoredDataCheck, List<String>> trial)
            throws Refusal {
        for (Fence fence : fences) {
            Release release = fence.release();
            if (!release.application().equals(shard.placement().release().application())) {
                continue;
            }
            Placement code = fence.code();
            if (code == null) {
                return false;
            }
            StoredDataCheck next = readers.computeIfAbsent(
                            fence,
                            _ -> new StoredDataCheck(
                                    builder.run().state(),
                                    shard.placement(),
                                    code.with(builder.run().catalog().homes()),
                                    fence.consent(),
                                    limits))
                    .anewForCaller();
            List<String> obstacles = builder.guarded(subject, () -> trial.apply(next));
            if (!obstacles.isEmpty()) {
                throw new Refusal(
                        Code.UNAVAILABLE,
                        "a version of " + release.application() + " is being deployed, and after this update it would"
                                + " be refused: " + obstacles.getFirst());
            }
        }
        return true;
    }

    private static List<String> tryEffects(
            StoredDataCheck next, Shard shard, @Nullable Message handled, Execution execution) {
        if (!(execution.result() instanceof Result.Value result)) {
            return List.of();
        }
        Transaction transaction = execution.transaction();
        AtomicRows atomic = transaction.atomicRows();
        for (Shard each : atomic == null ? Set.of(shard) : atomic.shards()) {
            Shard heir = next.shard(each.name());
            for (byte[] key : transaction.writtenKeys()) {
                tryRow(next, each, heir, key, transaction.peek(key));
            }
        }
        transaction.postings().forEach(posting -> next.tryLetter(posting.channel(), posting.letter()));
        for (Transaction.Posting timer : transaction.timers()) {
            if (timer.letter().kind() == ServiceMethod.Kind.CALLBACK) {
                next.tryOutsideCall(timer.channel(), timer.letter());
            } else {
                next.tryKept(timer.channel(), timer.letter());
            }
        }
        Letter answer =
                handled == null ? null : handled.letter().answer(shard.service().name(), result);
        if (handled != null && answer != null) {
            next.tryLetter(handled.channel().reversed(), answer);
        }
        return next.obstacles();
    }

    private static void tryRow(
            StoredDataCheck next, Shard shard, @Nullable Shard heir, byte[] key, byte @Nullable [] value) {
        if (value == null) {
            return;
        }
        TableType kept = heir == null ? null : tableOf(heir, key);
        TableType left = tableOf(shard, key);
        if (heir != null && kept != null) {
            next.tryRow(heir, kept, new Entry(key, value));
        } else if (left != null) {
            next.tryLeft(shard.service().name(), left.identity(), value);
        }
    }

    private static @Nullable TableType tableOf(Shard shard, byte[] key) {
        for (TableType table : shard.service().tables()) {
            if (shard.prefixOf(table) == StateKeys.tableOf(key)) {
                return table;
            }
        }
        return null;
    }
}
