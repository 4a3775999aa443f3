package dev.stillframe.core.reads.watch;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.MemoryPool;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.node.Node;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The watches of one lane's clients. The thread that has the lane's intake owns this, and runs no service code in it. */
public final class Watches {
    static final Failure NO_MEMORY = Overload.WATCHES.failure(
            "this node has no memory for more watches: try another reader, or give this one a larger heap");

    private static final Failure TOO_FAR_BEHIND = Overload.WATCHES.failure(
            "this node is behind with the watches that it has: try another reader, or add one");

    private static final Failure OVER_SHARE =
            Overload.USER_WATCHES.failure("this user's watches take too much of this node's memory: close some first");

    /** A user's streams are let in while they take no more than one part in this many of the room that users have left. */
    private static final int USER_PARTS = 4;

    /** Users' new streams leave one part in this many of the whole room to programs. */
    private static final int PROGRAM_PARTS = 8;

    /** No stream is let in while those that are due wait longer than this. */
    private static final long MOST_LAG_MICROS = 250_000;

    /** So many steps take about a quarter of a millisecond, with their writes. Clients' reads then have their turn. */
    private static final int STEPS_PER_TURN = 32;

    private static final int WATCHES_PER_STEP = 64;
    private static final int WAKES_PER_TURN = 256;

    // Nothing announces a new frame, or room on another lane. The lane looks again, less often while frames stand
    // still.
    private static final long SOONEST_LOOK_MICROS = 1_000;
    private static final long LATEST_LOOK_MICROS = 16_000;

    private static final int STREAM_BYTES = 512;

    /** A watch's place in a stream, with a summary that may be the stream's alone. */
    private static final int MEMBER_BYTES = 320;

    final Node node;
    final Frames frames;
    final WatchLane lane;
    final Tokens tokens;
    final MemoryPool pool;
    final Runs runs;
    final Agenda agenda = new Agenda();

    private final Store store;
    private final Cursor cursor;
    private final Map<ByteBuffer, Watch> byRequest = new LinkedHashMap<>();
    private final Map<String, Share> shares = new HashMap<>();

    /** Null while there are no watches, so that the feed does nothing for this lane. */
    private @Nullable ChangeTracker tracker;

    private long streamsOpened;
    private long copyBytes;
    private long now;
    private long stableFrame;
    private long stableSince;
    private volatile int count;

    public Watches(Node node, Store store, Frames frames, WatchLane lane) {
        this.node = node;
        this.store = store;
        this.cursor = store.cursor();
        this.frames = frames;
        this.lane = lane;
        this.tokens = frames.newTokens();
        this.pool = node.memory().pool(Memory.Holder.WATCHES);
        this.runs = new Runs(lane, node.counters(), this::learn);
    }

    /** Returns null if it is refused at once, which the watcher has then heard. */
    public @Nullable WatchStream open(WatchRequest request, Watcher watcher) {
        now = node.host().monotonicMicros();
        long token;
        try {
            token = tokens.frameOf(request.token());
        } catch (Refusal e) {
            refuse(watcher, e.failure());
            return null;
        }
        if (isFull() || agenda.lagMicros(now) > MOST_LAG_MICROS) {
            refuse(watcher, isFull() ? NO_MEMORY : TOO_FAR_BEHIND);
            return null;
        }
        if (tracker == null) {
            tracker = new ChangeTracker(store, cursor, byRequest.values(), lane::wake);
        }
        Request first = request.reads().getFirst();
        Share share = first.byUser() ? shares.computeIfAbsent(first.owner(), Share::new) : null;
        List<Watch> members =
                request.reads().stream().map(read -> watchOf(read, share)).toList();
        var stream = new WatchStream(this, ++streamsOpened, members, request, token, watcher);
        for (Watch watch : members) {
            watch.streams.add(stream);
            charge(watch);
        }
        count(stream, 1);
        Failure excess = share == null ? null : whyNoRoom(share, false);
        if (excess != null) {
            stream.close();
            refuse(watcher, excess);
            return null;
        }
        stream.wake();
        lane.wake();
        return stream;
    }

