package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.FailedMessage;
import dev.stillframe.core.across.message.FailedMessages;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.across.message.Salvage;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.reshard.Reshard;
import dev.stillframe.core.group.catalog.PossibleKeepers;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.Ticket;
import dev.stillframe.core.updates.lead.WriteGate.Writer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Retries or drops a group's failed messages, a few in each block, and replies with their number. */
final class TriageJob implements Job {
    private static final int MESSAGES_PER_BLOCK = 200;

    private final Node node;
    private final Ticket ticket;
    private final Triage triage;

    /** Messages that fail from this stamp on are left alone, or one that fails again would be retried for ever. */
    private long began;

    private @Nullable FailedMessage last;
    private long count;
    private boolean passedOver;

    TriageJob(Node node, Ticket ticket, Triage triage) {
        this.node = node;
        this.ticket = ticket;
        this.triage = triage;
    }

    static Answer counted(long count) {
        return new Answer(Json.object(out -> out.writeNumberField("result", count)));
    }

    @Override
    public boolean attempt(BlockBuilder builder) {
        Rows state = builder.run().state();
        FailedMessage lastBefore = last;
        long countBefore = count;
        builder.whenDiscarded(() -> {
            last = lastBefore;
            count = countBefore;
        });
        builder.want();
        if (!triage.name().isEmpty()) {
            Stream.ofNullable(FailedMessages.find(state, triage.name())).forEach(failed -> settle(builder, failed));
        } else {
            began = began == 0 ? builder.stamp() : began;
            List<FailedMessage> page = FailedMessages.after(state, last, MESSAGES_PER_BLOCK);
            page.stream()
                    .filter(failed -> failed.stamp() < began
                            && !(triage.verb() == Triage.Verb.RETRY && Salvage.isLaterTimer(failed)))
                    .forEach(failed -> settle(builder, failed));
            if (!page.isEmpty()) {
                last = page.getLast();
                return false;
            }
            FailedMessages.shards(state).stream()
                    .filter(shard -> !Move.isPaused(state, shard))
                    .forEach(shard -> FailedMessages.clearDiscarded(builder.writes(), shard));
        }
        builder.reply(
                ticket,
                passedOver
                        ? new Failure(
                                Code.UNAVAILABLE,
                                count
                                        + " were taken, but some are in a shard that is being handed over or resharded: try again")
                        : counted(count));
        return true;
    }

    /** A retry is a new message from its keeper, whose letter still names the first sender. */
    private void settle(BlockBuilder builder, FailedMessage failed) {
        // A merge may have ended the shard of one that is salvaged, or that an earlier release has kept.
        String shard = MergedQueues.heirOf(
                builder.run().catalog(),
                builder.run().state(),
                failed.message().channel().to());
        Reshard reshard = builder.reshard();
        if (!builder.gate().admits(Writer.NEW_WORK, shard)
                || (failed.isSalvaged() && reshard != null && reshard.holds(shard))) {
            passedOver |= !Move.isPartial(builder.run().state(), failed.keeper());
            return;
        }
        FailedMessages.remove(builder.writes(), failed);
        if (triage.verb() == Triage.Verb.RETRY) {
            // A keeper's queue stays when the shard moves, so only a group that the others know for a keeper may have
            // one.
            boolean wasSalvaged = failed.isSalvaged()
                    || (Salvage.isKeeper(failed.message().channel().from())
                            && PossibleKeepers.has(builder.run().state(), node.group()));
            builder.post(
                    new Channel(wasSalvaged ? Salvage.keeper(node.group()) : shard, shard),
                    failed.isSalvaged() ? builder.run().catalog().groupOf(shard, failed.toGroup()) : node.group(),
                    failed.message().letter().retried());
        }
        count++;
    }
}
