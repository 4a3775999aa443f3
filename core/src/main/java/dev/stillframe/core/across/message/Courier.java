package dev.stillframe.core.across.message;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.work.PageLoads;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.frame.Rides;
import dev.stillframe.core.runtime.frame.Voucher;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.time.ClusterClock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's sending of its group's messages, for one term. It sends each again until the receiver has it, and keeps
 * those for a removed service until that is back or dropped.
 */
public final class Courier {
    // A queue is short within these bounds, and within such a part of its limits.
    private static final int SHORT_MESSAGES = 64;
    private static final int SHORT_BYTES = 32 << 10;
    private static final int SHORT_PARTS = 16;

    private static final int WINDOW_MESSAGES = 1024;
    private static final int SEND_BYTES = 1 << 20;
    /** What the channels to one group may have on their way together, though each may have one message. */
    private static final long WINDOW_BYTES = 4 << 20;

    /** What one turn sends. Channels that it does not reach come first in the next. */
    private static final long TURN_BYTES = 4 << 20;

    private static final long NEXT_TURN_MICROS = 1_000;

    static final long RESEND_MICROS = 200_000;
    private static final long SILENT_MICROS = 1_500_000;

    /** A channel with messages that may not have arrived. */
    private static final class Progress {
        long posted;
        int group;
        long delivered;
        long sent;
        long leaderTerm;
        long resendAt;
        long sentAt;

        /** What has been sent since nothing was unanswered. */
        long unansweredBytes;

        long checkedHeight;

        /** Its row as it was last seen in memory. */
        Channel.Backlog seen = Channel.Backlog.NONE;

        /** How many searches had begun at its last message. The last of them may not have seen that. */
        long postedInSearch;

        /** Why the receiver cannot handle the next message, if it has said. Only that one is then sent again. */
        @Nullable
        String cause;

        Stalled.Need need = Stalled.Need.NONE;

        /** The last acknowledgement that told nothing new. It is late, or of a history that this group has lost. */
        @Nullable
        Delivered unmatched;

        final long beganAt;
        long answeredAt = Long.MIN_VALUE;

        /** Whether it waits for the disk, to send or to match an acknowledgement. */
        boolean loading;

        /** The oldest message that has not arrived, as it was last seen in memory. */
        String firstMethod = "the first";

        long firstStamp = Long.MAX_VALUE;

        Progress(long now) {
            beganAt = now;
        }

        boolean waitsForRoom() {
            return cause != null && need.room();
        }

        void sawFirst(Entry row) {
            Message first = Message.read(new Decoder(row.value()));
            firstMethod = first.letter().method();
            firstStamp = first.stamp();
        }
    }

    private final Node node;
    private final Ledger ledger;
    private final Leaders leaders;
    private final Rides rides;
    private final Supplier<Voucher> voucher;
    private final PageLoads loads;
    private final long run;
    private final SequencedMap<Channel, Progress> busy = new LinkedHashMap<>();
    private final Map<Channel, Delivered> prunable = new LinkedHashMap<>();

    /** By group, how many of the busy channels lead there. */
    private final int[] channelsTo;

    private Homes homes = Homes.NONE;
    private Leftovers leftovers = Leftovers.NONE;
    private long leftoversHeight = -1;
    private long sentBytes;

    // A channel has something to send only after one of these has changed, or that time has come. So most turns visit
    // none.
    private boolean stirred;
    private long visitedHeight;
    private long visitedLeaders;
    private long firstResendAt = Long.MAX_VALUE;

    private long searches;
    private boolean searching;
    private boolean mustSearchAgain;

    /** Whether a queue with delivered messages is so long that they should go at once. */
    private boolean pressing;

    public Courier(Node node, Ledger ledger, Leaders leaders, Rides rides, Supplier<Voucher> voucher, PageLoads loads) {
        this.loads = loads;
        this.channelsTo = new int[node.settings().groupRoom()];
        this.node = node;
        this.ledger = ledger;
        this.leaders = leaders;
        this.rides = rides;
        this.voucher = voucher;
        this.run = MessageName.drawRun(node.clock().now(), node.host().random());
        rearranged();
    }

    /** What the messages that are posted in this term are named by. */
    public long run() {
        return run;
    }

    /** Finds its channels anew, and where they lead, since a shard has moved. */
    public void rearranged() {
        Rows state = ledger.tip().state();
        homes = Homes.of(committed());
        busy.keySet().removeIf(channel -> Move.isPaused(state, channel.from()));
        mustSearchAgain = searching;
        if (!searching) {
            searching = true;
            searches++;
            loads.search(() -> queuesIn(state), this::resume);
        }
    }

