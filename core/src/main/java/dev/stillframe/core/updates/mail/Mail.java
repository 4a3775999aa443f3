package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Deliver;
import dev.stillframe.core.across.message.Delivered;
import dev.stillframe.core.across.message.FailedMessages;
import dev.stillframe.core.across.message.LostHistory;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.across.message.MessageListing;
import dev.stillframe.core.across.message.MessageName;
import dev.stillframe.core.across.message.NameSet;
import dev.stillframe.core.across.message.Stalled;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.across.message.WaitingQueue;
import dev.stillframe.core.across.reshard.Reshard;
import dev.stillframe.core.app.RowExpiry;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.MemoryPool;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.Overdraft;
import dev.stillframe.core.updates.lead.RequestJob;
import dev.stillframe.core.updates.lead.StepJob;
import dev.stillframe.core.updates.lead.Ticket;
import dev.stillframe.core.updates.outside.Dialer;
import dev.stillframe.core.updates.outside.EndpointCommands;
import dev.stillframe.core.updates.outside.OutsideCommands;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One term's work on messages: it makes the jobs that handle them, fire timers and obey operators, and reports. */
public final class Mail {
    private static final int MOST_WARNED_QUEUES = 20;
    private static final long JAM_LOOK_MICROS = 10_000;

    /** What a batch counts for beside its messages while it waits for the disk. */
    private static final long LOAD_BYTES = 2 << 10;

    private record Head(Channel channel, MessageName name) {}

    private final LeaderContext leading;
    private final Node node;
    private final Ledger ledger;
    private final Leaders leaders;
    private final Consumer<Job> starter;
    private final Map<Channel, InboxJob> inboxes = new HashMap<>();
    private final MemoryPool room;
    private final Overdraft overdraft = new Overdraft();
    private long jamLookAt;

    /** Of the batches that wait to be admitted. */
    private long arrivingBytes;

    /** The first message of each batch that waits for the disk. */
    private final Set<Head> loading = new HashSet<>();

    private long timersCheckedHeight = -1;
    private long timerDueMicros;
    private final TimerJob timerJob;
    private final Expirer expirer;
    private final Dialer dialer;
    private boolean firing;
    private boolean seekingTimer;
    private boolean timersAreDue;
    private boolean pruning;
    private long firedTick;
    /** The row of deployed versions under which stranded queues were last sought. A move that brings one changes it. */
    private byte @Nullable [] soughtUnder;

    public Mail(LeaderContext leading, Leaders leaders, Consumer<Job> starter) {
        this.leading = leading;
        this.node = leading.node();
        this.ledger = leading.ledger();
        this.leaders = leaders;
        this.starter = starter;
        this.timerJob = new TimerJob(node);
        this.expirer = new Expirer(leading, starter);
        this.dialer = new Dialer(node, ledger, starter);
        this.room = node.memory().pool(Memory.Holder.INBOXES);
    }

    public void receive(int fromGroup, Deliver deliver) {
        if (arrivingBytes >= room.shareBytes()) {
            return;
        }
        admit(fromGroup, deliver, deliver.bytes());
    }

    /**
     * A batch is of one channel, whose row may lie on disk. To take a part of it twice does no harm. A copy of one
     * that waits for the disk is dropped, or the sender's repeats would lengthen the very queue that causes them.
     */
    private void admit(int fromGroup, Deliver deliver, long bytes) {
        arrivingBytes += bytes;
        leading.admit(deliver.voucher(), () -> {
            arrivingBytes -= bytes;
            try {
                take(fromGroup, deliver);
            } catch (PageMiss miss) {
                Message first = Message.read(new Decoder(deliver.messages().getFirst()));
                var head = new Head(first.channel(), first.name());
                if (!loading.add(head)) {
                    return;
                }
                arrivingBytes += bytes + LOAD_BYTES;
                leading.loads().load(List.of(miss), () -> {
                    loading.remove(head);
                    arrivingBytes -= bytes + LOAD_BYTES;
                    admit(fromGroup, deliver, bytes);
                });
            }
        });
    }

