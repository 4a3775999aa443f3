package dev.stillframe.core.propose;

import dev.stillframe.core.block.BlockRun;
import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.catalog.Catalogs;
import dev.stillframe.core.chain.Chains;
import dev.stillframe.core.consensus.Raft;
import dev.stillframe.core.frame.Ask;
import dev.stillframe.core.frame.Frames;
import dev.stillframe.core.frame.Hold;
import dev.stillframe.core.frame.Horizon;
import dev.stillframe.core.frame.Leaders;
import dev.stillframe.core.frame.Seals;
import dev.stillframe.core.frame.Tokens;
import dev.stillframe.core.ledger.AppliedBlock;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.link.Route;
import dev.stillframe.core.message.Acknowledgements;
import dev.stillframe.core.message.Courier;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.submit.Command;
import dev.stillframe.core.submit.Forward;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One term's leader, from the moment that it has committed an entry of its own. It cuts blocks on a grid of the cluster
 * clock that all groups share, so under load they seal each stamp together and a held reply hardly waits.
 */
public final class Proposer {
    private static final int MOST_JOBS = 20_000;

    /** When its last block had no room for this many, a saturated leader refuses updates, which would only grow late. */
    private static final int MOST_LEFT_OVER = 1_000;

    /** Blocks that may await their certificates. Beyond that, updates gather into a larger one. */
    private static final int MOST_UNCERTIFIED = 16;

    private final Node node;
    private final Ledger ledger;
    private final Raft raft;
    private final Leading leading;
    private final Hold hold;
    private final Consumer<BlockRun.Finished> proposed;
    private final Mail mail;
    private List<Job> jobs = new ArrayList<>();
    private int leftOver;
    private long offeredTick;
    private boolean news;

    /** What a leader needs from the rest of its replica. */
    public record Parts(
            Node node, Ledger ledger, Raft raft, Catalogs catalogs, Chains chains, Tokens tokens, Leaders leaders) {}

    /** {@code proposed} takes each block once it is in the log. */
    public Proposer(Parts parts, Horizon horizon, Frames frames, Consumer<BlockRun.Finished> proposed) {
        this.node = parts.node();
        this.ledger = parts.ledger();
        this.raft = parts.raft();
        this.proposed = proposed;
        Seals seals = new Seals(node, horizon, ledger.certified().stamp());
        this.hold = seals.hold();
        this.leading = new Leading(
                node,
                raft.term(),
                ledger,
                parts.catalogs(),
                parts.chains(),
                parts.tokens(),
                seals,
                hold,
                frames,
                new LongRuns(node, raft),
                new Courier(node, ledger, parts.leaders()),
                new Acknowledgements(node, parts.leaders()),
                new RecentWrites(),
                new Backlog(node.settings(), node.memory()),
                new Replies(node, parts.leaders(), raft.term()));
        this.mail = new Mail(leading, parts.leaders(), job -> {
            news = true;
            jobs.add(job);
        });
    }

    public Replies replies() {
        return leading.replies();
    }

    public Hold hold() {
        return hold;
    }

    public void receive(Route route, Forward forward) {
        Ticket ticket =
                new Ticket(forward, route, node.now() + Math.clamp(forward.allowedMicros(), 0, Integer.MAX_VALUE));
        long bytes = forward.command() instanceof Command.Call call ? call.bytes() : 0;
        if (jobs.size() >= MOST_JOBS
                || !leading.backlog().hasRoom(0, bytes)
                || !leading.replies().take(ticket)) {
            // When full it says nothing, as it cannot refuse before it has looked for a receipt. The sender tries
            // again.
            return;
        }
        if (leftOver >= MOST_LEFT_OVER
                && node.load().isSaturated()
                && forward.command() instanceof Command.Call
                && !leading.replies().mayHaveRun(ticket)) {
            leading.replies()
                    .refuse(ticket, new Failure(Code.OVERLOADED, "the leader has more updates than it can run"));
            return;
        }
        news = true;
        leading.backlog().add(bytes);
        jobs.add(
                switch (forward.command()) {
                    case Command.Call call -> new CallJob(leading, ticket, call.request());
                    case Command.Install install -> new DeployJob(leading, ticket, install.release(), install.jar());
                    case Command.Activate activate -> new DeployJob(leading, ticket, activate.release(), null);
                    case Command.Drop drop -> new DropJob(leading, ticket, drop.name());
                    case Command.Messages messages -> mail.jobFor(ticket, messages.triage());
                    case Command.Barrier _ ->
                        cut -> {
                            cut.want();
                            leading.replies().passBarrier(ticket, cut.stamp());
                            return true;
                        };
                });
    }

