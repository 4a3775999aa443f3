package dev.stillframe.core.read;

import dev.stillframe.core.call.Answer;
import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Consistency;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.call.Request;
import dev.stillframe.core.call.Response;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.frame.Horizon;
import dev.stillframe.core.frame.Tokens;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.node.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The reads that this node has taken. Each runs here or is {@linkplain Relays relayed}, and the first answer wins. */
public final class Reads {
    private static final long OWN_SEAL_MICROS = 30_000;
    private static final long TRAILING_MICROS = 500_000;

    private final Node node;
    private final Ledger ledger;
    private final Horizon horizon;
    private final Tokens tokens;
    private final LocalReads local;
    private final Pool pool;
    private final BooleanSupplier serving;
    private final Admission admission;
    private final Relays relays;
    private final Map<Long, OpenRead> open = new LinkedHashMap<>();
    private long nextId;
    private long trailingUntil;

    public Reads(
            Node node,
            Ledger ledger,
            Horizon horizon,
            Tokens tokens,
            LocalReads local,
            Pool pool,
            BooleanSupplier serving) {
        this.node = node;
        this.ledger = ledger;
        this.horizon = horizon;
        this.tokens = tokens;
        this.local = local;
        this.pool = pool;
        this.serving = serving;
        this.admission = new Admission(node);
        this.relays = new Relays(node, horizon, pool, local.breadth, local.voucher);
        this.nextId = node.host().random().nextLong();
    }

    public void submit(Request request, Consumer<Response> done) {
        try {
            OpenRead reading = take(request, -1, request.allowedMicros(node.limits()), done);
            long frame = frameFor(reading);
            if (relays.toRunner(reading, frame, isFit(frame))) {
                return;
            }
            if (isFit(frame) && !admission.takeOffer()) {
                runHere(reading, frame);
            } else if (!relays.toAnyone(reading, frame)) {
                review(reading);
            }
        } catch (Refusal e) {
            done.accept(e.failure());
        }
    }

    public void receive(int from, Relay relay) {
        Runnable handBack = () -> node.send(from, new Relayed(relay.id(), true, null));
        if (!serving.getAsBoolean()
                || !horizon.isInTouch()
                || node.now() < trailingUntil
                || (admission.wantsHelp() && !relay.pooled())) {
            handBack.run();
            return;
        }
        Request request = relay.request();
        Consumer<Response> done = response -> {
            if (relay.pooled() && isPeculiar(response)) {
                handBack.run();
            } else {
                node.outbox().sendSoon(from, new Relayed(relay.id(), local.breadth.isWide(request), response));
            }
        };
        try {
            long allowedMicros =
                    Math.clamp(relay.allowedMicros(), 0, node.limits().micros(Limit.MAX_DEADLINE_MS));
            OpenRead reading = take(request, relay.frame(), allowedMicros, done);
            reading.relays = Relays.MOST;
            reading.declined = Relays.MOST;
            reading.handBack = relay.pooled() ? handBack : null;
            int origin = node.topology().groupOf(from);
            if (origin != node.group() && (relay.frame() < 0 || request.consistency() != Consistency.FRAME)) {
                reading.witness = origin;
            }
            review(reading);
        } catch (Refusal e) {
            done.accept(e.failure());
        }
    }

    public void receive(int from, Relayed relayed) {
        OpenRead reading = open.get(relayed.id());
        Response response = relayed.response();
        if (reading == null) {
            return;
        }
        if (response == null || (response instanceof Failure failure && mayDoBetter(reading, failure))) {
            relays.declined(reading, from);
            return;
        }
        if (response instanceof Failure failure && reading.pooled && isRunnersOwn(failure)) {
            if (reading.runner == from) {
                relays.leaveRunner(reading);
                reading.declined++;
                runOrRelay(reading);
            }
            return;
        }
        if (!reading.pooled && response instanceof Answer) {
            admission.helped();
        }
        if (!relayed.wide() && response instanceof Answer) {
            local.breadth.narrowed(reading.request);
        }
        answer(reading, response);
    }

    /** Takes back the reads that a runner had. */
    public void linkDown(int peer) {
        pool.linkDown(peer);
        for (OpenRead reading : open.values()) {
            if (reading.runner == peer) {
                relays.declined(reading, peer);
            }
        }
    }

    public void turn() {
        List<OpenRead> due = new ArrayList<>();
        for (OpenRead reading : open.values()) {
            if (node.timers().isDue(reading.reviewAt)) {
                due.add(reading);
            }
        }
        due.forEach(this::review);
    }

    public int count() {
        return open.size();
    }

    private OpenRead take(Request request, long frame, long allowedMicros, Consumer<Response> done) throws Refusal {
        long oldest = Math.max(frame, tokens.frameOf(request.token()));
        admission.open(open.size(), request.argument().length);
        if (!open.isEmpty()) {
            relays.overlapped();
        }
        node.clock().hearToken(oldest);
        OpenRead reading = new OpenRead(nextId++, request, oldest, node.now() + allowedMicros, done);
        open.put(reading.id, reading);
        return reading;
    }

    private void answer(OpenRead reading, Response response) {
        if (close(reading)) {
            reading.done.accept(response);
        }
    }

    /** Returns whether it was still open. */
    private boolean close(OpenRead reading) {
        if (open.remove(reading.id) == null) {
            return false;
        }
        admission.close(reading.request.argument().length);
        relays.leaveRunner(reading);
        return true;
    }