    /** Moves a few streams on, and returns when it needs its next turn. */
    public long turn(long nowMicros) {
        now = nowMicros;
        if (copyBytes > 0 && pool.bytes() > pool.shareBytes() / 4 * 3) {
            dropCopies();
        }
        if (tracker != null) {
            tracker.catchUp();
        }
        if (frames.stable() != stableFrame) {
            stableFrame = frames.stable();
            stableSince = now;
        }
        agenda.wake(now, stableFrame, WAKES_PER_TURN);
        for (int left = STEPS_PER_TURN; left > 0 && agenda.hasResumed(); left--) {
            agenda.takeResumed().run();
        }
        boolean hasRoom = runs.start(now);
        for (int left = STEPS_PER_TURN; left > 0 && hasRoom && agenda.hasDue() && !agenda.hasResumed(); ) {
            WatchStream stream = agenda.takeDue();
            stream.begin();
            hasRoom = runs.start(now);
            left -= Math.ceilDiv(stream.members.size(), WATCHES_PER_STEP);
        }
        if (agenda.hasResumed() || (hasRoom && agenda.hasDue())) {
            return now;
        }
        if (hasRoom) {
            runs.startBacklogs(now);
        }
        if (agenda.hasResumed()) {
            return now;
        }
        if (hasRoom && !agenda.awaitsFrame() && !runs.hasBacklogs()) {
            stableSince = Long.MAX_VALUE;
            return agenda.nextAt();
        }
        stableSince = Math.min(stableSince, now);
        return Math.min(
                agenda.nextAt(), now + Math.clamp((now - stableSince) / 8, SOONEST_LOOK_MICROS, LATEST_LOOK_MICROS));
    }

    /** Any thread: how many watches its streams have. */
    public int count() {
        return count;
    }

    long now() {
        return now;
    }

    ChangeTracker tracker() {
        return Objects.requireNonNull(tracker);
    }

    /** Why a stream cannot have its next event, or null. It is asked before each, since a watch grows with the rows that it reads. */
    @Nullable
    Failure whyNoRoom(@Nullable Share share, boolean opened) {
        if (opened) {
            return share != null && share.bytes > pool.shareBytes() / USER_PARTS ? OVER_SHARE : null;
        }
        long freeBytes =
                pool.shareBytes() - pool.neededBytes() - (share == null ? 0 : pool.shareBytes() / PROGRAM_PARTS);
        if (freeBytes < 0) {
            return NO_MEMORY;
        }
        return share != null && share.bytes > freeBytes / USER_PARTS ? OVER_SHARE : null;
    }

    private boolean isFull() {
        return pool.neededBytes() > pool.shareBytes();
    }

    /** Streams that are open have a quarter more, so that new ones do not crowd them out. */
    boolean isOverfull() {
        return pool.bytes() > pool.shareBytes() / 4 * 5;
    }

    void refuse(Watcher watcher, Failure why) {
        node.counters().failed(why);
        watcher.end(why);
    }

    void closed(WatchStream stream) {
        for (Watch watch : stream.members) {
            if (watch.streams.remove(stream) && watch.streams.isEmpty()) {
                byRequest.remove(watch.key);
                tracker().forget(watch);
                charge(watch);
            }
        }
        count(stream, -1);
        Share share = stream.share();
        if (share != null) {
            runs.prune(share);
            if (share.streams == 0) {
                shares.remove(share.user);
            }
        }
        if (byRequest.isEmpty()) {
            tracker().close();
            tracker = null;
        }
    }

    private Watch watchOf(Request read, @Nullable Share share) {
        Encoder out = new Encoder();
        read.write(out);
        return byRequest.computeIfAbsent(ByteBuffer.wrap(out.toBytes()), key -> new Watch(key, read, share));
    }

    /** A run replaces the latest only once that is outdated. All of the watch's streams have then been told to look again. */
    private void learn(Watch watch, Observation run) {
        if (watch.streams.isEmpty()) {
            return;
        }
        Summary summary = run.summary();
        if (summary.frame() >= watch.changedAt) {
            watch.latest = summary;
            watch.content = null;
            tracker().track(watch, summary.frame(), run.footprint());
        }
        if (watch.streams.size() > 1
                && run.isAnAnswer()
                && summary.hasResultOf(watch.latest)
                && pool.bytes() + Observation.bytesOf(run.content()) < pool.shareBytes() / 2) {
            watch.content = run.content();
        }
        charge(watch);
    }

    private void dropCopies() {
        for (Watch watch : byRequest.values()) {
            if (watch.content != null) {
                watch.content = null;
                charge(watch);
            }
        }
    }

    private void charge(Watch watch) {
        // No user has asked for the copy of an answer, and one is kept only while there is room to spare.
        pool.addCached(watch.copyBytes() - watch.chargedCopyBytes);
        copyBytes += watch.copyBytes() - watch.chargedCopyBytes;
        watch.chargedCopyBytes = watch.copyBytes();
        charge(watch.share, watch.bytes() - watch.chargedBytes);
        watch.chargedBytes = watch.bytes();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the owner writes it.
    private void count(WatchStream stream, int sign) {
        count += sign * stream.members.size();
        long bytes = STREAM_BYTES;
        for (Watch watch : stream.members) {
            // The client's end has a copy of the request.
            bytes += MEMBER_BYTES + watch.key.capacity();
        }
        Share share = stream.share();
        charge(share, sign * bytes);
        if (share != null) {
            share.streams += sign;
        }
    }

    private void charge(@Nullable Share share, long bytes) {
        pool.add(bytes);
        if (share != null) {
            share.bytes += bytes;
        }
    }
}
