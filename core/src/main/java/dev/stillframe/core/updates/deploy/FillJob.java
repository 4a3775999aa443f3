package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.app.IndexFill;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.Task;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.UpdateAttempt;
import dev.stillframe.core.updates.lead.WriteGate.Writer;

/** One step of an {@link IndexFill}. It is an update like a client's, so it is reproduced, waits for lent and cold rows, and needs room. */
final class FillJob implements Job {
    private static final String CALLER = "stillframe";

    /** Hears on the replica's thread how the step has ended. */
    interface Listener {
        void stepped(IndexFill fill, long addedBytes);

        void failed(Failure failure);
    }

    private final LeaderContext leading;
    private final Shard shard;
    private final IndexType index;
    private final Subject step;
    private final Listener listener;
    private final long deadlineAt;
    private final UpdateAttempt update;

    FillJob(LeaderContext leading, Shard shard, IndexType index, int rows, Listener listener) {
        ServiceMethod method = index.fillStep();
        this.leading = leading;
        this.shard = shard;
        this.index = index;
        this.step = new Subject(shard.name(), method.name(), method.argument().toBytes(rows));
        this.listener = listener;
        this.deadlineAt = leading.node().now() + leading.node().limits().micros(Limit.UPDATE_DEADLINE_MS);
        this.update = new UpdateAttempt(leading, 0, deadlineAt);
    }

    @Override
    public boolean runsServiceCode() {
        return true;
    }

    @Override
    public long frame() {
        return update.frame();
    }

    @Override
    public long heldBytes() {
        return update.heldBytes();
    }

    @Override
    public boolean isStalled() {
        return update.hasLongAwaitedReads();
    }

    @Override
    public boolean attempt(BlockBuilder builder) {
        try {
            return advance(builder);
        } catch (Refusal e) {
            update.letGo();
            builder.whenLogged(() -> listener.failed(e.failure()));
            return true;
        }
    }

    private boolean advance(BlockBuilder builder) throws Refusal {
        if (!builder.run().catalog().runs(shard) || !builder.gate().admits(Writer.NEW_WORK, shard.name())) {
            throw new Refusal(Code.UNAVAILABLE, "the shard is paused");
        }
        if (deadlineAt <= leading.node().now()) {
            throw new Refusal(Code.DEADLINE, "a step could not be committed by its deadline" + update.awaitedLoan());
        }
        UpdateAttempt.Ready ready = update.attempt(builder, Task.makerOf(step, CALLER));
        if (ready == null) {
            return false;
        }
        if (ready.execution().result() instanceof Failure thrown) {
            throw new Refusal(thrown);
        }
        if (index.isUnique()) {
            leading.quota().checkKeys(builder, shard.name(), ready);
        } else {
            leading.quota().checkCall(builder, shard.name(), ready);
        }
        long addedBytes = index.isUnique() ? ready.execution().transaction().growth() : 0;
        IndexFill fill =
                index.readFill(ready.execution().transaction().peek(IndexType.fillKey(shard.prefixOf(index.fills()))));
        // Nobody asks for its receipt, since the fill's own row says what has been done.
        var identity = new Identity.Attempt(builder.stamp() + Identity.Attempt.SLACK_MICROS, builder.stamp());
        var _ = builder.add(
                new Item.Call(step.shard(), step.method(), step.argument(), CALLER, identity, ready.inputs()),
                ready.execution());
        builder.whenLogged(() -> listener.stepped(fill, addedBytes));
        return true;
    }
}