    public Mail mail() {
        return mail;
    }

    public void receive(Ask ask) {
        leading.seals().receive(ask);
    }

    /** Cuts a block if one is due. */
    public void cut() {
        mail.turn();
        AppliedBlock tip = ledger.tip();
        long tick = tick();
        boolean sealDue =
                leading.seals().wanted() > tip.stamp() || tick / Seals.IDLE_MICROS > tip.stamp() / Seals.IDLE_MICROS;
        if (tick > tip.stamp() && (sealDue || news || (!jobs.isEmpty() && tick > offeredTick)) && canPropose()) {
            offer(tick, sealDue);
        }
    }

    /** Acts on what has been certified and sealed, and says when the next block may be due. */
    public void settle() {
        long ownSeal = ledger.certified().stamp();
        hold.turn(ownSeal);
        leading.replies().turn(hold, ownSeal);
        leading.seals().turn();
        leading.acknowledgements().turn(ownSeal);
        leading.courier().turn();
        boolean busy = !jobs.isEmpty()
                || leading.seals().wanted() > ledger.tip().stamp()
                || leading.replies().heldCount() > 0;
        long period = busy ? intervalMicros() : Seals.IDLE_MICROS;
        node.timers().wakeIn(period - node.clock().now() % period);
    }

    public void abdicate() {
        leading.backlog().close();
        leading.replies().abdicate();
    }

    public Stream<String> warnings() {
        return mail.warnings();
    }

    public void gauges(BiConsumer<String, Long> gauge) {
        gauge.accept("jobs", (long) jobs.size());
        gauge.accept("held_replies", (long) leading.replies().heldCount());
        mail.gauges(gauge);
    }

    /** A block costs some thirty batches, and a sync on every replica, so a busy leader skips ticks. A grid's are longer. */
    private long intervalMicros() {
        int busyTicks = node.settings().hasGrid() ? 2 : 3;
        return node.settings().blockIntervalMicros() * (node.load().isPaced() ? busyTicks : 1);
    }

    private long tick() {
        node.clock().hear(ledger.tip().stamp());
        long now = node.clock().now();
        return now - now % intervalMicros();
    }

    private boolean canPropose() {
        return raft.acceptsProposals()
                && ledger.tip().height() == raft.lastIndex()
                && ledger.tip().height() - ledger.certified().height() < MOST_UNCERTIFIED;
    }

    private void offer(long tick, boolean sealDue) {
        Catalog catalog = leading.catalogs().of(ledger.tip().state());
        Cut cut = new Cut(leading, tick, Objects.requireNonNullElse(catalog, Catalog.EMPTY));
        offeredTick = tick;
        news = false;
        if (catalog != null) {
            runJobs(cut);
        }
        if (cut.isWanted()) {
            leading.seals().want(cut.stamp());
        } else if (!sealDue && leading.seals().wanted() <= ledger.tip().stamp()) {
            return;
        }
        byte[] payload = cut.finish();
        if (raft.propose(payload) != cut.run().height()) {
            throw new IllegalStateException(
                    "block " + cut.run().height() + " was run on a state that is not the log's");
        }
        leading.replies().expire(cut.run().expiredUpTo());
        proposed.accept(cut.run().finish(payload));
    }

    private void runJobs(Cut cut) {
        List<Job> waiting = new ArrayList<>();
        long oldestFrame = ledger.tip().stamp();
        long heldBytes = 0;
        leftOver = 0;
        for (Job job : jobs) {
            leftOver += leftOver > 0 || cut.isFull() ? 1 : 0;
            if (leftOver > 0 || !job.attempt(cut)) {
                waiting.add(job);
                heldBytes += job.heldBytes();
                oldestFrame = Math.min(oldestFrame, job.frame());
            } else {
                mail.ended(job);
            }
        }
        jobs = waiting;
        leading.backlog().recount(heldBytes);
        leading.recentWrites().forgetUpTo(oldestFrame);
    }
}
