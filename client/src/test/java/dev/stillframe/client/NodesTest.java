package dev.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodesTest {
    private long nowMs;
    private final Nodes nodes =
            new Nodes(Stream.of("a", "b", "c").map(URI::create).toList(), 0, () -> nowMs * 1_000_000);

    private String picks(int count) {
        return Stream.generate(() -> nodes.pick().address.url().toString())
                .limit(count)
                .collect(Collectors.joining());
    }

    @Test
    void takesNodesInTurn() {
        assertThat(picks(6)).isEqualTo("abcabc");
    }

    @Test
    void aSilentNodeIsTriedByOneCallAtEverLongerIntervals() {
        Nodes.Node a = nodes.pick();
        nodes.silent(a);
        for (long penaltyMs : new long[] {1_000, 2_000, 4_000, 8_000, 16_000, 16_000}) {
            nowMs += penaltyMs - 1;
            assertThat(picks(4)).isEqualTo("bcbc");
            nowMs += 1;
            assertThat(picks(7)).isEqualTo("abcbcbc");
            nodes.silent(a);
        }
        nodes.served(a);
        assertThat(picks(3)).isEqualTo("abc");
    }

    private static Nodes.Listed listed(String url, int weight) {
        return new Nodes.Listed(URI.create(url), weight > 0, weight);
    }

    @Test
    void readersTakeAllCallsByWeightWhileAnyIsWell() {
        nodes.learn(List.of(listed("a", 0), listed("x", 2), listed("y", 1)));
        assertThat(picks(6)).isEqualTo("xyxxyx");

        nodes.overloaded(nodes.pick());
        nodes.silent(nodes.pick());
        assertThat(picks(3)).isEqualTo("xxx");

        nodes.refused(nodes.pick());
        assertThat(picks(3).split("")).containsExactlyInAnyOrder("a", "b", "c");
    }

    @Test
    void aReaderThatHasRestartedIsSoonFoundAndGetsItsShareByDegrees() {
        Nodes.Node restarted = restartedBesideAnother();
        assertThat(picks(320).replace("y", "")).hasSize(10);
        nowMs += 3_000;
        assertThat(picks(320).replace("y", "")).hasSize(40);
        nowMs += 3_000;
        assertThat(picks(320).replace("y", "")).hasSize(160);

        nodes.unreachable(restarted);
        nowMs += 1_000;
        nodes.served(restarted);
        assertThat(picks(320).replace("y", "")).as("after a short absence").hasSize(160);
    }

    @Test
    void aRestartedReaderGetsEveryCallThatNoOtherCanTake() {
        restartedBesideAnother();
        nodes.unreachable(nodes.pick());
        assertThat(picks(4)).isEqualTo("xxxx");
    }

    private Nodes.Node restartedBesideAnother() {
        nodes.learn(List.of(listed("x", 1), listed("y", 1)));
        Nodes.Node restarted = nodes.pick();
        for (int second = 0; second < 20; second++) {
            nodes.unreachable(restarted);
            nowMs += 1_000;
            assertThat(picks(4)).containsOnlyOnce("x");
        }
        nodes.served(restarted);
        return restarted;
    }

    @Test
    void onlyAFewNodesStandInForTheReadersUntilThoseStayAway() {
        nodes.learn(List.of(listed("d", 0), listed("e", 0), listed("x", 1)));
        Nodes.Node reader = nodes.pick();
        nodes.refused(reader);
        nodes.overloaded(nodes.pick());
        assertThat(picks(12).split("")).containsOnly("a", "b", "c");

        nodes.silent(nodes.pick());
        assertThat(picks(12)).contains("d").doesNotContain("e");

        nowMs += 5_000;
        nodes.refused(reader);
        assertThat(picks(20)).contains("d", "e");
    }

    @Test
    void aRefusingNodeIsTriedEverySecond() {
        Nodes.Node a = nodes.pick();
        for (int i = 0; i < 3; i++) {
            nodes.refused(a);
            assertThat(picks(4)).isEqualTo("bcbc");
            nowMs += 1_000;
            assertThat(picks(1)).isEqualTo("a");
        }
    }

    @Test
    void whenAllHaveFailedEachStillGetsItsTurn() {
        for (int i = 0; i < 6; i++) {
            Nodes.Node node = nodes.pick();
            assertThat(node.address.url()).hasToString("abc".substring(i % 3, i % 3 + 1));
            nodes.silent(node);
            nowMs++;
        }
    }

    @Test
    void theReadersOfItsZoneTakeAllCallsUnlessTheyAreSilentOrFull() {
        nodes.learn(List.of(
                new Nodes.Listed(URI.create("a"), false, 0, true),
                listed("x", 1),
                new Nodes.Listed(URI.create("y"), true, 1, true)));
        assertThat(picks(4)).isEqualTo("yyyy");

        Nodes.Node near = nodes.pick();
        nodes.refusedRead(near);
        assertThat(picks(4)).isIn("xyxy", "yxyx");
        nowMs += 100;
        assertThat(picks(4)).isEqualTo("yyyy");

        nodes.silent(near);
        assertThat(picks(4)).isEqualTo("xxxx");
    }
}
