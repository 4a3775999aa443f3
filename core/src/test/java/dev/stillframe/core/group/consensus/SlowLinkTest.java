package dev.stillframe.core.group.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Heartbeats and their replies wait behind a batch that takes seconds to cross its link. */
class SlowLinkTest {
    private final Group group = Group.running(3);

    @Test
    void aLeaderKeepsItsPlaceWhileItsEntryArrives() {
        group.machine(0).input(raft -> raft.propose(new byte[4 << 20]));
        arriveSlowly(letter -> letter.from() == 0, () -> {
            group.machine(1).input(raft -> raft.arriving(0));
            group.machine(2).input(raft -> raft.arriving(0));
        });

        assertThat(group.raft(2).payload(group.raft(2).lastIndex())).hasSize(4 << 20);
        assertThat(group.referee.elections()).isOne();
    }

    @Test
    void soItDoesWhileABatchArrivesFromTheFollowerThatItNeeds() {
        group.machine(2).kill();
        arriveSlowly(letter -> letter.from() == 1, () -> group.machine(0).input(raft -> raft.arriving(1)));

        assertThat(group.referee.elections()).isOne();
    }

    @Test
    void aLeaderWhoseBytesStopIsReplacedWithinASecond() {
        group.isolate(0);
        group.machine(1).input(raft -> raft.arriving(0));
        group.machine(2).input(raft -> raft.arriving(0));

        assertThat(group.millisToCommit()).isLessThan(1_000);
    }

    @Test
    void theBytesOfOneThatHasSteppedDownHoldUpNoElection() {
        group.lost = letter -> letter.message() instanceof Message.Ack;
        group.runUntil(() -> !group.raft(0).isLeader());
        group.heal();
        for (int round = 0; round < 30; round++) {
            group.machine(1).input(raft -> raft.arriving(0));
            group.machine(2).input(raft -> raft.arriving(0));
            group.run(50);
        }

        assertThat(group.leader()).isPresent();
    }

    /** Holds some letters for 5 s, with a hint every 50 ms, and then lets the group settle. */
    private void arriveSlowly(Predicate<Group.Letter> which, Runnable hint) {
        List<Group.Letter> held = new ArrayList<>();
        group.lost = letter -> which.test(letter) && held.add(letter);
        for (int round = 0; round < 100; round++) {
            group.run(50);
            hint.run();
            assertThat(group.raft(0).isLeader()).isTrue();
        }
        group.heal();
        held.forEach(group::deliver);
        group.runUntil(group::isSettled);
    }
}
