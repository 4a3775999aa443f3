package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.message.TimerSorting;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.WriteGate.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One block's work on timers. Finding that none is due costs a search or two for each shard that has any. A term has one
 * of these, which is started again and again.
 */
public final class TimerJob implements Job {
    private static final int SORTED_PER_BLOCK = 2_000;

    private final Node node;

    /** Of the shards that have a backlog, for as long as {@link #homes} and {@link #code} hold. */
    private final Map<String, DueTimers> backlogs = new HashMap<>();

    private Homes homes = Homes.NONE;
    private List<Release> code = List.of();
    /** Shards whose earlier timers still lie in a {@linkplain StrandedJob stranded} queue. Only a move brings more. */
    private List<String> stranded = List.of();

    private int turns;

    public TimerJob(Node node) {
        this.node = node;
    }

    /** When a state next has work for this, or {@link Long#MAX_VALUE}. */
    static long firstDueMicros(Rows state) {
        return TimerSorting.of(state) == null ? Timer.firstDueMicros(state) : 0;
    }

    /** Only its argument's record says which shard of a resharded service a timer is for. */
    @Override
    public boolean runsServiceCode() {
        return true;
    }

    @Override
    public boolean attempt(BlockBuilder builder) {
        Rows state = builder.run().state();
        builder.whenDiscarded(backlogs::clear);
        if (!stranded.isEmpty() || !homes.equals(builder.run().catalog().homes())) {
            stranded = StrandedJob.channels(state, builder.run().catalog()).stream()
                    .map(Channel::from)
                    .toList();
            builder.whenDiscarded(() -> homes = Homes.NONE);
        }
        List<Release> running = builder.run().catalog().placements().stream()
                .map(Placement::release)
                .toList();
        if (!homes.equals(builder.run().catalog().homes()) || !code.equals(running)) {
            code = running;
            homes = builder.run().catalog().homes();
            backlogs.clear();
        }
        List<String> shards = new ArrayList<>(Timer.activeShards(state));
        shards.removeAll(stranded);
        backlogs.keySet().retainAll(shards);
        // A block may be full before the last shard has had its turn.
        Collections.rotate(shards, turns++);
        TimerSorting sorting = TimerSorting.of(state);
        var due = new Timer.Place(builder.timerMicros(), Long.MAX_VALUE);
        for (String shard : shards) {
            if (!builder.isFull()
                    && !builder.run().catalog().isQuarantined()
                    && builder.gate().admits(Writer.NEW_WORK, shard)) {
                Timer.Place until = sorting != null && sorting.covers(shard) ? due.orEarlier(sorting.next()) : due;
                if (!backlogs.computeIfAbsent(shard, _ -> new DueTimers(node, shard))
                        .send(builder, until)) {
                    backlogs.remove(shard);
                }
            }
        }
        if (sorting != null) {
            sort(builder, sorting);
        }
        return true;
    }

    private void sort(BlockBuilder builder, TimerSorting sorting) {
        Rows state = builder.run().state();
        List<Timer> timers = Timer.first(state, sorting.sources(state), sorting.next(), SORTED_PER_BLOCK);
        builder.want();
        if (timers.isEmpty()) {
            TimerSorting.end(builder.writes());
            return;
        }
        for (Timer timer : timers) {
            Channel channel = channelAfter(builder, sorting, timer);
            if (channel == null) {
                sorting.reached(builder.writes(), timer.place());
                return;
            }
            if (!channel.equals(timer.channel())) {
                timer.remove(builder.writes());
                timer.on(channel).store(builder.writes());
            }
        }
        sorting.reached(builder.writes(), timers.getLast().place().next());
    }

    /**
     * A timer follows the shard key of the update that set it. With none, it follows its own if the shard sent it to
     * itself, and otherwise the shard's number. Null if that cannot be told yet.
     */
    private @Nullable Channel channelAfter(BlockBuilder builder, TimerSorting sorting, Timer timer) {
        Catalog catalog = builder.run().catalog();
        Channel old = timer.channel();
        if (timer.ownerHash().isPresent()) {
            List<Shard> shards = Objects.requireNonNull(catalog.service(sorting.service()));
            int owner = shards.getFirst().service().shardOf(timer.ownerHash().getAsLong(), shards.size());
            return new Channel(shards.get(owner).name(), old.to());
        }
        if (old.from().equals(old.to())) {
            Addressee to = Addressee.of(builder, node.limits(), timer);
            return to == null ? null : new Channel(to.shard(), to.shard());
        }
        return new Channel(MergedQueues.heirOf(homes, catalog::isShard, old.from()), old.to());
    }
}