    private void take(int fromGroup, Deliver deliver) {
        Channel channel = null;
        NameSet received = NameSet.EMPTY;
        for (byte[] encoded : deliver.messages()) {
            Message message = Message.read(new Decoder(encoded)).nowIn(fromGroup);
            if (!message.channel().equals(channel)) {
                channel = message.channel();
                received = channel.received(ledger.tip().state());
            }
            if (received.has(message.name())) {
                leading.acknowledgements()
                        .repeated(message, received, ledger.tip().stamp());
                // Unless the sender has lost history, that makes it forget the message.
                MessageName last = received.last();
                if (message.sequence() <= last.sequence() && !last.equals(deliver.disowned())) {
                    continue;
                }
            }
            InboxJob inbox = inboxes.computeIfAbsent(message.channel(), this::open);
            inbox.add(message, deliver, received, inboxes.size());
            Stalled stalled = inbox.stalled();
            if (stalled != null && stalled.sequence() == message.sequence()) {
                node.sendToLeader(leaders.node(message.fromGroup()), stalled);
            }
        }
    }

    public void receive(Delivered delivered) {
        boolean unmatched = leading.courier().receive(delivered);
        if (!pruning && (unmatched || timersAreDue || Reshard.of(ledger.tip().state()) != null)) {
            // Timers may wait for room in that queue, and a resharding for its end. Only a block can give either.
            pruning = true;
            starter.accept(new StepJob(delivered.stamp() - 1, _ -> {}, () -> pruning = false));
        }
    }

    public void receive(Stalled stalled) {
        leading.courier().receive(stalled);
    }

    public Job jobFor(Ticket ticket, Triage triage) {
        return switch (triage.verb()) {
            case RETRY, DROP -> new TriageJob(node, ticket, triage);
            case LIST_TIMERS, CANCEL_TIMERS -> new TimerListJob(ticket, triage);
            case LIST_CALLS -> new RequestJob(ticket, builder -> OutsideCommands.list(builder, triage.name()));
            case RETRY_CALLS -> new RequestJob(ticket, builder -> OutsideCommands.retry(builder, triage.name()));
            case DROP_CALLS -> new RequestJob(ticket, builder -> OutsideCommands.drop(builder, triage.name()));
            case LIST_ENDPOINTS -> new RequestJob(ticket, EndpointCommands::list);
            case CHANGE_ENDPOINT ->
                new RequestJob(ticket, builder -> EndpointCommands.change(node, builder, triage.name()));
            case OFFER_ENDPOINTS -> new RequestJob(ticket, builder -> EndpointCommands.take(builder, triage.name()));
            case LIST ->
                new RequestJob(
                        ticket,
                        builder -> new Answer(MessageListing.toJson(
                                builder.run().state(),
                                builder.stamp(),
                                leading.courier().queues())));
            case SKIP -> new RequestJob(ticket, builder -> skip(builder, triage.name()));
        };
    }

    private Answer skip(BlockBuilder builder, String queue) throws Refusal {
        if (!leading.quota().admitsSkipped(builder)) {
            throw Overload.DISK.refusal(
                    Topology.groupName(node.group()) + " has no room left to keep the messages that would fail: "
                            + "first drop failed messages, or delete rows");
        }
        return TriageJob.counted(inboxes.values().stream()
                .filter(inbox -> inbox.channel().toString().equals(queue))
                .mapToLong(InboxJob::skip)
                .sum());
    }

    public void ended(Job job) {
        if (job instanceof InboxJob inbox) {
            inboxes.remove(inbox.channel());
            inbox.close();
        }
        firing &= !(job instanceof TimerJob);
        dialer.ended(job);
    }

    /** Starts to fire timers if one is due, and otherwise asks for a turn when one will be. */
    public void turn() {
        dialer.turn();
        if (node.now() >= jamLookAt
                && !inboxes.isEmpty()
                && overdraft.isSettledAt(ledger.tip().stamp())) {
            lookForJam();
        }
        if (timersCheckedHeight != ledger.tip().height()) {
            timersCheckedHeight = ledger.tip().height();
            findFirstTimer();
            seekStranded();
        }
        // The clocks are read again for one time, so it asks about whichever comes first.
        long firstMicros = Math.min(timerDueMicros, expirer.turn());
        timersAreDue = node.time().hasCome(firstMicros) && firstMicros == timerDueMicros;
        if (timersAreDue && !firing) {
            fire();
        }
    }

    private void lookForJam() {
        jamLookAt = node.now() + JAM_LOOK_MICROS;
        long youngestStamp = 0;
        for (InboxJob inbox : inboxes.values()) {
            youngestStamp = Math.max(youngestStamp, inbox.need().stamp());
        }
        if (youngestStamp > 0) {
            overdraft.lend(
                    leading.quota().overdraftStepBytes() - leading.courier().unjammedBytes(),
                    Math.max(youngestStamp, youngestOf(leading.courier().needs())));
        }
    }