    private static Map<Channel, Channel.Backlog> queuesIn(Rows state) {
        Map<Channel, Channel.Backlog> queues = new LinkedHashMap<>();
        for (Channel channel : Channel.queued(state)) {
            if (!Move.isPaused(state, channel.from())) {
                queues.put(channel, channel.backlog(state));
            }
        }
        return queues;
    }

    /** Goes on with the queues that a search has found. Blocks may have been made meanwhile. */
    private void resume(Map<Channel, Channel.Backlog> queues) {
        Rows state = ledger.tip().state();
        busy.entrySet()
                .removeIf(each -> each.getValue().postedInSearch < searches && !queues.containsKey(each.getKey()));
        queues.forEach((channel, backlog) -> {
            if (Move.isPaused(state, channel.from())) {
                return;
            }
            Progress progress = busy.computeIfAbsent(channel, _ -> new Progress(node.now()));
            if (progress.postedInSearch < searches) {
                progress.posted = backlog.sent();
                progress.seen = backlog;
            }
            if (progress.group != homes.groupOf(channel.to(), backlog.group())) {
                progress.cause = null;
                progress.sent = progress.delivered;
                progress.checkedHeight = 0;
            }
        });
        searching = false;
        stirred = true;
        if (mustSearchAgain) {
            rearranged();
        }
    }

    /** Hears that a block, not yet certified, has a channel's messages up to a number. */
    public void posted(Channel channel, long sequence) {
        Progress progress = busy.get(channel);
        if (progress == null) {
            progress = new Progress(node.now());
            busy.put(channel, progress);
            // The state does not show these as delivered yet, and they would be sent again.
            Delivered kept = prunable.get(channel);
            progress.delivered = kept != null && kept.last().sequence() < sequence
                    ? kept.last().sequence()
                    : 0;
        }
        progress.posted = sequence;
        progress.postedInSearch = searches;
    }

    /** Returns whether it needs a block from the acknowledgement's stamp on, to be sure that it has not sent that message. */
    public boolean receive(Delivered delivered) {
        try {
            return match(delivered);
        } catch (PageMiss miss) {
            await(miss, Objects.requireNonNull(busy.get(delivered.channel())), () -> receive(delivered));
            return false;
        }
    }

    /** A channel waits for one load at a time. Whatever that drops is repeated by one end or the other. */
    private void await(PageMiss miss, Progress progress, Runnable then) {
        if (!progress.loading) {
            progress.loading = true;
            loads.load(List.of(miss), () -> {
                progress.loading = false;
                progress.checkedHeight = 0;
                stirred = true;
                then.run();
            });
        }
    }

    private boolean match(Delivered delivered) {
        Channel channel = delivered.channel();
        Progress progress = busy.get(channel);
        if (progress == null) {
            return false;
        }
        for (MessageName name : List.of(delivered.last(), delivered.endOfRun())) {
            if (name.sequence() > progress.delivered && channel.keeps(committed(), name)) {
                pressing |= !isShort(progress.seen);
                progress.delivered = name.sequence();
                progress.firstStamp = Long.MAX_VALUE;
                progress.resendAt = node.now() + RESEND_MICROS;
                progress.checkedHeight = 0;
                progress.cause = null;
                progress.answeredAt = node.now();
                prunable.put(channel, new Delivered(channel, name, name, delivered.stamp()));
                if (progress.delivered >= progress.posted) {
                    busy.remove(channel);
                } else {
                    stirred |= progress.sent < progress.posted;
                }
                return false;
            }
        }
        if (progress.unmatched == null || !progress.unmatched.last().equals(delivered.last())) {
            progress.unmatched = delivered;
        }
        return ledger.certified().stamp() < progress.unmatched.stamp();
    }

    private boolean isShort(Channel.Backlog queue) {
        return queue.count() <= Math.min(SHORT_MESSAGES, node.limits().get(Limit.QUEUED_MESSAGES) / SHORT_PARTS)
                && queue.bytes() <= Math.min(SHORT_BYTES, node.limits().get(Limit.QUEUED_MESSAGE_BYTES) / SHORT_PARTS);
    }

    public void receive(Stalled stalled) {
        Progress progress = busy.get(stalled.channel());
        if (progress == null || stalled.sequence() <= progress.delivered) {
            return;
        }
        progress.cause = stalled.cause();
        progress.need = stalled.need();
        progress.answeredAt = node.now();
        if (stalled.wantedAfter() > 0 && look(stalled.channel(), progress)) {
            send(stalled.channel(), progress, stalled.wantedAfter(), stalled.wantedAfter() + WINDOW_MESSAGES);
        }
    }

