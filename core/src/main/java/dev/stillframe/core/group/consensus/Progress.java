package dev.stillframe.core.group.consensus;

import dev.stillframe.core.group.consensus.Message.Ack;
import dev.stillframe.core.group.consensus.Message.Append;
import dev.stillframe.core.group.consensus.Message.Receipt;
import dev.stillframe.core.group.consensus.Message.Rejection;
import dev.stillframe.core.group.log.Entries;
import dev.stillframe.core.group.log.Slice;
import org.jspecify.annotations.Nullable;

/** A leader's knowledge of one follower, and its stream of appends to it. Appends go out without waiting for replies. */
final class Progress {
    private static final long NONE = 0;

    /** A handover to a follower that trails the commit by more would hold up proposals for too long. */
    private static final long MAX_HEIR_LAG_ENTRIES = 20;

    /** The log is kept for a follower through a silence of this length. */
    private static final long AWAITED_MICROS = 2_000_000;

    private static final long NOT_AWAITED = -1;

    /** The most that one slow acknowledgement adds to {@link #tripMicros}. */
    private static final long TRIP_STEP_MICROS = 20_000;

    /** How often a follower hears how far all replicas hold the log. */
    private static final long TELL_HELD_MICROS = 250_000;

    final int replica;
    private final RaftMember member;
    private final Entries entries;

    private long nonce = NONE;
    private long round;
    private Standing standing = Standing.BLANK;
    private Readiness readiness = Readiness.UNAVAILABLE;
    private long heardMicros;

    /** The first entry made after this nonce was heard, if the follower had not joined by then. */
    private long joinIndex = NONE;

    /** Until then it may be claiming a baton, which a join of its own would cancel. */
    private long claimsUntilMicros;

    private boolean welcomed;

    private long matchIndex;
    private long sentIndex;

    /** Entries after this one and up to {@link #sentIndex} are in flight. */
    private long windowIndex;

    /** It needs entries that are gone, so it gets only heartbeats until it has a checkpoint. */
    private boolean compacted;

    private long sentMicros = -Timing.IDLE_HEARTBEAT_MICROS;
    /** The last entry when the log began to be kept for it, since it needed a checkpoint. */
    private long awaitedIndex = NOT_AWAITED;

    private long awaitedMicros;
    private long tellHeldMicros;
    private long gatherUntilMicros = Long.MIN_VALUE;
    private long announcedIndex = NONE;
    private long patientUntilMicros;

    /** Whether the next append will promise another soon, and whether the last did. */
    private boolean brisk;

    private boolean promised;

    /** The entry whose acknowledgement is being timed, and what that takes when nothing stalls. */
    private long timedIndex = NONE;

    private long timedSinceMicros;
    private long tripMicros;

    Progress(RaftMember member, int replica) {
        this.member = member;
        this.entries = member.entries;
        this.replica = replica;
        this.heardMicros = member.nowMicros();
        resumeAfter(entries.lastIndex());
    }

    long matchIndex() {
        return matchIndex;
    }

    long tripMicros() {
        return tripMicros;
    }

    long joinIndex() {
        return joinIndex;
    }

    Standing standing() {
        return standing;
    }

    boolean isAlive() {
        return member.nowMicros() - Math.max(heardMicros, patientUntilMicros)
                < Timing.QUORUM_MICROS + member.allowanceMicros();
    }

    Readiness readiness() {
        boolean keepsUp = member.nowMicros() - heardMicros < Timing.FRESH_MICROS + member.allowanceMicros()
                && member.commitIndex - matchIndex <= MAX_HEIR_LAG_ENTRIES;
        return keepsUp && replica < member.voting() ? readiness : Readiness.UNAVAILABLE;
    }

    /** Null unless the log must keep all that follows {@link #matchIndex}. */
    @Nullable
    Laggard asLaggard() {
        if (awaitedIndex == NOT_AWAITED) {
            return null;
        }
        long from = Math.max(entries.startIndex(), Math.max(awaitedIndex, matchIndex));
        return new Laggard(replica, awaitedMicros, compacted, entries.bytesBetween(from, entries.lastIndex()));
    }