    private static long youngestOf(Stream<Stalled.Need> needs) {
        return needs.mapToLong(Stalled.Need::stamp).max().orElse(0);
    }

    /** The search needs a page of every shard, and those may never be in the cache together. So after a miss a worker does it. */
    private void findFirstTimer() {
        if (seekingTimer) {
            return;
        }
        Snapshot state = ledger.tip().state();
        long height = ledger.tip().height();
        try {
            timerDueMicros = TimerJob.firstDueMicros(state);
        } catch (PageMiss _) {
            seekingTimer = true;
            node.host().pageWorker().submit(() -> TimerJob.firstDueMicros(state), dueMicros -> {
                timerDueMicros = dueMicros;
                timersCheckedHeight = height;
                seekingTimer = false;
                node.timers().wakeIn(0);
            });
        }
    }

    private void seekStranded() {
        byte[] row = ledger.tip().state().get(Deployment.key());
        if (!Arrays.equals(row, soughtUnder)
                && !Deployment.of(row).homes().resharded().isEmpty()) {
            starter.accept(new StrandedJob(node));
        }
        soughtUnder = row;
    }

    /** Once for each block at most, since a timer may stay due for as long as its queue is full. */
    private void fire() {
        long intervalMicros = node.settings().blockIntervalMicros();
        long now = node.clock().now();
        if (now / intervalMicros == firedTick) {
            node.timers().wakeIn(intervalMicros - now % intervalMicros);
        } else {
            firedTick = now / intervalMicros;
            firing = true;
            starter.accept(timerJob);
        }
    }

    public Stream<String> warnings() {
        FailedMessages.Totals failed = FailedMessages.totals(ledger.certified().state());
        List<String> warnings = new ArrayList<>();
        LostHistory.warnings(ledger.certified().state(), ledger.certified().stamp())
                .forEach(warnings::add);
        if (failed.count() > 0) {
            warnings.add("it keeps " + failed.count() + " failed " + (failed.count() == 1 ? "message" : "messages")
                    + ": see `stillframe messages list`, and retry or drop them");
        }
        if (failed.discarded() > 0) {
            warnings.add("it had no room to keep " + failed.discarded() + " more that their handlers rejected ("
                    + node.limits().describe(Limit.FAILED_MESSAGE_HEAP_PERCENT) + ")");
        }
        leading.courier().queues().stream()
                .filter(WaitingQueue::isStalled)
                .sorted(Comparator.comparingLong(WaitingQueue::ageMicros).reversed())
                .limit(MOST_WARNED_QUEUES)
                .forEach(queue -> warnings.add(queue.describe()));
        dialer.warnings().forEach(warnings::add);
        return Stream.concat(warnings.stream(), inboxWarnings().sorted().limit(MOST_WARNED_QUEUES));
    }

    public void gauges(BiConsumer<Gauge, Long> gauge) {
        Snapshot state = ledger.certified().state();
        FailedMessages.Totals failed = FailedMessages.totals(state);
        List<WaitingQueue> queues = leading.courier().queues();

        if (expirer.nextMicros() != RowExpiry.NEVER) {
            gauge.accept(Gauge.NEXT_EXPIRY_MS, expirer.nextMicros() / 1000);
        }
        dialer.gauges(gauge);
        gauge.accept(Gauge.BUSY_CHANNELS, (long) leading.courier().busyChannels());
        gauge.accept(
                Gauge.WAITING_MESSAGES,
                queues.stream().mapToLong(WaitingQueue::depth).sum());
        gauge.accept(
                Gauge.OLDEST_MESSAGE_MS,
                queues.stream().mapToLong(WaitingQueue::ageMicros).max().orElse(0) / 1000);
        gauge.accept(
                Gauge.STALLED_QUEUES,
                queues.stream().filter(WaitingQueue::isStalled).count());
        gauge.accept(Gauge.STALLED_INBOXES, inboxWarnings().count());
        gauge.accept(Gauge.FAILED_MESSAGES, failed.count());
        gauge.accept(Gauge.FAILED_MESSAGE_BYTES, failed.bytes());
        gauge.accept(Gauge.DISCARDED_MESSAGES, failed.discarded());
    }

    private Stream<String> inboxWarnings() {
        return inboxes.values().stream().flatMap(InboxJob::warnings);
    }

    private InboxJob open(Channel channel) {
        InboxJob inbox = new InboxJob(leading, channel, room, overdraft.new Claim());
        starter.accept(inbox);
        return inbox;
    }
}