    /**
     * Hands over what the block with a stamp may forget: only what was handled by then. Otherwise a frame could find a
     * message at neither end, and a backup of that frame would lose it.
     *
     * @param mayWait lets short queues gather, since to forget one message costs every replica nearly as much as to forget several
     */
    public void drainPrunable(long stamp, boolean mayWait, BiConsumer<Channel, Long> prune) {
        if (mayWait && !pressing) {
            return;
        }
        prunable.values().removeIf(delivered -> {
            if (delivered.stamp() <= stamp) {
                prune.accept(delivered.channel(), delivered.last().sequence());
            }
            return delivered.stamp() <= stamp;
        });
        pressing &= !prunable.isEmpty();
    }

    public void turn() {
        if (!busy.isEmpty()
                && (stirred
                        || visitedHeight != ledger.certified().height()
                        || visitedLeaders != leaders.version()
                        || node.timers().isDue(firstResendAt))) {
            visit();
        }
    }

    private void visit() {
        stirred = false;
        visitedHeight = ledger.certified().height();
        visitedLeaders = leaders.version();
        firstResendAt = Long.MAX_VALUE;
        Arrays.fill(channelsTo, 0);
        for (Iterator<Progress> each = busy.values().iterator(); each.hasNext(); ) {
            Progress progress = each.next();
            if (progress.delivered >= progress.posted) {
                each.remove();
            } else {
                channelsTo[progress.group % channelsTo.length]++;
            }
        }
        List<Channel> served = new ArrayList<>();
        sentBytes = 0;
        for (Map.Entry<Channel, Progress> each : busy.entrySet()) {
            long before = sentBytes;
            Progress progress = each.getValue();
            advance(each.getKey(), progress, WINDOW_BYTES / channelsTo[progress.group % channelsTo.length]);
            firstResendAt =
                    progress.sent > progress.delivered ? Math.min(firstResendAt, progress.resendAt) : firstResendAt;
            if (sentBytes > before) {
                served.add(each.getKey());
            }
            if (sentBytes >= TURN_BYTES) {
                served.forEach(channel -> busy.putLast(channel, busy.get(channel)));
                stirred = true;
                node.timers().wakeIn(NEXT_TURN_MICROS);
                return;
            }
        }
    }

    public int busyChannels() {
        return busy.size();
    }

    /** What the queues hold whose receivers do not wait for room. */
    public long unjammedBytes() {
        Rows state = ledger.tip().state();
        return busy.entrySet().stream()
                .filter(each -> !each.getValue().waitsForRoom())
                .mapToLong(
                        each -> lastSeen(each.getKey(), each.getValue(), state).bytes())
                .sum();
    }

    /** What the receivers of the other queues have said. */
    public Stream<Stalled.Need> needs() {
        return busy.values().stream().filter(Progress::waitsForRoom).map(progress -> progress.need);
    }

    /** The channels whose certified messages are not known to have been handled. */
    public List<WaitingQueue> queues() {
        Rows state = committed();
        List<WaitingQueue> queues = new ArrayList<>();
        // A receiver with many queues gives them turns, and may say nothing of one for long.
        Map<Integer, Long> heardAt = new HashMap<>();
        busy.values().forEach(progress -> heardAt.merge(progress.group, progress.answeredAt, Math::max));
        busy.forEach((channel, progress) -> {
            Channel.Backlog backlog = lastSeen(channel, progress, state);
            long depth = backlog.sent() - Math.max(progress.delivered, backlog.pruned());
            if (depth > 0) {
                lookAtFirst(channel, progress, backlog.sent());
                queues.add(new WaitingQueue(
                        channel,
                        depth,
                        progress.firstMethod,
                        ClusterClock.elapsedMicros(
                                progress.firstStamp, ledger.certified().stamp()),
                        causeOf(channel, progress, heardAt.getOrDefault(progress.group, Long.MIN_VALUE))));
            }
        });
        return queues;
    }

    private static Channel.Backlog lastSeen(Channel channel, Progress progress, Rows state) {
        try {
            return channel.backlog(state);
        } catch (PageMiss _) {
            return progress.seen;
        }
    }

    private void lookAtFirst(Channel channel, Progress progress, long upTo) {
        if (progress.firstStamp != Long.MAX_VALUE) {
            return;
        }
        try {
            channel.outgoing(committed(), progress.delivered, upTo, 0).forEach(progress::sawFirst);
        } catch (PageMiss miss) {
            await(miss, progress, () -> lookAtFirst(channel, progress, upTo));
        }
    }

    private Rows committed() {
        return ledger.certified().state();
    }

