package dev.stillframe.core.runtime.frame;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 leads from the tenth second. Nodes 2, 3 and 4 are the timekeepers, and node 1 is that of the next era. */
class PledgeTest {
    private static final long MS = 1_000;
    private static final long INHERITED = 10_000 * MS;
    private static final int GROUPS = 5;
    private static final int[] KEEPERS = {2, 3, 4};

    private final Bench bench = new Bench(GROUPS);
    private final Era era = bench.eraOf(1, KEEPERS);
    private final Era next = bench.eraOf(2, 1);
    private final Bench.Run leader = bench.get(0);

    /** The least stamp that each piece of work could have had. */
    private final List<Long> stamps = new ArrayList<>();

    private Seals seals;
    private long sealed = INHERITED;

    @BeforeEach
    void hear() {
        leader.pass(1);
        leader.node.clock().hear(INHERITED);
        leader.horizon.eras.hear(era, 0);
    }

    @Test
    void aLeaderThatHasLostItsTimekeepersStampsBeyondItsPledge() {
        long pledged = pledge();
        leader.horizon.eras.adopt(next);
        work();
        run(100, KEEPERS);
        assertThat(stamps).isEmpty();
        run(200, KEEPERS);
        assertThat(stamps).containsExactly(pledged + 1);
    }

    @Test
    void oneThatStillReachesThemAsksBothEras() {
        long pledged = pledge();
        leader.horizon.eras.adopt(next);
        bench.get(1).horizon.register().raise(era, pledged - 10, (_, _) -> {});
        bench.deliver(0);
        work();
        run(0);
        assertThat(stamps).containsExactly(pledged - 9);
    }

    @Test
    void aVoucherOfTheNextEraDoesNotKeepThePledge() {
        pledge();
        leader.horizon.eras.adopt(next);
        run(10, KEEPERS);
        seals.admit(new Voucher(next.id(), 0), () -> stamps.add(seals.stampFor(0)));
        assertThat(stamps).isEmpty();
    }

    @Test
    void noPledgeReachesFurtherThanTheNextLeaderExpects() {
        pledge();
        leader.pass(5_000);
        seal(sealed + 1);
        assertThat(leader.horizon.table.attestation(0).pledged()).isEqualTo(sealed + Pledge.LONGEST_MICROS);
    }

    @Test
    void p8WordsOfALeaderWhoseRoundsAreLostDoNotProlongItsPause() {
        pledge();
        seals.admit(() -> stamps.add(seals.stampFor(0)), leader.node.now() + 1_000_000);
        hearOfTimekeepersAfter(600);
        run(170, 1, 2, 3, 4);
        assertThat(stamps).hasSize(1);
    }

    @Test
    void workWithTimeToSpareWaitsLongerWhileOtherNodesReachTheTimekeepers() {
        pledge();
        work();
        hearOfTimekeepersAfter(600);
        hearOfTimekeepersAfter(600);
        hearOfTimekeepersAfter(200);
        assertThat(stamps).isEmpty();
        run(120, 1, 2, 3, 4);
        assertThat(stamps).hasSize(1);
    }

    private void hearOfTimekeepersAfter(int millis) {
        run(millis, 1, 2, 3, 4);
        sealed = leader.node.clock().now();
        leader.horizon.eras.hear(era, sealed);
    }

    @Test
    void aNewLeaderOfThePledgedEraDoesNotWait() {
        succeed(era, 1_000, 9_000, GROUPS, 9_250);
        work();
        run(10);
        assertThat(stamps).hasSize(1);
    }

    @Test
    void oneOfAnotherEraOutwaitsTheLongestPledge() {
        leader.horizon.eras.adopt(next);
        succeed(era, 1_000, 9_000, GROUPS, 9_250);
        assertWaitsUntil(INHERITED + Pledge.LONGEST_MICROS, KEEPERS);
    }

    @Test
    void soDoesOneThatMayHaveMissedAWholeSpell() {
        succeed(era, 1_000, 8_000, GROUPS, 8_250);
        assertWaitsUntil(INHERITED + Pledge.LONGEST_MICROS);
    }

    @Test
    void onceAGroupIsAddedOnlyChangesWait() {
        succeed(era, 1_000, 9_000, GROUPS - 1, 9_250);
        seals.admitChange(() -> stamps.add(seals.stampFor(0)));
        work();
        run(10);
        assertThat(stamps).hasSize(1);
        run(900);
        assertThat(stamps).endsWith(INHERITED + Pledge.LONGEST_MICROS + 1);
    }

    @Test
    void aYoungSpellPassesOnWhatEarlierOnesHavePledged() {
        succeed(era, 9_800, 9_900, GROUPS, 10_500);
        run(10);
        seal(INHERITED + 10 * MS);
        assertThat(leader.horizon.table.attestation(0).until()).isEqualTo(10_500 * MS);
        assertWaitsUntil(10_500 * MS);
    }

    private void assertWaitsUntil(long stamp, int... absent) {
        work();
        run((stamp - leader.node.clock().now()) / MS - 10, absent);
        assertThat(stamps).isEmpty();
        run(20, absent);
        assertThat(stamps).containsExactly(stamp + 1);
    }

    private long pledge() {
        succeed(Era.NONE, 0, 9_999, GROUPS, 9_999);
        run(10);
        leader.pass(2_000);
        seal(leader.node.clock().now());
        assertThat(leader.horizon.table.attestation(0).pledged()).isEqualTo(sealed + 250 * MS);
        return sealed + 250 * MS;
    }

    /** The last leader's attestation is in milliseconds. */
    private void succeed(Era of, long low, long high, int groups, long until) {
        leader.horizon.table.add(0, new Attestation(of.id(), low * MS, high * MS, groups, until * MS, null));
        seals = new Seals(leader.node, leader.horizon, INHERITED);
    }

    private void work() {
        seals.admit(() -> stamps.add(seals.stampFor(0)));
    }

    private void seal(long stamp) {
        sealed = stamp;
        seals.want(stamp);
        run(0);
    }

    private void run(long millis, int... absent) {
        for (long left = millis; left >= 0; left -= 10) {
            for (int step = 0; step < 3; step++) {
                seals.prepareCut(0, 5_000);
                seals.certified(sealed);
                seals.turn();
                bench.deliver(absent);
            }
            leader.pass(Math.min(left, 10));
        }
    }
}
