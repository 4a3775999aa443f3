package dev.stillframe.history.check;

import dev.stillframe.history.Block;
import dev.stillframe.history.Call;
import dev.stillframe.history.Circumstance.Calm;
import dev.stillframe.history.Circumstance.ClockGain;
import dev.stillframe.history.Circumstance.Freeze;
import dev.stillframe.history.Circumstance.Overwork;
import dev.stillframe.history.History;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.Setup;
import dev.stillframe.history.Span;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Refusals;
import dev.stillframe.history.probe.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A call fails when it must, succeeds when it must, and ends in time. */
final class FailureRules {
    private static final Set<String> PASSING =
            Set.of("deadline", "unavailable", "overloaded", "conflict", Reply.Failed.UNKNOWN);

    /** A client that allows less time than this may run out of it in a healthy cluster. */
    private static final long FAIR_DEADLINE_MICROS = 1_000_000;

    /** The time in which calm groups must free the place in a queue of a message that has been handled. */
    private static final long RECEIPT_MICROS = 500_000;

    /** The time in which the calm source of a move must tell its calm target that it has let go. */
    private static final long HAND_OVER_MICROS = 500_000;

    private static final long LEAST_OUTAGE_MICROS = 1_000_000;

    private final History history;
    private final Setup setup;
    private final Holders holders;
    private final Tokens tokens;
    private final Mail mail;
    private final Verdict verdict;
    private final List<Calm> calms;
    private final List<Freeze> freezes;
    private final List<ClockGain> gains;
    private final List<Overwork> overwork;
    private final Map<List<String>, List<Operation>> operationsByKey = new HashMap<>();

    private record Stay(String node, Span span) {}

    private final Map<Stay, NavigableMap<Long, Long>> stampsByTime = new HashMap<>();

    FailureRules(History history, Holders holders, Tokens tokens, Mail mail, Verdict verdict) {
        this.holders = holders;
        this.history = history;
        this.tokens = tokens;
        this.mail = mail;
        this.verdict = verdict;
        setup = history.setup();
        calms = history.circumstances(Calm.class);
        freezes = history.circumstances(Freeze.class);
        gains = history.circumstances(ClockGain.class);
        overwork = history.circumstances(Overwork.class);
        history.operations()
                .forEach(operation -> sentWithKeyOf(operation.call()).add(operation));
    }

    void check() {
        for (Operation operation : history.operations()) {
            checkCode(operation);
            checkDeadline(operation);
        }
    }

    private void checkCode(Operation operation) {
        Call call = operation.call();
        Set<String> earned = Refusals.of(call.cell(), call.argument(), setup);
        if (!(operation.reply() instanceof Reply.Failed(String code, String _, Reply.Position _))) {
            if (tokens.isForged(call)) {
                verdict.broke(Rule.TOKEN_IS_HONOURED, operation + " had a forged token");
            } else if (!earned.isEmpty()) {
                verdict.broke(Rule.REFUSED_WHOLE, operation + " has earned " + earned);
            }
        } else if (PASSING.contains(code)) {
            if (calms.stream().anyMatch(calm -> wasOwedAnAnswer(operation, calm))
                    && !(code.equals("overloaded")
                            && (mayHaveBeenShed(operation) || mayHaveMetAFullQueue(operation)))) {
                verdict.broke(Rule.CALM_GROUPS_SERVE, operation.toString());
            }
        } else if (!earned.contains(code)
                && !(code.equals("bad_token") && tokens.isForged(call))
                && !(code.equals("bad_request") && mayHaveMetAnotherCallsKey(operation))) {
            verdict.broke(Rule.REFUSED_WHOLE, operation + " has earned only " + earned);
        }
    }

    private boolean wasOwedAnAnswer(Operation operation, Calm calm) {
        Call call = operation.call();
        return calm.span().contains(operation.span())
                && calm.nodes().contains(call.node())
                && (calm.proofs() || !call.proof())
                && !ranOutOfShortDeadline(operation)
                && !hadATokenFromAnOutage(operation, calm)
                && Stream.concat(Stream.of(call.cell()), call.argument().reach())
                        .filter(cell -> !cell.equals(Step.NOWHERE))
                        .allMatch(cell -> calm.groups().containsAll(holders.since(cell, stampSeenBy(operation, calm))))
                && (!call.argument().updates()
                        || calm.groups().containsAll(holders.neededToUpdate(call.cell(), stampSeenBy(operation, calm)))
                        || calms.stream().anyMatch(earlier -> wasHandedOverIn(earlier, operation, calm)));
    }

    /** Only a group that ran at a token's frame can tell it from a lost one. The logs must show that no calm group did, and another. */
    private boolean hadATokenFromAnOutage(Operation failed, Calm calm) {
        long frame = tokens.frameOf(failed.call());
        return failed.reply() instanceof Reply.Failed refusal
                && refusal.message().contains("was running when this token was given")
                && calm.groups().stream().allMatch(group -> wasDownAt(group, frame))
                && history.blocks().stream().anyMatch(block -> !calm.groups().contains(block.group()));
    }

    private boolean wasDownAt(String group, long frame) {
        TreeSet<Long> stamps = history.blocks().stream()
                .filter(block -> block.group().equals(group))
                .map(Block::stamp)
                .collect(Collectors.toCollection(TreeSet::new));
        Long before = stamps.floor(frame);
        Long after = stamps.ceiling(frame);
        return after != null && after - (before == null ? 0 : before) > LEAST_OUTAGE_MICROS;
    }

