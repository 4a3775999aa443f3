package dev.stillframe.core.runtime.frame;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.host.StillHost;
import dev.stillframe.core.runtime.node.Node;
import org.junit.jupiter.api.Test;

/** The leader of g0 since 10 s, with g1 and g2 beside it. Times and stamps are in milliseconds, with the default limits. */
class HoldTest {
    private static final Topology TOPOLOGY = new Topology(3, 1);

    private final StillHost host = new StillHost();
    private final Node node =
            Node.of(new Settings(TOPOLOGY, 0, Limits.DEFAULTS, new byte[1], new byte[1], 1 << 20), host);
    private final SealTable table = new SealTable(node, new Leaders(node.settings()));
    private final Hold hold = leadFrom(10_000);

    @Test
    void aReplyWaitsForTheSealOfEveryGroupItsOwnIncluded() {
        seal(10_005, 1, 2);
        assertThat(release(10_005)).isFalse();
        seal(10_010, 0, 1);
        assertThat(release(10_005)).isTrue();
        assertThat(release(10_010)).isFalse();
        seal(10_010, 2);
        assertThat(release(10_010)).isTrue();
        assertThat(hold.draft(1).exceptions()).isEmpty();
    }

    @Test
    void aGroupIsWaitedForUntilItIsAsLateAsTheHoldLimit() {
        runUntil(11_000, 0, 1, 2);
        runUntil(11_500, 0, 1);
        assertThat(release(11_005)).isFalse();
        assertThat(hold.silentGroups()).isEmpty();

        runUntil(11_505, 0, 1);

        assertThat(release(11_505)).isTrue();
        assertThat(hold.silentGroups()).containsExactly(2);
    }

    @Test
    void aSilentGroupExcusesNoGroupThatIsMerelySlow() {
        runUntil(12_000, 0, 1);
        runUntil(12_400, 0);
        assertThat(release(12_000)).isTrue();
        assertThat(release(12_005)).isFalse();
    }

    @Test
    void aNewLeaderListensForHalfOfTheHoldLimitAndDoubtsAllThatItInherited() {
        runUntil(10_245, 0, 1);
        assertThat(release(10_000)).isFalse();
        assertThat(hold.draft(1).doubtOf(1)).isEqualTo(10_000_000);
        runUntil(10_250, 0, 1);
        assertThat(release(10_000)).isTrue();
    }

    @Test
    void aJumpOfTheClockMakesNoGroupLookSilent() {
        runUntil(11_000, 0, 1, 2);
        seal(3_600_000, 0);
        runUntil(11_300);
        assertThat(hold.silentGroups()).isEmpty();
        assertThat(release(11_005)).isFalse();
    }

    @Test
    void onlyAReplyThatWentOutLeavesADoubtAndOnlyWithTheSilentGroup() {
        runUntil(11_000, 0, 1, 2);
        runUntil(12_000, 0, 1);
        assertThat(hold.draft(1).doubtOf(2)).isEqualTo(10_000_000);

        release(11_900);

        OrderReport word = hold.draft(2);
        assertThat(word.exceptions()).containsExactly(new OrderReport.Lag(2, 11_000_000, 11_900_000));
        assertThat(word.heardOf(1)).isEqualTo(12_000_000);
        assertThat(word.doubtOf(1)).isEqualTo(10_000_000);
        Encoder out = new Encoder();
        word.write(out, 13_000_000);
        assertThat(OrderReport.read(new Decoder(out.toBytes()), 13_000_000, OrderReport.NONE))
                .isEqualTo(word);
    }

    @Test
    void whatIsReleasedUnheldIsInDoubtWithEveryGroupThatHasYetToSealIt() {
        runUntil(11_000, 0, 1, 2);
        runUntil(11_005, 0, 1);

        hold.releaseUnheld(11_005_000);

        assertThat(hold.draft(1).exceptions()).containsExactly(new OrderReport.Lag(2, 11_000_000, 11_005_000));
    }

    @Test
    void aWordNamesEachGroupWhenAllAreSilent() {
        runUntil(11_000, 0, 1, 2);
        runUntil(12_000, 0);

        assertThat(hold.draft(1).leastHeard(0)).isEqualTo(11_000_000);
        assertThat(hold.draft(2).heardOf(1)).isEqualTo(11_000_000);
    }

    @Test
    void aDoubtOutlastsTheSilence() {
        runUntil(12_000, 0, 1);
        release(11_900);

        runUntil(12_100, 0, 1, 2);

        assertThat(hold.draft(1).exceptions()).isEmpty();
        assertThat(hold.draft(2).doubtOf(2)).isEqualTo(11_900_000);
    }

    private Hold leadFrom(long millis) {
        host.micros = millis * 1000;
        node.timers().refresh();
        return new Hold(node, table, host.micros);
    }

    /** Lets time pass, while these groups seal every five milliseconds. */
    private void runUntil(long millis, int... groups) {
        while (host.micros < millis * 1000) {
            host.micros += 5_000;
            node.timers().refresh();
            seal(host.micros / 1000, groups);
        }
    }

    private void seal(long millis, int... groups) {
        for (int group : groups) {
            table.seal(group, millis * 1000);
        }
        hold.turn(table.sealed(0));
    }

    private boolean release(long millis) {
        return hold.release(millis * 1000);
    }
}