    private long frameFor(OpenRead reading) {
        if (!serving.getAsBoolean()) {
            return -1;
        }
        return local.frames.isPrompt() ? Math.max(local.frames.stable(), reading.oldest) : -1;
    }

    /** Whether this replica is likely to serve a frame promptly. */
    private boolean isFit(long frame) {
        return frame >= 0 && horizon.isInTouch() && (node.now() >= trailingUntil || ledger.hasSealed(frame));
    }

    /** Whether a refusal may be due to where the read ran. A saturated runner's goes to the sender to judge. */
    private boolean isPeculiar(Response response) {
        return response instanceof Failure failure
                && (failure.code() == Code.UNAVAILABLE
                        || (failure.code() == Code.OVERLOADED && !node.load().isSaturated()));
    }

    /** A node whose own group has stalled may be unable to serve a read that this one can. */
    private boolean mayDoBetter(OpenRead reading, Failure failure) {
        return failure.code() == Code.UNAVAILABLE && (reading.runsHere() || isFit(frameFor(reading)));
    }

    /**
     * Whether a runner's refusal may stem from its own load, or from its group's release. Neither may cost another
     * group a read. Where this node is short of processor too, the read is shed.
     */
    private boolean isRunnersOwn(Failure failure) {
        return switch (failure.code()) {
            case NOT_FOUND, BAD_REQUEST -> true;
            case OVERLOADED -> !node.load().isSaturated() && !node.load().isStarved();
            default -> false;
        };
    }

    private void runHere(OpenRead reading, long frame) {
        Failure tooBusy = admission.begin();
        if (relays.belongsToPool(reading)) {
            pool.ran(admission.isCrowded());
        }
        if (tooBusy != null) {
            answer(reading, tooBusy);
            return;
        }
        reading.frame = frame;
        reading.reviewIn(reading.handBack == null ? OWN_SEAL_MICROS : Relays.PATIENCE_MICROS / 2, node);
        long offset = node.clock().offset();
        local.run(reading.request, reading.oldest, reading.witness, reading.deadlineAt, response -> {
            admission.ended();
            if (node.clock().offset() - offset <= node.limits().micros(Limit.BLOCK_INTERVAL_MS)) {
                answer(reading, response);
            } else {
                runAgain(reading);
            }
        });
    }

    /** The frame was picked by a clock that turned out to be behind, perhaps that of a group whose rows were read. */
    private void runAgain(OpenRead reading) {
        long frame = frameFor(reading);
        if (frame >= 0 && open.containsKey(reading.id)) {
            runHere(reading, frame);
        } else {
            answer(reading, stale());
        }
    }

    /** Decides what to try next for a read that has no answer yet. */
    private void review(OpenRead reading) {
        if (reading.runsHere()) {
            reviewRunning(reading);
        } else if (reading.runner != Pool.NOBODY) {
            reviewPooled(reading);
        } else {
            if (reading.relayedTo >= 0 && reading.reviewAt > 0) {
                relays.avoid(reading.relayedTo);
            }
            runOrRelay(reading);
        }
    }

    private void reviewRunning(OpenRead reading) {
        reading.reviewAt = Long.MAX_VALUE;
        if (ledger.hasSealed(reading.frame)) {
            return;
        }
        if (reading.handBack == null) {
            trailingUntil = relays.toAnyone(reading, reading.frame) ? node.now() + TRAILING_MICROS : trailingUntil;
        } else if (node.load().isStarved() && horizon.isInTouch()) {
            // Where cores are short, every seal is late.
            reading.reviewIn(Relays.PATIENCE_MICROS / 2, node);
        } else if (close(reading)) {
            reading.handBack.run();
            trailingUntil = node.now() + TRAILING_MICROS;
        }
    }

    private void reviewPooled(OpenRead reading) {
        if (node.now() >= reading.deadlineAt) {
            String runner = node.topology().nodeName(reading.runner);
            answer(
                    reading,
                    new Failure(Code.DEADLINE, "the read missed its deadline, waiting for " + runner + " to run it"));
            return;
        }
        long frame = frameFor(reading);
        boolean mine = switch (relays.judgeRunner(reading)) {
            case WAIT -> false;
            case TRY_ANOTHER -> !relays.toRunner(reading, frame, isFit(frame));
            case RUN_HERE -> true;
        };
        if (mine) {
            runOrRelay(reading);
        }
    }

    private void runOrRelay(OpenRead reading) {
        long frame = frameFor(reading);
        boolean timely = node.now() < reading.deadlineAt;
        if (frame >= 0 && timely) {
            runHere(reading, frame);
        } else if (!timely || (!relays.toAnyone(reading, frame) && isHopeless(reading))) {
            answer(reading, stale());
        } else if (reading.reviewAt <= node.now()) {
            reading.reviewIn(Relays.PATIENCE_MICROS, node);
        }
    }

    /**
     * Whether no other node has the read, and this one will not soon be back in touch. It will after an election, or after
     * its next turn if it is its own majority.
     */
    private boolean isHopeless(OpenRead reading) {
        boolean soonInTouch = serving.getAsBoolean() && (node.topology().replicas() == 1 || horizon.expectsLeader());
        return reading.declined >= reading.relays && !soonInTouch;
    }

    private Failure stale() {
        String why = serving.getAsBoolean()
                ? " has lost touch with the leader of its group ("
                        + node.limits().describe(Limit.STALENESS_MS) + ")"
                : " is still recovering";
        return new Failure(
                Code.UNAVAILABLE,
                node.topology().nodeName(node.self()) + why + ", and no other node would take the read");
    }
}