    private void reviewWait() {
        Laggard laggard = asLaggard();
        if (laggard != null
                && (member.nowMicros() - heardMicros >= AWAITED_MICROS
                        || hasCaughtUp()
                        || laggard.logBytes() > member.budget.repairBytes())) {
            awaitedIndex = NOT_AWAITED;
        }
    }

    private boolean hasCaughtUp() {
        return !compacted
                && matchIndex >= entries.startIndex()
                && entries.bytesBetween(matchIndex, entries.lastIndex()) <= member.budget.tailBytes();
    }

    void linkDown() {
        readiness = Readiness.UNAVAILABLE;
    }

    /** Its replies are behind a batch that is still arriving. */
    void hearBytes() {
        long now = member.nowMicros();
        if (now - heardMicros < Timing.LONGEST_ARRIVAL_MICROS) {
            patientUntilMicros = Math.max(patientUntilMicros, now + Timing.ARRIVAL_MICROS);
        }
    }

    void receive(Ack ack) {
        if (ack.index() <= entries.lastIndex() && admit(ack.receipt())) {
            matchIndex = Math.max(matchIndex, ack.index());
            sentIndex = Math.max(sentIndex, matchIndex);
            windowIndex = Math.max(windowIndex, matchIndex);
            compacted &= matchIndex < entries.startIndex();
            if (timedIndex != NONE && matchIndex >= timedIndex) {
                long tookMicros = member.nowMicros() - timedSinceMicros;
                tripMicros = Math.min(tookMicros, tripMicros + TRIP_STEP_MICROS);
                timedIndex = NONE;
            }
        }
    }

    void receive(Rejection rejection) {
        // The appends that were in flight behind a rejected one are rejected too, and say nothing new.
        boolean current = rejection.receipt().round() == round;
        if (admit(rejection.receipt()) && current && rejection.maxIndex() <= entries.lastIndex()) {
            round++;
            resumeAfter(Math.max(matchIndex, entries.lastAtMost(rejection.maxIndex(), rejection.maxTerm())));
            if (compacted && awaitedIndex == NOT_AWAITED) {
                // Or a busy log would move past each copy of the state before it had arrived.
                awaitedIndex = entries.lastIndex();
                awaitedMicros = member.monotonicMicros();
            }
        }
    }

    /**
     * Whether a reply is from the follower's latest known start. Nonces have no order, but only a later start can have
     * seen the round that began when the present nonce was adopted.
     */
    private boolean admit(Receipt receipt) {
        if (receipt.nonce() != nonce) {
            if (receipt.round() != round) {
                return false;
            }
            round++;
            nonce = receipt.nonce();
            standing = receipt.standing();
            matchIndex = 0;
            joinIndex = NONE;
            welcomed = false;
            claimsUntilMicros = member.batons.expects(replica) ? member.nowMicros() + member.batonMicros() : 0;
        }
        if (receipt.standing().compareTo(standing) > 0) {
            standing = receipt.standing();
        }
        boolean claims = standing == Standing.RETURNED && member.nowMicros() < claimsUntilMicros;
        if (joinIndex == NONE && standing != Standing.JOINED && !claims) {
            joinIndex = entries.lastIndex() + 1;
            member.expectJoin(replica, standing, joinIndex);
        }
        readiness = receipt.readiness();
        heardMicros = member.nowMicros();
        return true;
    }

    private void resumeAfter(long index) {
        compacted = index < entries.startIndex();
        sentIndex = Math.max(index, entries.startIndex());
        windowIndex = sentIndex;
    }

    private void skipCompacted() {
        if (sentIndex < entries.startIndex()) {
            resumeAfter(sentIndex);
        }
    }

