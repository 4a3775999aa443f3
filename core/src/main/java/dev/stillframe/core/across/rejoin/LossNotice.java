package dev.stillframe.core.across.rejoin;

import dev.stillframe.core.across.move.Steps;
import dev.stillframe.core.across.rejoin.RejoinNote.RecoveryReport;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.lent.LateReturns;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.time.ClusterClock;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gets every other group to hear of a {@link LostTime} before it ends. The group that is quarantined sets the end a little ahead, the
 * others take it only while it still is, and if one was too late the end moves on.
 */
final class LossNotice {
    static final long FIRST_LEAD_MICROS = 1_000_000;
    private static final long LONGEST_LEAD_MICROS = 16_000_000;

    private long leadMicros = FIRST_LEAD_MICROS;

    /** What a group has to tell. */
    static List<LostTime> of(Rows state) {
        return LostTime.asHeard(ownOf(state));
    }

    /** When the last of the group's own lost times ends. It must serve in no frame before. */
    static long endOf(Rows state) {
        return ownOf(state).stream().mapToLong(LostTime::until).max().orElse(0);
    }

    /** Those that a group lacks, and is in time to hear. */
    static List<LostTime> newTo(Rows state, List<LostTime> told, long now) {
        List<LostTime> known = Deployment.of(state.get(Deployment.key())).lost();
        return told.stream()
                .filter(time -> now < time.until() && !time.isAmong(known))
                .toList();
    }

    /**
     * @param lender whether that group has held rows of this one, and may have lost changes to them. This group then refuses the tokens too
     * @param now no earlier than the block's stamp
     */
    static void hear(Steps.Edit edit, List<LostTime> told, boolean lender, long now) {
        List<LostTime> news = newTo(edit.state(), told, now).stream()
                .map(time -> time.elsewhere(!lender))
                .toList();
        if (LostTime.add(edit.state(), news)) {
            edit.place(Homes.of(edit.state()));
        }
    }

    /**
     * A group that serves has been heard by all. So if this one lacks any of that group's lost times, its own lost history went on
     * past their leap. It then takes them, and notices its loss again a whole leap later. Returns whether it has.
     */
    static boolean passForgotten(Collection<RecoveryReport> others, WritableRows state, long term, long now) {
        List<LostTime> known = Deployment.of(state.get(Deployment.key())).lost();
        List<LostTime> forgotten = others.stream()
                .filter(report -> !report.isQuarantined())
                .flatMap(report ->
                        LostTime.unheard(LostTime.own(report.deployment().lost()), known).stream())
                .toList();
        if (!LostTime.add(state, forgotten)) {
            return false;
        }
        Comparator<LostTime> byEnd = Comparator.comparingLong(LostTime::until);
        long first = Collections.max(forgotten, byEnd).until() + ClusterClock.HISTORY_MICROS;
        long keptUntil = ownOf(state).stream().max(byEnd).map(LostTime::after).orElse(0L);
        HistoryLoss.noticed(
                        term, Math.max(now, first), true, HistoryLoss.of(state).wallMicros())
                .enter(state, keptUntil);
        return true;
    }

    /**
     * The lost blocks may have taken back the rows that are still lent, and their borrowers have then forgotten the new values. Any frame
     * since such a loan may have shown those. If the group has ended one on its old disks, it no longer knows when that began.
     */
    static void includeLoans(WritableRows state, long noticedAt) {
        long lentAt = Loan.all(state).stream()
                .filter(Loan::exclusive)
                .mapToLong(Loan::stamp)
                .min()
                .orElse(Long.MAX_VALUE);
        var _ = LostTime.add(
                state,
                ownOf(state).stream()
                        .filter(time -> time.until() >= noticedAt)
                        .map(time -> time.lentAt(LateReturns.anyBetween(state, time.after(), noticedAt) ? 0 : lentAt))
                        .toList());
    }

    /** For a group whose loss all have heard of: marks the part of it, if any, whose tokens they all refuse as well. */
    static void noteShared(Collection<RecoveryReport> others, WritableRows state, long noticedAt) {
        List<List<LostTime>> theirs =
                others.stream().map(report -> report.deployment().lost()).toList();
        var _ = LostTime.add(
                state,
                ownOf(state).stream()
                        .filter(time -> !others.isEmpty() && time.until() > noticedAt)
                        .flatMap(time -> Stream.ofNullable(time.sharedWith(theirs)))
                        .toList());
    }

    /** Returns whether all the others have heard. If not, it gives them more time where that is up. */
    boolean isHeardBy(Collection<RecoveryReport> others, WritableRows state, long noticedAt, long now) {
        List<LostTime> unheard = ownOf(state).stream()
                .filter(time -> time.until() >= noticedAt)
                .filter(time -> !others.stream()
                        .allMatch(report ->
                                time.elsewhere(true).isAmong(report.deployment().lost())))
                .toList();
        List<LostTime> longer = unheard.stream()
                .filter(time -> time.until() <= now)
                .map(time -> time.until(now + leadMicros))
                .toList();
        if (LostTime.add(state, longer)) {
            leadMicros = Math.min(2 * leadMicros, LONGEST_LEAD_MICROS);
        }
        return unheard.isEmpty();
    }

    private static List<LostTime> ownOf(Rows state) {
        return LostTime.own(Deployment.of(state.get(Deployment.key())).lost());
    }
}
