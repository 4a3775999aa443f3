package dev.stillframe.core.across.rejoin;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.catalog.OwnLosses;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.time.ClusterClock;
import java.util.List;

/**
 * A group's row about its last election that may have lost entries. Such an election leaps to a new era of terms, so every
 * later leader can tell that there was one, even if its winner wrote nothing. The stamps leap too, so a stamp says which history
 * it is of, wherever it is kept: in a token, a seal, a follower's place or a reader's store.
 *
 * @param noticedAt on the cluster clock. The replicas that were lost have said nothing since
 * @param awaitsConsent whether no operator has agreed to the loss yet
 * @param wallMicros when it was noticed, for operators. It is 0 if an earlier release noticed it
 */
public record HistoryLoss(long era, long noticedAt, boolean awaitsConsent, long wallMicros) {
    /** Whether a group must keep to itself at a certified block. */
    public static boolean keepsQuarantined(AppliedBlock block) {
        long term = block.header().term();
        return eraOf(term) > 0
                && (isUnnoticed(block.state(), term)
                        || Deployment.of(block.state().get(Deployment.key())).quarantined());
    }

    public static boolean isUnnoticed(Rows state, long term) {
        return eraOf(term) != of(state).era();
    }

    /**
     * Where the stamps of a group that keeps apart go on: a whole {@link ClusterClock#HISTORY_MICROS} past the lost history's. It
     * does not count from the cluster clock, so groups that have lost their blocks together leap only once.
     *
     * @param heardSeal the latest seal of the group that any node has told of
     * @param wallMicros the latest of the wall clocks
     */
    public static long firstStamp(AppliedBlock last, long heardSeal, long wallMicros) {
        long noticedAt = of(last.state()).noticedAt();
        if (!isUnnoticed(last.state(), last.header().term())) {
            return noticedAt;
        }
        long byWallClocks = wallMicros - Skew.of(last.state().get(Skew.key())).micros();
        return Math.max(Math.max(last.stamp(), noticedAt), Math.max(heardSeal, byWallClocks))
                + ClusterClock.HISTORY_MICROS;
    }

    public static HistoryLoss noticed(long term, long now, boolean consented, long wallMicros) {
        return new HistoryLoss(eraOf(term), now, !consented, wallMicros);
    }

    /** Sets the group quarantined. {@code keptUntil} is the stamp up to which it has kept all that it showed. */
    public void enter(WritableRows state, long keptUntil) {
        Deployment before = Deployment.of(state.get(Deployment.key()));
        store(state);
        var time = new LostTime(keptUntil, noticedAt + LossNotice.FIRST_LEAD_MICROS);
        OwnLosses.add(state, time);
        List<LostTime> lost = LostTime.union(before.lost(), List.of(time));
        state.put(Deployment.key(), before.quarantined(true).lost(lost).toBytes());
    }

    static void consent(WritableRows state) {
        HistoryLoss loss = of(state);
        new HistoryLoss(loss.era, loss.noticedAt, false, loss.wallMicros).store(state);
    }

    /** For a group whose lost entries held another group's rows. Any earlier frame may have shown those. */
    static void noticeLostArrival(WritableRows state) {
        var _ = LostTime.add(state, List.of(new LostTime(0, of(state).noticedAt())));
    }

    static void end(WritableRows state) {
        if (of(state).awaitsConsent()) {
            throw new IllegalStateException("a group rejoins after a loss to which nobody has consented");
        }
        state.put(
                Deployment.key(),
                Deployment.of(state.get(Deployment.key())).quarantined(false).toBytes());
    }

    public static HistoryLoss of(Rows state) {
        byte[] row = state.get(key());
        if (row == null) {
            return new HistoryLoss(0, 0, false, 0);
        }
        Decoder in = new Decoder(row);
        return new HistoryLoss(
                in.varint(), in.i64(), in.remaining() > 0 && in.bool(), in.remaining() > 0 ? in.i64() : 0);
    }

    private void store(WritableRows state) {
        state.put(
                key(),
                new Encoder()
                        .varint(era)
                        .i64(noticedAt)
                        .bool(awaitsConsent)
                        .i64(wallMicros)
                        .toBytes());
    }

    private static long eraOf(long term) {
        return term / Raft.TERMS_IN_ERA;
    }

    private static byte[] key() {
        return PlatformRow.HISTORY_LOSS.key().toBytes();
    }
}
