package dev.stillframe.core.runtime.frame;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 leads from the stamp 100, node 1 stands for all other groups, and nodes 2, 3 and 4 are the timekeepers. */
class SealsTest {
    private static final int[] KEEPERS = {2, 3, 4};

    private final Bench bench = new Bench(5);
    private final Era era = bench.eraOf(1, KEEPERS);
    private final Bench.Run leader = bench.get(0);
    private final Seals seals = succeed(new Attestation(Era.ALONE, 0, 99, 5, 99, null), 100);
    private final List<String> done = new ArrayList<>();
    private long sealed = 100;

    @BeforeEach
    void enter() {
        leader.horizon.eras.hear(era, 0);
        run(10);
    }

    @Test
    void workIsStampedAboveWhatWasStoredBeforeItArrived() {
        storeElsewhere(900);
        seals.admit(() -> done.add("work"));
        assertThat(done).isEmpty();

        run(10);
        assertThat(done).containsExactly("work");
        assertThat(seals.stampFor(200)).isEqualTo(901);
    }

    @Test
    void aVoucherOfItsEraStandsInForARound() {
        seals.admit(new Voucher(era.id(), 900), () -> done.add("vouched"));
        seals.admit(new Voucher(era.id() + 1, 900), () -> done.add("of another era"));
        seals.admit(Voucher.NONE, () -> done.add("from a group that is alone"));
        assertThat(done).containsExactly("vouched");
        assertThat(seals.stampFor(200)).isEqualTo(901);
        assertThat(seals.voucher()).isEqualTo(new Voucher(era.id(), 900));
    }

    @Test
    void aGroupThatIsAloneGivesNoVoucher() {
        goAlone();
        assertThat(seals.voucher()).isEqualTo(Voucher.NONE);
    }

    @Test
    void aRoundDoesNotServeWorkThatArrivesAfterItBegan() {
        seals.admit(() -> done.add("early"));
        leader.pass(10);
        turn();
        bench.flush();
        seals.admit(() -> done.add("late"));

        bench.deliver();
        turn();
        assertThat(done).containsExactly("early");
    }

    @Test
    void aReplyAHandoverAndAWordWaitForTheStore() {
        commit(200);
        seals.whenReleased(() -> done.add("handover"), 200);
        run(10, KEEPERS);
        assertThat(seals.release(200)).isFalse();
        assertThat(done).isEmpty();
        assertThat(attestation().high()).isEqualTo(100);

        run(50);
        assertThat(seals.release(200)).isTrue();
        assertThat(done).containsExactly("handover");
        assertThat(attestation().high()).isEqualTo(200);
    }

    @Test
    void aNewLeaderVouchesForNothingOfTheLast() {
        assertThat(attestation().era()).isEqualTo(era.id());
        assertThat(attestation().low()).isEqualTo(100);
    }

    @Test
    void aGroupThatMayHaveLostBlocksDatesNoFrameByItsOldSeal() {
        long lostFrame = 500;
        leader.node.clock().hear(900);
        seals.dateNothingOlderThanNow();
        seals.receive(new Ask(1, Ask.Kind.CONFIRM, 0, 7));
        run(50);
        assertThat(bench.confirmations).isEmpty();

        commit(leader.node.clock().now());
        run(50);
        assertThat(bench.confirmations).singleElement().matches(answer -> answer.stamp() > lostFrame);
    }

    @Test
    void p8WithoutTimekeepersItGoesOnAloneAndVouchesForNothing() {
        goAlone();

        assertThat(done).containsExactly("work");
        assertThat(seals.release(200)).isTrue();
        assertThat(attestation().era()).isEqualTo(Era.ALONE);
        assertThat(seals.warnings()).anyMatch(warning -> warning.contains("no timekeepers"));
    }

    @Test
    void p8WorkThatHasOutwaitedItsRoundStartsThoughEveryProbeReturnsAtOnce() {
        seals.admit(() -> done.add("work"));
        run(800);

        assertThat(done).containsExactly("work");
        assertThat(seals.warnings()).noneMatch(warning -> warning.contains("no timekeepers"));
    }

    @Test
    void itReturnsAboveAllThatItHasMissed() {
        goAlone();
        storeElsewhere(900);
        run(100);
        run(10);
        commit(1_000);
        run(10);

        assertThat(attestation().low()).isEqualTo(901);
    }

    @Test
    void aLeaderThatNotEvenItsSharedNodeAnswersNamesNoEra() {
        Bench.Run held = new Bench(new Topology(2, 1).onSharedNodes(1)).get(0);
        var term = new Seals(held.node, held.horizon, 100);
        for (int step = 0; step < 20; step++) {
            held.pass(100);
            term.certified(100);
        }
        assertThat(term.warnings()).anyMatch(warning -> warning.contains("no timekeepers"));
        assertThat(held.horizon.eras.highest()).isEqualTo(Era.NONE);
    }

    private Seals succeed(Attestation last, long inherited) {
        leader.horizon.table.add(0, last);
        return new Seals(leader.node, leader.horizon, inherited);
    }

    private void goAlone() {
        seals.admit(() -> done.add("work"));
        for (int step = 0; step < 8; step++) {
            run(100, 1, 2, 3, 4);
        }
        commit(200);
    }

    private void storeElsewhere(long stamp) {
        bench.get(1).horizon.register().raise(era, stamp, (_, _) -> {});
        bench.deliver(0);
    }

    private void commit(long tick) {
        sealed = seals.stampFor(tick);
        seals.want(sealed);
        turn();
    }

    private void run(long millis, int... absent) {
        leader.pass(millis);
        for (int step = 0; step < 2; step++) {
            turn();
            bench.deliver(absent);
        }
        turn();
    }

    private void turn() {
        seals.prepareCut(0, 5_000);
        seals.certified(sealed);
        seals.turn();
    }

    private Attestation attestation() {
        return leader.horizon.table.attestation(0);
    }
}
