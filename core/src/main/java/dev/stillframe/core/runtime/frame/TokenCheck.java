package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Testimony.Outage;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.time.ClusterClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the tokens of a history that the whole cluster has forgotten, as when all its disks are old copies. Such a token names a frame at
 * which, by their logs, all groups were down, or which none has reached. No true token does: see {@link Cover#isSteadyAt}.
 *
 * <p>A token from while this node has been running needs no check. For any other, one group's {@link Testimony} that it ran will do.
 */
public final class TokenCheck {
    /** Gets a group's {@link Testimony} as the bytes of an answer, or else a failure, by a deadline. */
    @FunctionalInterface
    public interface Witnesses {
        void ask(int group, long deadlineAt, Consumer<Response> done);
    }

    /** Tokens often outrun this node's clock by a little. */
    private static final long AHEAD_MICROS = 1_000_000;

    /** One group's attestation mostly settles it, so the rest are asked only if that does not, or takes this long. */
    private static final long FIRST_ATTESTATION_MICROS = 50_000;

    /** A token that is ahead by less than a leap shows a wrong clock in any case. So silent groups hold it up no longer than this. */
    private static final long AHEAD_PATIENCE_MICROS = 200_000;

    private static final long QUESTION_MICROS = 1_000_000;
    private static final long RETRY_MICROS = 20_000;
    private static final int MOST_WAITING = 2048;

    private static final Failure LOST = new Failure(
            Code.BAD_TOKEN,
            "no group remembers running when this token was given, so the cluster may have gone back to old disks, and lost updates"
                    + " that the token has seen: go on without it");

    private record Heard(Testimony testimony, long askedAt) {}

    private record Waiting(long frame, long sinceMicros, long untilMicros, Consumer<@Nullable Failure> done) {}

    private final Node node;
    private final LongPredicate steady;
    private final long startedAt;
    private final Map<Integer, Heard> heard = new TreeMap<>();
    private final Map<Integer, Long> askedAt = new HashMap<>();
    private final Set<Integer> awaited = new HashSet<>();
    private final List<Waiting> waiting = new ArrayList<>();
    private Witnesses witnesses = (_, _, _) -> {};

    // For the lanes.
    private volatile long clockOffset = Long.MIN_VALUE / 2;
    private volatile List<Testimony> testimonies = List.of();

    /** {@code steady} says, on any thread, whether this node has itself heard groups run at a frame. */
    TokenCheck(Node node, LongPredicate steady) {
        this.steady = steady;
        this.node = node;
        this.startedAt = node.clock().startedAt();
    }

    public void askBy(Witnesses given) {
        witnesses = given;
    }

    /** Any thread: whether a token, with its mark or 0, is known to need no {@link #check}. */
    public boolean takes(long frame, long mark) {
        return takes(frame) && takes(mark);
    }

    /** The replica's thread: gives null, or why the token is refused, by a deadline. */
    public void check(long frame, long mark, long untilMicros, Consumer<@Nullable Failure> done) {
        check(frame, untilMicros, refusal -> {
            if (refusal == null) {
                check(mark, untilMicros, done);
            } else {
                done.accept(refusal);
            }
        });
    }

    void turn() {
        readClock();
        if (!waiting.isEmpty()) {
            List<Waiting> all = List.copyOf(waiting);
            waiting.clear();
            all.forEach(this::review);
        }
    }

    private void check(long frame, long untilMicros, Consumer<@Nullable Failure> done) {
        readClock();
        if (takes(frame)) {
            done.accept(null);
        } else if (waiting.size() >= MOST_WAITING) {
            done.accept(
                    Overload.WAITING_CALLS.failure("this node has too many calls whose tokens it has yet to check"));
        } else {
            review(new Waiting(frame, node.now(), untilMicros, done));
        }
    }

    private void readClock() {
        if (node.clock().isSet() && node.clock().offset() != clockOffset) {
            clockOffset = node.clock().offset();
        }
    }

    private boolean takes(long frame) {
        if (frame == 0) {
            return true;
        }
        long at = frame - clockOffset;
        if (steady.test(frame) || (at >= startedAt && at <= node.host().monotonicMicros() + AHEAD_MICROS)) {
            return true;
        }
        Outage shared = Outage.ALWAYS;
        for (Testimony testimony : testimonies) {
            shared = shared.sharedWith(testimony.around(frame));
            if (!shared.isLong()) {
                return true;
            }
        }
        return false;
    }

    private void review(Waiting call) {
        if (takes(call.frame()) || isExcused(call)) {
            end(call, null);
            return;
        }
        List<Integer> groups = node.topology().groupNumbers();
        List<Integer> unheard =
                groups.stream().filter(group -> !hasSpokenTo(call, group)).toList();
        if (unheard.isEmpty()) {
            end(call, LOST);
        } else if (node.timers().isDue(call.untilMicros())) {
            end(
                    call,
                    new Failure(
                            Code.UNAVAILABLE,
                            Topology.groupName(unheard.getFirst())
                                    + " does not answer, and no group that does was running when this token was given"));
        } else {
            waiting.add(call);
            int first = groups.contains(node.group()) ? node.group() : groups.get(node.self() % groups.size());
            boolean all =
                    !unheard.contains(first) || node.timers().isDue(call.sinceMicros() + FIRST_ATTESTATION_MICROS);
            (all ? unheard : List.of(first)).forEach(this::ask);
        }
    }

    private boolean isExcused(Waiting call) {
        long aheadMicros = call.frame() - node.clock().now();
        return aheadMicros > 0
                && aheadMicros < ClusterClock.HISTORY_MICROS / 2
                && node.timers().isDue(call.sinceMicros() + AHEAD_PATIENCE_MICROS);
    }

    /** That a group has not reached a frame counts only if it said so after the token had come. */
    private boolean hasSpokenTo(Waiting call, int group) {
        Heard attestation = heard.get(group);
        return attestation != null
                && attestation.testimony().epoch() == node.topology().epoch()
                && (call.frame() <= attestation.testimony().stamp() || attestation.askedAt() >= call.sinceMicros());
    }

    private void ask(int group) {
        long now = node.now();
        if (awaited.contains(group)
                || !node.timers().isDue(askedAt.getOrDefault(group, Long.MIN_VALUE) + RETRY_MICROS)) {
            return;
        }
        awaited.add(group);
        askedAt.put(group, now);
        node.timers().wakeIn(0);
        witnesses.ask(group, now + QUESTION_MICROS, response -> {
            awaited.remove(group);
            node.timers().wakeIn(0);
            if (response instanceof Answer answer) {
                heard.put(group, new Heard(Testimony.parse(answer.json()), now));
                testimonies = heard.values().stream().map(Heard::testimony).toList();
            }
        });
    }

    private void end(Waiting call, @Nullable Failure refusal) {
        node.timers().wakeIn(0);
        call.done().accept(refusal);
    }
}
