package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.frame.Crowd;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.time.Timers;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where the leads of three groups of five go while a crowd of updates lasts. Nodes are named by their replicas' numbers. */
class BusyLeadsTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = Notes.class) @Service(name = "notes", shards = 3) class Notes {
                static final Table<Integer, Integer> NOTES = Table.of("notes", Integer.class, Integer.class).shardedByKey();
                @Exposed public static void put(Update cx, @ShardKey int key) { cx.put(NOTES, key, key); }
                public static int get(Read cx, @ShardKey int key) { return cx.get(NOTES, key).orElse(0); }
                @Exposed public static int all(Read cx, @ShardKey int key) {
                    int sum = 0;
                    for (int each = 0; each < 20; each++) { sum += cx.call(Notes::get, each); }
                    return sum;
                }
                @ReadsOwnService @Exposed
                public static int total(Update cx, @ShardKey int key) { return cx.call(Notes::all, key); }
            }
            """);
    private static final Topology SEPARATE = new Topology(3, 5).withReadersApart(1);
    private static final Topology SHARED = new Topology(3, 5).onSharedNodes(5).withReadersApart(1);

    private final List<Stage.Reply> replies = new ArrayList<>();
    private Stage stage;

    @Test
    void theSuccessorLeadsOneGroupAtATimeUntilItIsWarmAndTheNextReproducesThat() {
        start(SHARED, Version.NEWEST);
        for (int second = 0; second < 30; second++) {
            crowd(1_000);
            assertThat(leaders()).isSubsetOf(0, 1).filteredOn(each -> each == 1).hasSizeLessThan(2);
        }
        assertThat(count(1, Counter.ELECTIONS_WON)).isEqualTo(4);
        assertThat(count(2, Counter.BLOCKS_REPRODUCED)).isGreaterThan(10 * count(3, Counter.BLOCKS_REPRODUCED));

        long terms = terms();
        crowd(10_000);

        assertThat(leaders()).containsOnly(0);
        assertThat(terms()).isEqualTo(terms);
        assertThat(replies).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    @Test
    void leadsAreLentAndReturnWhileSomeOtherNodeHoldsTheTickAtItsLongest() throws ReflectiveOperationException {
        start(SHARED, Version.NEWEST);

        for (int step = 0; step < 90; step++) {
            for (int group = 0; group < 3; group++) {
                Machine each = stage.cluster.awaitLeader(group);
                var horizon = (Horizon) SharedNodesTest.fieldOf(each.replica(), "voter", "replication", "horizon");
                horizon.announce(Crowd.JAMMED, 500_000);
            }
            crowd(200);
        }

        assertThat(count(1, Counter.ELECTIONS_WON)).isGreaterThan(1);
    }

    @Test
    void aLentLeadReturnsThoughBothNodesAreOverHalfBusy() throws ReflectiveOperationException {
        start(SHARED, Version.NEWEST);
        crowd(7_000);
        assertThat(leaders()).contains(1);
        long won = count(0, Counter.ELECTIONS_WON);

        for (int step = 0; step < 120; step++) {
            crowd(40);
            for (int replica : List.of(0, 1)) {
                var timers = (Timers) SharedNodesTest.fieldOf(node(replica), "life", "owner", "timers");
                timers.load().worked(timers.now() - 26_000, timers.now());
            }
        }

        assertThat(count(0, Counter.ELECTIONS_WON)).isEqualTo(won + 1);
    }

    @Test
    void afterAFreezeTheLeadsMoveOnceAndReturnOnlyWhenTheCrowdHasGone() {
        start(SHARED, Version.NEWEST);
        crowd(2_000);
        long won = count(0, Counter.ELECTIONS_WON);

        node(0).pause();
        crowd(700);
        node(0).resume();
        crowd(30_000);

        assertThat(leaders()).containsOnly(1);
        assertThat(count(0, Counter.ELECTIONS_WON)).isEqualTo(won);
        stage.runFor(30_000);
        assertThat(leaders()).containsOnly(0);
    }

    @Test
    void groupsThatWouldWaitLongerFollowTheFirstToReplaceASilentNode() throws ReflectiveOperationException {
        start(SHARED, Version.NEWEST);
        crowd(2_000);
        for (int replica = 1; replica < 5; replica++) {
            expectLateAppends(stage.cluster.group(1).get(replica));
        }
        crowd(200);

        node(0).pause();
        crowd(240);

        assertThat(count(1, Counter.ELECTIONS_WON)).isEqualTo(3);
    }

    @Test
    void readsThatAreStuckForAnElectionAreOfferedToNoVoter() {
        start(SHARED, Version.NEWEST);
        crowd(2_000);

        node(0).pause();
        node(1).pause();

        assertThat(offeredAmidCrowd(1_200)).isZero();
    }

    @Test
    void thoseOfAReaderThatStaysCutOffFromAGroupAre() {
        start(SEPARATE, Version.NEWEST);
        crowd(2_000);

        Set<Integer> group = Set.copyOf(stage.cluster.topology().nodesOf(2));
        stage.cluster.network().add(LinkFault.cut(group, Set.of(reader().node())));

        assertThat(offeredAmidCrowd(3_000)).isPositive();
    }

    @Test
    void aLeaderThatWakesDeposedRunsNoneOfItsUpdatesReads() {
        start(SHARED, Version.NEWEST);
        reader().pause();
        IntStream.range(0, 20).forEach(key -> stage.startUpdate(node(2).node(), "notes.total", key, null));
        stage.runFor(50);

        node(0).pause();
        stage.runFor(700);
        node(0).resume();
        stage.runFor(1_500);

        assertThat(count(1, Counter.UPDATE_READS_TAKEN_BACK)).isPositive();
        assertThat(count(0, Counter.UPDATE_READS_TAKEN_BACK)).isZero();
    }

    @Test
    void aRollingRestartPassesTheLeadsAmongTheFirstThreeNodes() {
        start(SHARED, Version.NEWEST);
        crowd(2_000);
        List<Integer> heads = new ArrayList<>();

        for (int replica = 0; replica < 5; replica++) {
            node(replica).drain();
            crowd(1_000);
            heads.add(leaders().stream().sorted().toList().get(1));
            node(replica).start();
            crowd(3_000);
        }

        assertThat(heads).containsExactly(1, 2, 0, 0, 0);
    }

    @Test
    void aStoppingNodeWaitsForTheNextInLine() {
        start(SHARED, Version.NEWEST);
        crowd(2_000);
        node(1).drive().slowBy(10_000);
        crowd(200);

        node(0).drain();
        crowd(500);

        assertThat(leaders()).containsOnly(1);
    }

    @Test
    void aColdNodeThatWinsByALongerLogPassesTheLeadsStraightOn() {
        start(SHARED, Version.NEWEST);
        crowd(2_000);
        stage.cluster.network().add(LinkFault.cutOneWay(Set.of(node(0).node()), Set.of(node(1).node())));
        crowd(60);

        node(0).kill();
        crowd(500);

        assertThat(count(2, Counter.ELECTIONS_WON) + count(3, Counter.ELECTIONS_WON))
                .isPositive();
        assertThat(leaders()).containsOnly(1);
    }

    @Test
    void aNodeThatIsStarvedOfCoresHandsAllItsLeadsToTheNext() {
        start(SHARED, Version.NEWEST);
        crowd(2_000);

        node(0).processor().slowTo(2_000, 8_000);
        crowd(5_000);

        assertThat(leaders()).containsOnly(1);
    }

    @Test
    void noLeadMovesWhileEveryNodeWaitsForCores() {
        start(SHARED, Version.NEWEST);
        crowd(2_000);
        long terms = terms();

        node(0).processor().slowTo(6_000, 4_000);
        IntStream.range(1, 5).forEach(replica -> node(replica).processor().slowTo(600, 400));
        crowd(10_000);

        assertThat(terms()).isEqualTo(terms);
    }

    @Test
    void aSeparateNodeThatHasRestartedIsHandedTheLeadOnlyWhenTheCrowdHasGone() {
        start(SEPARATE, Version.NEWEST);
        crowd(2_000);

        node(0).kill();
        crowd(1_000);
        node(0).start();
        crowd(10_000);

        assertThat(leaders()).containsExactly(1, 1, 2);
        stage.runFor(30_000);
        assertThat(leaders()).containsExactly(0, 1, 2);
    }

    @Test
    void untilAnUpgradeSharedNodesKeepToTheLineThatTheLastReleaseKnows() {
        start(SHARED, Version.SEVEN - 1);
        crowd(2_000);

        node(0).pause();
        crowd(700);
        node(0).resume();
        crowd(15_000);
        long terms = terms();
        crowd(8_000);

        assertThat(leaders()).containsOnly(0);
        assertThat(terms()).isEqualTo(terms);
    }

    private static void expectLateAppends(Machine follower) throws ReflectiveOperationException {
        Object member = SharedNodesTest.fieldOf(follower.replica(), "voter", "replication", "raft", "member");
        Method note = member.getClass().getDeclaredMethod("notePeerWasLate", long.class);
        note.setAccessible(true);
        note.invoke(member, 200_000);
    }

    private Machine reader() {
        return stage.cluster.machine(stage.cluster.topology().readers().getFirst());
    }

    /** Sends a fresh read of every group each 40 ms, and returns how many the reader has ever offered to other nodes. */
    private long offeredAmidCrowd(int forMillis) {
        for (int passed = 0; passed < forMillis; passed += 40) {
            var read = new Request(
                    false,
                    "notes",
                    "all",
                    "0".getBytes(UTF_8),
                    null,
                    0,
                    Consistency.FRESH,
                    null,
                    false,
                    false,
                    Request.ANONYMOUS,
                    true);
            reader().submit(read, _ -> {});
            crowd(40);
        }
        return reader().replica().counters().get(Counter.READS_RELAYED);
    }

    private void start(Topology topology, int version) {
        var cluster = new SimulatedCluster(topology, Limits.DEFAULTS, 256 << 20, 1);
        cluster.machines().forEach(machine -> machine.beginAt(version));
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(JAR, 1);
        stage = new Stage(cluster);
        stage.runFor(6_000);
    }

    private void crowd(int forMillis) {
        for (int passed = 0; passed < forMillis; passed += 4) {
            replies.add(stage.startUpdate(reader().node(), "notes.put", replies.size() % 100, null));
            stage.runFor(4);
        }
    }

    /** The process of a replica of the first group. */
    private Machine node(int replica) {
        return stage.cluster.group(0).get(replica).holder();
    }

    private List<Integer> leaders() {
        Topology topology = stage.cluster.topology();
        return topology.groupNumbers().stream()
                .map(group ->
                        topology.replicaOf(stage.cluster.awaitLeader(group).node()))
                .toList();
    }

    private long terms() {
        return stage.cluster.topology().groupNumbers().stream()
                .mapToLong(group ->
                        stage.cluster.awaitLeader(group).replica().status().term())
                .sum();
    }

    private long count(int replica, Counter counter) {
        return stage.cluster.topology().groupNumbers().stream()
                .mapToLong(group -> stage.cluster
                        .group(group)
                        .get(replica)
                        .replica()
                        .counters()
                        .get(counter))
                .sum();
    }
}
