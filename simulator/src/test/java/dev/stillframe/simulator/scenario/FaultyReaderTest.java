package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Eight groups of three, and three readers that all take pages. The one that suffers is also the feed's relay. */
class FaultyReaderTest {
    private static final int VICTIM = 24;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

            @Service(name = "front") class Front {
                static final Table<Integer, Integer> LAST = Table.of("last", Integer.class, Integer.class);

                @Exposed public static void set(Update cx, int value) { cx.put(LAST, 0, value); }

                @Exposed public static int chase(Update cx, int hops) {
                    int key = 0;
                    for (int hop = 0; hop < hops; hop++) { key += 1 + cx.call(Back::get, key); }
                    return key;
                }

                @Exposed public static int page(Read cx, int key) { return cx.get(LAST, key).orElse(0) + cx.call(Back::get, key); }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                public static int get(Read cx, int key) { return cx.get(ROWS, key).orElse(0); }
            }
            """);

    private final Stage stage = new Stage(JAR, new Topology(8, 3).withReadersApart(3), Limits.DEFAULTS, 256 << 20, 1);
    private final Set<Integer> others = stage.cluster.nodes(node -> node != VICTIM);

    FaultyReaderTest() {
        play(3_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hears late", "is heard late", "freezes", "is cut off"})
    void theOtherReadersLoseNoPage(String fault) {
        switch (fault) {
            case "hears late" -> stage.cluster.network().add(LinkFault.lag(others, Set.of(VICTIM), 3_000_000));
            case "is heard late" -> stage.cluster.network().add(LinkFault.lag(Set.of(VICTIM), others, 3_000_000));
            case "freezes" -> stage.cluster.machine(VICTIM).pause();
            default -> stage.cluster.network().add(LinkFault.cut(Set.of(VICTIM), others));
        }
        List<Stage.Reply> pages = play(5_000);

        assertThat(pages).map(page -> stage.await(page).code()).containsOnly("ok");
        assertThat(pages).map(Stage.Reply::tookMicros).allMatch(micros -> micros < 10_000);
    }

    @Test
    void aReaderThatHasHeardNobodyLagsByTheTimeSinceItsStart() {
        stage.cluster.isolate(node -> node == VICTIM);
        stage.cluster.machine(VICTIM).kill();
        stage.cluster.machine(VICTIM).start();

        stage.runFor(3_000);

        assertThat(stage.cluster.machine(VICTIM).replica().status().lagMs()).isBetween(2_000L, 4_000L);
    }

    @Test
    void aReaderThatHearsNoAnswersSetsFewVotersRunningPages() {
        stage.cluster.network().add(LinkFault.lag(others, Set.of(VICTIM), 3_000_000));
        play(5_000);

        assertThat(stage.cluster.machines().stream()
                        .filter(machine -> machine.node() < VICTIM)
                        .filter(voter -> voter.replica().counters().get(Counter.SUB_READS) > 0)
                        .count())
                .isBetween(1L, 6L);
    }

    @Test
    void readersThatWaitForASlowLeaderOfferNoPageToItOrToItsSuccessor() {
        var shop = new Shoppers(new Topology(2, 7).withReadersApart(2).onSharedNodes(7), 600, 1);
        List<Integer> nodes = shop.cluster.topology().sharedNodes();
        Set<Integer> readers = Set.copyOf(shop.cluster.topology().readers());

        shop.cluster.network().add(LinkFault.lag(Set.of(nodes.getFirst()), readers, 700_000));
        // Busy voters are spared for the first half of this.
        shop.runFor(3_000);

        assertThat(nodes)
                .filteredOn(
                        node -> shop.cluster.machine(node).replica().counters().get(Counter.SUB_READS) > 0)
                .isNotEmpty()
                .doesNotContain(nodes.get(0), nodes.get(1));
    }

    @Test
    void oneThatIsCutOffFromItsGroupGivesARelayedProofBack() {
        var small = new Stage(JAR, new Topology(2, 3).withReaders(List.of(1)), Limits.DEFAULTS, 256 << 20, 1);
        small.runFor(3_000);
        small.cluster.network().add(LinkFault.cut(Set.of(1), Set.of(0, 2)));

        Stage.Reply reply = small.read(3, "front.page", 0, Consistency.FRAME, true);

        assertThat(reply.code()).isEqualTo("ok");
        assertThat(reply.tookMicros()).as("of its deadline of 1 s").isLessThan(800_000);
    }

    @Test
    void oneWhoseLinkToTheSignersIsSlowGivesARelayedProofBack() {
        var small = new Stage(JAR, new Topology(2, 1).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        small.runFor(3_000);
        int signer = small.cluster.machine(0).replica().status().services().get("front");
        small.read(1 - signer, "front.page", 0, Consistency.FRAME, true).result();
        long relayed = small.count(Counter.READS_RELAYED);
        small.cluster.network().add(LinkFault.lag(Set.of(2), Set.of(signer), 2_000_000));

        Stage.Reply reply = small.read(1 - signer, "front.page", 0, Consistency.FRAME, true);

        assertThat(small.count(Counter.READS_RELAYED)).isGreaterThan(relayed);
        assertThat(reply.code()).isEqualTo("ok");
        assertThat(reply.tookMicros()).as("of its deadline of 1 s").isLessThan(500_000);
    }

    @Test
    void oneThatHearsItsLeaderAndTooFewOthersGivesARelayedProofBack() {
        var small = new Stage(JAR, new Topology(1, 5).withReaders(List.of(1)), Limits.DEFAULTS, 256 << 20, 1);
        small.runFor(3_000);
        assertThat(small.cluster.awaitLeader(0).node()).isZero();
        small.cluster.network().add(LinkFault.cut(Set.of(0), Set.of(3, 4)));
        small.cluster.network().add(LinkFault.cut(Set.of(1), Set.of(2, 4)));
        small.runFor(1_500);

        Stage.Reply reply = small.read(0, "front.page", 0, Consistency.FRESH, true);

        assertThat(small.count(Counter.READS_RELAYED)).isPositive();
        assertThat(reply.code()).isEqualTo("ok");
        assertThat(reply.tookMicros()).as("of its deadline of 1 s").isLessThan(500_000);
    }

    @Test
    void anUpdateWaitsForReadersThatAreHeardLateInOnlyOneOfItsRounds() {
        var small = new Stage(JAR, new Topology(2, 1).withReadersApart(2), Limits.DEFAULTS, 256 << 20, 1);
        small.runFor(3_000);
        small.cluster.network().add(LinkFault.lag(Set.of(2, 3), Set.of(0), 350_000));
        List<Stage.Reply> updates = new ArrayList<>();

        for (int ms = 0; ms < 2_000; ms += 20) {
            updates.add(small.startUpdateWithin(1_000, 0, "front.chase", 4));
            small.runFor(20);
        }

        assertThat(updates).map(update -> small.await(update).outcome()).containsOnly("4");
    }

    /** Gives each reader a page every 5 ms, and returns those of the readers that are well. */
    private List<Stage.Reply> play(int millis) {
        List<Stage.Reply> pages = new ArrayList<>();
        for (int step = 0; step < millis / 5; step++) {
            if (step % 4 == 0) {
                stage.startUpdate(VICTIM + step % 3, "front.set", step, null);
            }
            stage.startRead(VICTIM, "front.page", step);
            pages.add(stage.startRead(VICTIM + 1, "front.page", step));
            pages.add(stage.startRead(VICTIM + 2, "front.page", step));
            stage.runFor(5);
        }
        return pages;
    }
}