    /** A call that is passed on keeps a part of its time for the way back. A leader turns an update away at once if it would be late. */
    private boolean ranOutOfShortDeadline(Operation failed) {
        long allowedMicros = failed.call().deadlineMicros();
        boolean turnedAway = failed.call().argument().updates()
                && failed.reply() instanceof Reply.Failed refusal
                && refusal.code().equals("overloaded");
        return allowedMicros < FAIR_DEADLINE_MICROS
                && (failed.span().lengthMicros() >= allowedMicros / 2
                        || turnedAway
                        || gains.stream().anyMatch(gain -> failed.span().contains(gain.span())));
    }

    /** Whether all who ever had the call's cell were calm together for a while, after only the groups that are calm now had it. */
    private boolean wasHandedOverIn(Calm earlier, Operation operation, Calm now) {
        String cell = operation.call().cell();
        long byMicros = Math.min(earlier.span().toMicros(), operation.span().fromMicros()) - HAND_OVER_MICROS;
        return earlier.groups().containsAll(holders.ever(cell))
                && earlier.nodes().stream()
                        .map(node -> stampSeenBefore(byMicros, new Stay(node, earlier.span())))
                        .anyMatch(stamp -> now.groups().containsAll(holders.since(cell, stamp)));
    }

    /** The latest frame that the call's node had answered with a while before. Groups that held a cell only earlier owe nothing. */
    private long stampSeenBy(Operation operation, Calm calm) {
        return stampSeenBefore(
                operation.span().fromMicros() - RECEIPT_MICROS,
                new Stay(operation.call().node(), calm.span()));
    }

    private long stampSeenBefore(long micros, Stay stay) {
        Map.Entry<Long, Long> seen =
                stampsByTime.computeIfAbsent(stay, this::latestStamps).lowerEntry(micros);
        return seen == null ? 0 : seen.getValue();
    }

    /** For the end of each answer in a stay, the latest frame until then. */
    private NavigableMap<Long, Long> latestStamps(Stay stay) {
        NavigableMap<Long, Long> stamps = new TreeMap<>();
        for (Operation other : history.operations()) {
            if (other.reply() instanceof Reply.Answered answer
                    && other.call().node().equals(stay.node())
                    && stay.span().contains(other.span())) {
                stamps.merge(other.span().toMicros(), answer.frame().stamp(), Math::max);
            }
        }
        long latest = 0;
        for (Map.Entry<Long, Long> each : stamps.entrySet()) {
            latest = Math.max(latest, each.getValue());
            each.setValue(latest);
        }
        return stamps;
    }

    private boolean mayHaveBeenShed(Operation refused) {
        return !refused.call().argument().updates()
                && overworkDuring(refused).findAny().isPresent();
    }

    private Stream<Overwork> overworkDuring(Operation operation) {
        return overwork.stream()
                .filter(spell -> spell.node().equals(operation.call().node())
                        && spell.span().overlaps(operation.span()));
    }

    /** Whether the logs show the queue that it sends to full, between a little before the call and just after it. */
    private boolean mayHaveMetAFullQueue(Operation refused) {
        String receiver = refused.call().argument().receiver();
        Set<String> groups = holders.ever(refused.call().cell());
        long fromStamp = 0;
        long toStamp = Long.MAX_VALUE;
        for (Operation other : history.operations()) {
            if (other.reply() instanceof Reply.Answered answer
                    && answer.frame().heights().keySet().containsAll(groups)) {
                Call call = other.call();
                if (other.span().toMicros() < refused.span().fromMicros() - RECEIPT_MICROS) {
                    fromStamp = Math.max(fromStamp, answer.frame().stamp());
                } else if (other.span().fromMicros() > refused.span().toMicros()
                        && call.argument().updates()
                        && call.idempotencyKey() == null) {
                    toStamp = Math.min(toStamp, answer.frame().stamp());
                }
            }
        }
        return receiver != null
                && mail.queuedBetween(refused.call().cell(), receiver, fromStamp, toStamp) >= setup.queuedMessages();
    }

    private void checkDeadline(Operation operation) {
        Span span = operation.span();
        long lateMicros =
                overworkDuring(operation).mapToLong(Overwork::lateMicros).max().orElse(0);
        if (span.lengthMicros() > operation.call().deadlineMicros() + setup.graceMicros() + lateMicros
                && freezes.stream()
                        .noneMatch(
                                freeze -> freeze.node().equals(operation.call().node())
                                        && freeze.span().overlaps(span))) {
            verdict.broke(Rule.DEADLINE_IS_KEPT, operation.toString());
        }
    }

    /** Only a call that has run holds its key, and never beside another. */
    private boolean mayHaveMetAnotherCallsKey(Operation refused) {
        Argument own = refused.call().argument();
        List<Operation> all = sentWithKeyOf(refused.call());
        return all.stream()
                        .noneMatch(
                                other -> other.call().argument().equals(own) && other.reply() instanceof Reply.Answered)
                && all.stream()
                        .anyMatch(other -> !other.call().argument().equals(own)
                                && other.mayHaveRun()
                                && other.span().fromMicros() <= refused.span().toMicros());
    }

    private List<Operation> sentWithKeyOf(Call call) {
        return call.idempotencyKey() == null
                ? new ArrayList<>()
                : operationsByKey.computeIfAbsent(List.of(call.cell(), call.idempotencyKey()), _ -> new ArrayList<>());
    }
}
