package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.across.reshard.Reshard;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.WriteGate.Writer;
import java.util.List;

/** Sends on the timers that 0.2.0 sent to shards which had been merged away, where they would wait for ever. */
record StrandedJob(Node node) implements Job {
    static List<Channel> channels(Rows state, Catalog catalog) {
        return catalog.homes().resharded().isEmpty()
                ? List.of()
                : Channel.queued(state).stream()
                        .filter(channel -> MergedQueues.isMergedAway(catalog, state, channel.to())
                                && channel.backlog(state).count() > 0)
                        .toList();
    }

    @Override
    public boolean runsServiceCode() {
        return true;
    }

    @Override
    public boolean attempt(BlockBuilder builder) {
        Rows state = builder.run().state();
        List<Channel> stranded = channels(state, builder.run().catalog());
        if (stranded.isEmpty()) {
            return true;
        }
        Channel channel = stranded.stream()
                .filter(each -> builder.gate().admits(Writer.NEW_WORK, each.from()))
                .findFirst()
                .orElse(null);
        if (channel == null) {
            return false;
        }
        Channel.Backlog backlog = channel.backlog(state);
        Reshard reshard = builder.reshard();
        for (Message message : channel.page(state, backlog.pruned(), backlog.sent())) {
            Addressee to = Addressee.of(builder, node.limits(), channel.to(), backlog.group(), message.letter());
            if (to == null || (reshard != null && reshard.holds(to.shard()))) {
                break;
            }
            channel.takeBack(builder.writes(), message.sequence());
            builder.post(new Channel(channel.from(), to.shard()), to.group(), message.letter());
        }
        return false;
    }
}
