package dev.stillframe.core.group.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The links are sound here, and each replica is simply told whom to take for ill. */
class IllLeaderTest {
    private final Group group = Group.running(3);

    @Test
    void itsFollowersReplaceItWithoutItsHelp() {
        group.machine(1).thinksIll = 1;
        group.machine(2).thinksIll = 1;

        group.work(200);

        assertThat(group.leaderIndex()).isEqualTo(1);
        group.work(10_000);
        assertThat(group.referee.elections()).isEqualTo(2);
    }

    @Test
    void oneFollowerAloneCannot() {
        group.machine(1).thinksIll = 1;

        group.work(5_000);

        assertThat(group.referee.elections()).isOne();
    }

    @Test
    void itIsFollowedAgainIfNoOtherCanBeElected() {
        group.machine(2).kill();
        group.machine(1).thinksIll = 1;

        group.work(50);

        assertThat(group.millisToCommit()).isLessThan(500);
        assertThat(group.referee.elections()).isOne();
    }

    @Test
    void replicasThatEachDoubtOnlyThemselvesDoNotPassTheLeadBackAndForth() {
        group.machine(0).thinksIll = 1;
        group.machine(1).thinksIll = 2;
        group.work(1_000);
        assertThat(group.leaderIndex()).isEqualTo(2);

        group.machine(2).thinksIll = 4;
        group.work(5_000);

        assertThat(group.referee.elections()).isLessThan(4);
        assertThat(group.millisToCommit()).isLessThan(50);
    }

    @Test
    void aGroupThatTakesAllItsReplicasForIllStillElectsOne() {
        group.machines.forEach(each -> each.thinksIll = -1);
        group.machine(0).kill();

        assertThat(group.millisToCommit()).isLessThan(1_000);
    }
}