    private String causeOf(Channel channel, Progress progress, long groupHeardAt) {
        Leftovers.Service removed = leftovers().serviceOf(channel.to());
        if (removed != null && !removed.dropped()) {
            return "it keeps messages to the removed service " + removed.name()
                    + ", until a version has it again or `stillframe drop " + removed.name() + "`";
        }
        if (node.now() - Math.max(progress.beganAt, groupHeardAt) > SILENT_MICROS) {
            return Topology.groupName(progress.group) + " does not answer";
        }
        return Objects.requireNonNullElse(progress.cause, "its receiver is working through them");
    }

    private void advance(Channel channel, Progress progress, long windowBytes) {
        boolean unanswered = progress.sent > progress.delivered;
        if (unanswered && (leaders.term(progress.group) != progress.leaderTerm || isOverdue(progress))) {
            rides.distrust();
            progress.sent = progress.delivered;
        } else if (progress.sent >= progress.posted
                || progress.checkedHeight == ledger.certified().height()) {
            return;
        }
        progress.checkedHeight = ledger.certified().height();
        if (!look(channel, progress)) {
            return;
        }
        Channel.Backlog backlog = progress.seen;
        progress.group = homes.groupOf(channel.to(), backlog.group());
        progress.firstStamp = backlog.pruned() > progress.delivered ? Long.MAX_VALUE : progress.firstStamp;
        progress.delivered = Math.max(progress.delivered, backlog.pruned());
        progress.sent = Math.max(progress.sent, progress.delivered);
        long window = Math.clamp(windowBytes * backlog.count() / Math.max(1, backlog.bytes()), 1, WINDOW_MESSAGES);
        long upTo = progress.delivered + (progress.cause == null ? window : 1);
        int count = send(channel, progress, progress.sent, upTo);
        if (count > 0 && progress.sent == progress.delivered) {
            progress.resendAt = node.now() + RESEND_MICROS;
            progress.leaderTerm = leaders.term(progress.group);
            node.timers().wakeAt(progress.resendAt);
        }
        progress.sent += count;
    }

    /** Reads a channel's certified row, or returns false if that must first be loaded. */
    private boolean look(Channel channel, Progress progress) {
        try {
            progress.seen = channel.backlog(committed());
            return true;
        } catch (PageMiss miss) {
            await(miss, progress, () -> {});
            return false;
        }
    }

    private Leftovers leftovers() {
        if (leftoversHeight != ledger.certified().height()) {
            leftoversHeight = ledger.certified().height();
            leftovers = Leftovers.of(committed());
        }
        return leftovers;
    }

    private boolean isOverdue(Progress progress) {
        if (!node.timers().isDue(progress.resendAt)) {
            return false;
        }
        if (node.outbox().routes().mayRepeat(leaders.node(progress.group), progress.unansweredBytes, progress.sentAt)) {
            return true;
        }
        progress.resendAt = node.now() + RESEND_MICROS;
        node.timers().wakeAt(progress.resendAt);
        return false;
    }

    /** Sends a batch of the certified messages after one number and up to another, and returns how many. It follows a {@link #look}. */
    private int send(Channel channel, Progress progress, long after, long upTo) {
        Rows state = committed();
        Leftovers.Service removed = leftovers().serviceOf(channel.to());
        if (removed != null && !removed.dropped()) {
            return 0;
        }
        Channel.Backlog backlog = progress.seen;
        List<Entry> rows;
        MessageName disowned;
        try {
            disowned = disowned(channel, progress);
            rows = channel.outgoing(state, after, Math.min(backlog.sent(), upTo), SEND_BYTES);
        } catch (PageMiss miss) {
            await(miss, progress, () -> lookAtFirst(channel, progress, progress.posted));
            return 0;
        }
        if (!rows.isEmpty()) {
            var deliver = new Deliver(
                    valuesOf(rows), backlog.pruned(), backlog.sent(), removed != null, disowned, voucher.get());
            long bytes = Range.bytesOf(rows);
            sentBytes += bytes;
            progress.sentAt = node.now();
            progress.unansweredBytes = bytes + (after == progress.delivered ? 0 : progress.unansweredBytes);
            rides.send(progress.group, deliver, bytes);
        }
        return rows.size();
    }

    private static List<byte[]> valuesOf(List<Entry> rows) {
        List<byte[]> values = new ArrayList<>(rows.size());
        for (Entry row : rows) {
            values.add(row.value());
        }
        return values;
    }

    /** Only a state as late as the acknowledgement can tell, since a later leader or the shard's next home may have sent it. */
    private @Nullable MessageName disowned(Channel channel, Progress progress) {
        Delivered unmatched = progress.unmatched;
        return unmatched == null
                        || ledger.certified().stamp() < unmatched.stamp()
                        || Move.isPaused(committed(), channel.from())
                        || channel.keeps(committed(), unmatched.last())
                ? null
                : unmatched.last();
    }
}
