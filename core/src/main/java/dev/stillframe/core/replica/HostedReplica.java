package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.group.state.DamagedPage;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One life of one of a node's seats. Every event reaches its replica through here, so that it gets a turn, and so that a held
 * replica's failure ends that life and nothing else. For the node's thread.
 */
public final class HostedReplica {
    /** No election takes this long, nor does a short stall of the other replicas. */
    private static final long DOWN_MICROS = 10_000_000;

    private final NodeReplicas owner;
    private final Settings settings;
    private final boolean held;
    private final long startedAt;
    private @Nullable SeatHost seatHost;
    private volatile @Nullable Replica replica;
    /** Whether there has been any event but batches and the log's writes since the last turn. */
    private boolean tasked = true;

    private boolean opening;
    private boolean pressed;
    private long dueAt;
    private long roundAt = Long.MAX_VALUE;
    private long announcedTerm;
    private long knewLeaderAt;

    HostedReplica(NodeReplicas owner, Settings settings, long now) {
        this.owner = owner;
        this.settings = settings;
        this.held = settings.topology().isHeld(settings.self());
        this.startedAt = now;
    }

    void useHost(Host host) {
        if (seatHost == null) {
            seatHost = new SeatHost(this, host, owner);
        }
    }

    /** Blocks. A worker may call it, between {@link #useHost} and {@link #start}. */
    Recovered recover() throws IOException {
        return Recovered.from(settings, Objects.requireNonNull(seatHost));
    }

    /** The same, for the node's thread. */
    Recovered recoverUnlessHung() throws IOException {
        return Objects.requireNonNull(folder()).unlessHung(this::recover);
    }

    /** Sets whether a worker has its folder, before it starts or after it has ended. */
    void setOpening(boolean now) {
        opening = now;
    }

    void start(Host host, Worker.Job<Recovered> recovery) throws IOException {
        useHost(host);
        Replica started = Replica.start(settings, Objects.requireNonNull(seatHost), recovery);
        tasked = true;
        dueAt = 0;
        if (held) {
            started.shareThreadWith(owner.load());
        }
        knewLeaderAt = host.monotonicMicros();
        replica = started;
    }

    public int seat() {
        return settings.self();
    }

    public String name() {
        return settings.topology().nodeName(seat());
    }

    public Settings settings() {
        return settings;
    }

    /** Any thread. */
    public boolean isRunning() {
        return replica != null;
    }

    /** For looking at. A call that changes it belongs in {@link #run}. */
    public Replica replica() {
        return Objects.requireNonNull(replica, "this replica has ended");
    }

    /** Has the replica take an event, unless it has ended. */
    public void run(Consumer<Replica> event) {
        tasked = true;
        take(event);
    }

    /** The same, for an event after which the replica itself decides whether it needs a turn. */
    public void take(Consumer<Replica> event) {
        dueAt = 0;
        owner.noteEvent();
        guard(event);
    }

    void written(Runnable done) {
        take(running -> {
            done.run();
            running.logWritten();
        });
    }

    /** The same, for the end of a job of its service worker. Most are blocks, which give no call or chore anything to do. */
    void served(Runnable done) {
        owner.noteJobEnded();
        take(running -> {
            done.run();
            running.serviceJobEnded();
        });
    }

    /** When it needs the next turn, on the monotonic clock. That is 0 after an event. */
    long dueAt() {
        return dueAt;
    }

    /** When it wants its node's round with the timekeepers. */
    long roundAt() {
        return roundAt;
    }

    void beginRound() {
        roundAt = Long.MAX_VALUE;
        take(Replica::beginRound);
    }

    /** Returns whether its node should send what it has before any turn. */
    boolean step() {
        pressed = false;
        if (dueAt == 0 && !tasked) {
            guard(running -> pressed = running.step());
        }
        return pressed;
    }

    /** See {@link Stride#startJob}. */
    void startJobIfDue() {
        if (dueAt <= owner.now() && !tasked) {
            guard(Replica::startJob);
        }
    }

    void turnIfDue(Host clock) {
        if (dueAt == 0 || !held || dueAt <= owner.now()) {
            boolean whole = tasked;
            tasked = false;
            dueAt = Long.MAX_VALUE;
            roundAt = Long.MAX_VALUE;
            guard(running -> {
                long idleMicros = whole ? running.turn() : running.turnAfterBatches();
                dueAt = Math.min(dueAt, clock.monotonicMicros() + idleMicros);
                roundAt = running.roundAt();
                if (held && running.voter().replication.raft.leader() >= 0) {
                    knewLeaderAt = owner.now();
                }
                if (held && running.isLeader()) {
                    announce(running);
                }
            });
        }
    }

    /** While the whole cluster starts, nobody is waiting for the news. */
    private void announce(Replica leader) {
        long term = leader.voter().replication.raft.term();
        if (term != announcedTerm) {
            announcedTerm = term;
            if (leader.clockMicros() > 0) {
                owner.contacts.announce(seat(), term);
            }
        }
    }

    boolean isGroupDown() {
        return owner.now() - knewLeaderAt >= DOWN_MICROS;
    }

    boolean hasServiceJobSince(long micros) {
        return seatHost != null && seatHost.hasServiceJobSince(micros);
    }

    /** Null if it could not be opened. */
    @Nullable
    Disk folder() {
        return seatHost == null ? null : seatHost.disk();
    }

    long startedAt() {
        return startedAt;
    }

    /** As a crash would, but for the jobs under way, which go on unheard. */
    void end() {
        replica = null;
        owner.memory.close(settings);
        if (seatHost != null) {
            seatHost.diskLease().end();
            seatHost.abandonServiceWorker();
        }
    }

    /** Whether its disk is free for another life. */
    boolean isGone() {
        return replica == null && !opening && (seatHost == null || seatHost.isQuiet());
    }

    /** An exhausted heap is all seats', and ends the process. */
    private void guard(Consumer<Replica> event) {
        Replica running = replica;
        if (running == null) {
            return;
        }
        try {
            event.accept(running);
        } catch (RuntimeException | AssertionError | StackOverflowError | DamagedPage failure) {
            if (!held) {
                throw failure;
            }
            owner.failed(this, failure);
        }
    }
}