    /** Sends at most one append, and returns when the next is due. Unless it is {@code prompt}, entries may gather. One that is {@code watching} is
     * promised frequent appends, so that it notices a silence soon. */
    long turn(boolean heartbeatsDue, boolean prompt, boolean watching) {
        long now = member.nowMicros();
        brisk = watching;
        skipCompacted();
        reviewWait();
        if (!prompt && mayGather()) {
            // It wakes for no follower of these while entries keep coming, since the next one takes the others along.
            return sentMicros + Timing.IDLE_HEARTBEAT_MICROS;
        }
        if (hasEntriesToSend()) {
            sendEntries();
        } else if ((hasEarnedWelcome() && !welcomed)
                // Early if others are due, so that an idle leader wakes once for all its followers.
                || (heartbeatsDue && heartbeatMicros() - now < Timing.HEARTBEAT_MICROS / 2)) {
            send(entries.slice(sentIndex, sentIndex), 0);
        }
        return hasEntriesToSend() ? now : heartbeatMicros();
    }

    /** Whether it has joined, and has been sent all that it should have by now. Only a turn notices that the log has left it behind. */
    boolean isContent(boolean prompt) {
        return standing == Standing.JOINED
                && sentIndex >= entries.startIndex()
                && (!hasEntriesToSend() || (!prompt && mayGather()));
    }

    private boolean mayGather() {
        return standing == Standing.JOINED
                && !promised
                && hasEntriesToSend()
                && member.nowMicros() < gatherUntilMicros
                && entries.bytesBetween(sentIndex, entries.lastIndex()) < member.budget.appendBytes() / 2;
    }

    boolean isHeartbeatDue() {
        return member.nowMicros() >= heartbeatMicros();
    }

    /** A heartbeat is also what finds a lost append or acknowledgement, so it comes sooner while one is awaited. */
    private long heartbeatMicros() {
        boolean settled = standing == Standing.JOINED && matchIndex == sentIndex && !promised;
        return sentMicros + (settled ? Timing.IDLE_HEARTBEAT_MICROS : Timing.HEARTBEAT_MICROS);
    }

    private boolean hasEntriesToSend() {
        return !compacted
                && sentIndex < entries.lastIndex()
                && entries.bytesBetween(Math.max(windowIndex, entries.startIndex()), sentIndex)
                        < member.budget.windowBytes();
    }

    private void sendEntries() {
        Slice slice = entries.sliceAfter(sentIndex, member.budget.appendBytes());
        long transitMicros =
                entries.bytesBetween(sentIndex, slice.lastIndex()) * (member.replicas() - 1) / Timing.BYTES_PER_MICRO;
        if (transitMicros > Timing.HEARTBEAT_MICROS && announcedIndex != sentIndex + 1) {
            // Heartbeats would queue behind these entries, so a warning goes a turn ahead of them.
            announcedIndex = sentIndex + 1;
            askForPatience((int) Math.min(transitMicros, Append.MAX_PATIENCE_MICROS));
        } else {
            send(slice, 0);
            sentIndex = slice.lastIndex();
            if (timedIndex == NONE) {
                timedIndex = sentIndex;
                timedSinceMicros = member.nowMicros();
            }
        }
    }

    private void askForPatience(int micros) {
        patientUntilMicros = isAlive() ? Math.max(patientUntilMicros, member.nowMicros() + micros) : 0;
        send(entries.slice(sentIndex, sentIndex), micros);
    }

    private void send(Slice slice, int patienceMicros) {
        if (standing == Standing.RETURNED || member.nowMicros() >= tellHeldMicros) {
            tellHeldMicros = member.nowMicros() + TELL_HELD_MICROS;
            member.tellHeldByAll(replica);
        }
        welcomed = hasEarnedWelcome();
        long welcome = welcomed ? nonce : NONE;
        member.send(
                replica,
                new Append(member.term(), round, member.commitIndex, welcome, compacted, brisk, patienceMicros, slice),
                standing != Standing.JOINED || matchIndex < member.joins.highestIndex());
        sentMicros = member.nowMicros();
        promised = brisk;
        // The groups of a shared node keep to one grid, so that a late follower's node wakes and syncs once for all of
        // them.
        gatherUntilMicros = sentMicros
                + Timing.BATCH_MICROS
                - (member.isHeld() ? member.monotonicMicros() % Timing.BATCH_MICROS : 0);
    }

    private boolean hasEarnedWelcome() {
        return standing != Standing.JOINED
                && joinIndex != NONE
                && Math.min(matchIndex, member.commitIndex) >= joinIndex;
    }
}
