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
 *
 * <p>If the clocks went back too, the new history uses the lost stamps again. So a token is also refused if the group that it
 * {@linkplain TokenName names} has never had that name. A silent group holds no other up, so then the token is taken.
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

    /** A named group is silent once a call has waited so long without any answer from it, whatever that call's deadline. */
    private static final long NAME_PATIENCE_MICROS = 200_000;

    private static final long QUESTION_MICROS = 1_000_000;
    private static final long RETRY_MICROS = 20_000;
    private static final int MOST_WAITING = 2048;

    private static final Failure LOST = new Failure(
            Code.BAD_TOKEN,
            "no group remembers running when this token was given, so the cluster may have gone back to old disks, and lost updates"
                    + " that the token has seen: go on without it");

    private record Heard(Testimony testimony, long askedAt, long answeredAt) {}

    private record Waiting(long frame, long sinceMicros, long untilMicros, Consumer<@Nullable Failure> done) {}

    private record Named(TokenName name, long sinceMicros, long untilMicros, Consumer<@Nullable Failure> done) {}

    private final Node node;
    private final HeardNames names;
    private final LongPredicate steady;
    private final long startedAt;
    private final Map<Integer, Heard> heard = new TreeMap<>();
    private final Map<Integer, Long> askedAt = new HashMap<>();
    private final Set<Integer> awaited = new HashSet<>();
    private final List<Waiting> waiting = new ArrayList<>();
    private final List<Named> named = new ArrayList<>();

    /** A group that has kept a name's check waiting is asked, but not waited for, until it answers or such checks pause. */
    private final Map<Integer, Long> silentUntil = new HashMap<>();

    private Witnesses witnesses = (_, _, _) -> {};

    // For the lanes.
    private volatile long clockOffset = Long.MIN_VALUE / 2;
    private volatile Map<Integer, Testimony> testimonies = Map.of();

    /** {@code steady} says, on any thread, whether this node has itself heard groups run at a frame. */
    TokenCheck(Node node, LongPredicate steady, HeardNames names) {
        this.names = names;
        this.steady = steady;
        this.node = node;
        this.startedAt = node.clock().startedAt();
    }

    public void askBy(Witnesses given) {
        witnesses = given;
    }

    /** Any thread: whether a call's tokens, with their frame and their mark or 0, are known to need no {@link #check}. */
    public boolean takes(long frame, long mark, @Nullable String tokens) {
        return takes(frame) && takes(mark) && doubtedIn(tokens).isEmpty();
    }

    /** The replica's thread: gives null, or why the token is refused, by a deadline. */
    public void check(
            long frame, long mark, @Nullable String tokens, long untilMicros, Consumer<@Nullable Failure> done) {
        Runnable ofNames = () -> check(doubtedIn(tokens), untilMicros, done);
        check(frame, untilMicros, ifTaken(() -> check(mark, untilMicros, ifTaken(ofNames, done)), done));
    }

    private static Consumer<@Nullable Failure> ifTaken(Runnable next, Consumer<@Nullable Failure> done) {
        return refusal -> {
            if (refusal == null) {
                next.run();
            } else {
                done.accept(refusal);
            }
        };
    }

    void turn() {
        readClock();
        if (!waiting.isEmpty()) {
            List<Waiting> all = List.copyOf(waiting);
            waiting.clear();
            all.forEach(this::review);
        }
        if (!named.isEmpty()) {
            List<Named> all = List.copyOf(named);
            named.clear();
            all.forEach(this::review);
        }
    }

    private List<TokenName> doubtedIn(@Nullable String tokens) {
        return tokens == null || names.isPlain(tokens)
                ? List.of()
                : TokenName.allIn(tokens).stream().filter(name -> !takes(name)).toList();
    }

    private boolean takes(TokenName name) {
        Testimony testimony = testimonies.get(name.group());
        return names.vouchFor(name)
                || !node.topology().hasGroup(name.group())
                || (testimony != null && testimony.allows(name));
    }

    private void check(List<TokenName> doubted, long untilMicros, Consumer<@Nullable Failure> done) {
        if (doubted.isEmpty()) {
            done.accept(null);
        } else if (named.size() >= MOST_WAITING) {
            done.accept(tooMany());
        } else {
            Runnable rest = () -> check(doubted.subList(1, doubted.size()), untilMicros, done);
            review(new Named(doubted.getFirst(), node.now(), untilMicros, ifTaken(rest, done)));
        }
    }

    /** A name is certified before any token has it, so the group knows it if it was asked after the token had come. */
    private void review(Named call) {
        int group = call.name().group();
        Heard answer = heard.get(group);
        if (takes(call.name())) {
            end(call.done(), null);
        } else if (answer != null && answer.askedAt() >= call.sinceMicros()) {
            end(call.done(), LOST);
        } else {
            ask(group);
            long quietSince = answer == null ? call.sinceMicros() : Math.max(call.sinceMicros(), answer.answeredAt());
            if (node.now() < silentUntil.getOrDefault(group, Long.MIN_VALUE)
                    || node.timers().isDue(quietSince + NAME_PATIENCE_MICROS)) {
                silentUntil.put(group, node.now() + QUESTION_MICROS);
                end(call.done(), null);
            } else if (node.timers().isDue(call.untilMicros())) {
                // The wait goes on without its caller, or calls with short deadlines could never find a group silent.
                named.add(new Named(call.name(), call.sinceMicros(), Long.MAX_VALUE, _ -> {}));
                end(
                        call.done(),
                        new Failure(
                                Code.DEADLINE,
                                "the time ran out before " + Topology.groupName(group)
                                        + " had said whether it knows this token"));
            } else {
                named.add(call);
            }
        }
    }

    private static Failure tooMany() {
        return Overload.WAITING_CALLS.failure("this node has too many calls whose tokens it has yet to check");
    }

    private void check(long frame, long untilMicros, Consumer<@Nullable Failure> done) {
        readClock();
        if (takes(frame)) {
            done.accept(null);
        } else if (waiting.size() >= MOST_WAITING) {
            done.accept(tooMany());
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
        for (Testimony testimony : testimonies.values()) {
            shared = shared.sharedWith(testimony.around(frame));
            if (!shared.isLong()) {
                return true;
            }
        }
        return false;
    }

    private void review(Waiting call) {
        if (takes(call.frame()) || isExcused(call)) {
            end(call.done(), null);
            return;
        }
        List<Integer> groups = node.topology().groupNumbers();
        List<Integer> unheard =
                groups.stream().filter(group -> !hasSpokenTo(call, group)).toList();
        if (unheard.isEmpty()) {
            end(call.done(), LOST);
        } else if (node.timers().isDue(call.untilMicros())) {
            end(
                    call.done(),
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
                heard.put(group, new Heard(Testimony.parse(answer.json()), now, node.now()));
                silentUntil.remove(group);
                var all = new TreeMap<Integer, Testimony>();
                heard.forEach((number, each) -> all.put(number, each.testimony()));
                testimonies = all;
            }
        });
    }

    private void end(Consumer<@Nullable Failure> done, @Nullable Failure refusal) {
        node.timers().wakeIn(0);
        done.accept(refusal);
    }
}
