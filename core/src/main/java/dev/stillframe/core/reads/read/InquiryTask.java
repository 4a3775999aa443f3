package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.reads.chain.Chain;
import dev.stillframe.core.reads.chain.Conclusion;
import dev.stillframe.core.reads.chain.Extras;
import dev.stillframe.core.reads.chain.OwnReadings;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.reads.chain.Reservation;
import dev.stillframe.core.reads.chain.Terms;
import dev.stillframe.core.reads.fetch.Fetches;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one chain for each question of an {@link Inquiry}. The refusal of any refuses all. */
final class InquiryTask extends Task {
    /** An update may keep four values' worth of answers, so its leader would refuse more. */
    private static final int MOST_ANSWER_VALUES = 5;

    private final Inquiry inquiry;
    private final List<@Nullable Chain> chains = new ArrayList<>();
    private final @Nullable Conclusion[] conclusions;
    private final OwnReadings ownReadings = new OwnReadings();
    private final Reservation answerMemory;
    private long answerBytes;
    private int concluded;
    private boolean reported;

    /** The groups that its calls had entered when they last waited, or all if a call has moved. */
    private volatile List<Integer> awaited = List.of();

    /** The replica's thread owns this. */
    private @Nullable OpenRead successor;

    InquiryTask(Lane lane, OpenRead read, Inquiry inquiry) {
        super(lane, read);
        this.inquiry = inquiry;
        this.answerMemory = new Reservation(lane.reads.node.memory());
        this.conclusions = new Conclusion[inquiry.questions().size()];
    }

    /** On the replica's thread. */
    List<Integer> awaitedGroups() {
        return successor != null ? successor.awaitedGroups() : awaited;
    }

    @Override
    void followedBy(OpenRead next) {
        successor = next;
    }

    @Override
    void step() {
        if (chains.isEmpty()) {
            start();
        }
        for (int i = 0; i < chains.size() && !hasEnded(); i++) {
            Chain chain = chains.get(i);
            Chain.Progress progress = chain == null ? Chain.Progress.WAITING : chain.advance();
            if (chain != null && progress == Chain.Progress.TOO_LONG) {
                handToSlowLane(chain);
                return;
            }
            if (chain != null && progress == Chain.Progress.ENDED) {
                conclude(i, chain);
            }
        }
        if (waiting().findAny().isEmpty()) {
            end(new Outcome.Concluded(
                    Stream.of(conclusions).flatMap(Stream::ofNullable).toList()));
        } else {
            awaited = waiting().anyMatch(Chain::hasCallsAway)
                    ? lane.reads.node.topology().groupNumbers()
                    : enteredGroups();
            handBackIfSilent();
            reportIfLate();
        }
    }

    private void start() {
        Terms terms = new Terms(
                inquiry.frame(), deadlineAt, inquiry.trail(), inquiry.budget().copy());
        Inquiry.Origin origin = inquiry.origin();
        Extras.Gate gate = origin.isReplicated() ? lane.gate(deadlineAt) : null;
        Extras extras = new Extras(
                false, origin.proves(), gate, inquiry.hasMoved(), mostEffort() / conclusions.length, Extras.ANY_ROWS);
        Limits limits = lane.reads.node.limits();
        for (Question question : inquiry.questions()) {
            chains.add(lane.chains.start(terms, extras, catalog -> question.bind(catalog, limits), this::wake));
        }
    }

    private void conclude(int index, Chain chain) {
        Conclusion conclusion = chain.conclusion();
        Failure failure = conclusion.refusal();
        if (failure != null && failure.code() == Code.UNAVAILABLE && isGuest()) {
            handBackIfSilent();
            end(new Outcome.Declined());
            return;
        }
        chain.close();
        chains.set(index, null);
        conclusions[index] = inquiry.hasMoved() ? conclusion : gatherReadings(conclusion);
        answerBytes += conclusion.result().size();
        Limits limits = lane.reads.node.limits();
        if (failure != null) {
            refuse(failure);
        } else if (answerBytes > MOST_ANSWER_VALUES * limits.get(Limit.VALUE_BYTES)) {
            String why = "the answers that " + inquiry.trail().hops().getFirst() + " read come to more than "
                    + MOST_ANSWER_VALUES + " times " + limits.describe(Limit.VALUE_BYTES);
            refuse(new Failure(Code.OVER_BUDGET, why));
        } else if (!answerMemory.add(HeapBytes.of(conclusion.result().size()))) {
            refuse(answerMemory.full(inquiry.questions().get(index).toString()));
        }
    }

    /** The last conclusion carries the readings of all, so that one bound holds for them. */
    private Conclusion gatherReadings(Conclusion conclusion) {
        conclusion.readings().forEach(ownReadings::add);
        return conclusion.with(++concluded == conclusions.length ? ownReadings.toList() : List.of());
    }

    /** Whether it is another node's, which could run it too. */
    private boolean isGuest() {
        return sender == Sender.PEER && !inquiry.hasMoved();
    }

    private List<Integer> enteredGroups() {
        return waiting().flatMapToInt(Chain::enteredGroups).distinct().boxed().toList();
    }

    /** The update holds its claims until its leader knows. */
    private void reportIfLate() {
        long dueAt = inquiry.frame() - lane.reads.node.limits().micros(Limit.HOLD_MS);
        if (isGuest()
                && !reported
                && !hasEnded()
                && awaited.stream().anyMatch(group -> lane.source.cursor().sealed(group) < dueAt)) {
            reported = true;
            lane.toReplica(() -> read.report.run());
        }
    }

    private void handBackIfSilent() {
        if (isGuest()) {
            List<Integer> silent = unheardFor(lane.reads.node.limits().micros(Limit.HOLD_MS));
            List<Integer> dead = silent.isEmpty() ? silent : unheardFor(Fetches.giveUpMicros(lane.reads.node.limits()));
            if (!silent.isEmpty()) {
                end(new Outcome.Stuck(dead.isEmpty() ? silent : dead, !dead.isEmpty()));
            }
        }
    }

    private List<Integer> unheardFor(long micros) {
        return enteredGroups().stream()
                .filter(group -> lane.source.isUnheard(group, inquiry.frame(), micros))
                .toList();
    }

    /** A group that is only late is waited for here. The leader would wait as long, on cold code, and make it later still. */
    @Override
    void review() {
        handBackIfSilent();
        if (isGuest() && waiting().anyMatch(Chain::lacksJar)) {
            end(new Outcome.Declined());
        } else if (isGuest() && isDueBack() && waiting().anyMatch(chain -> !chain.hasCallsAway())) {
            end(new Outcome.Stuck(enteredGroups(), false));
        }
    }

    @Override
    Failure lateness() {
        return waiting()
                .map(Chain::lateness)
                .findFirst()
                .orElseGet(() -> new Failure(Code.DEADLINE, inquiry.questions().getFirst() + " missed its deadline"));
    }

    @Override
    void release() {
        waiting().forEach(Chain::close);
        Collections.fill(chains, null);
        Arrays.fill(conclusions, null);
        answerMemory.release();
    }

    private Stream<Chain> waiting() {
        return chains.stream().flatMap(Stream::ofNullable);
    }
}
