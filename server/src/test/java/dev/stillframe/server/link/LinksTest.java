package dev.stillframe.server.link;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.Roster;
import dev.stillframe.cluster.UnknownVersionException;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.server.net.Polling;
import dev.stillframe.server.net.Tls;
import dev.stillframe.server.net.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes on real sockets, both run by the test's thread. */
class LinksTest {
    private static final byte MALFORMED = -1;

    private final Transport transport = new Transport();
    private final int port = FreePorts.find(2);
    private final ClusterConfig config = configOf(new Topology(1, 2));
    private Tls tls = new Tls.Off();
    private final Side a = new Side(0);
    private final Side b = new Side(1);

    @AfterEach
    void close() {
        Polling.close(transport);
    }

    @Test
    void batchesWaitForTheLinkAndRepliesUseIt() {
        b.listen();
        a.send(1);
        a.send(2);
        until(() -> b.batches.size() == 2);
        b.send(3);
        until(() -> a.batches.size() == 1);

        assertThat(b.batches).containsExactly(new byte[] {1}, new byte[] {2});
    }

    @Test
    void aLaterVersionIsHeardOfAheadOfAnyBatchUnderIt() {
        b.listen();
        a.send(1);
        until(() -> b.batches.size() == 1);

        a.links.take(config.roster().atVersion(Version.NEWEST + 1));
        a.send(2);
        until(() -> !b.outdated.isEmpty() && a.downs > 0);

        assertThat(b.outdated.getFirst()).contains("is at version " + (Version.NEWEST + 1));
        assertThat(b.batches).containsExactly(new byte[] {1});
    }

    @Test
    void aSiblingIsDialledAtItsLastAddressWhileLookUpsHang() {
        var answering = new AtomicBoolean(true);
        Executor resolver = lookUp -> {
            if (answering.get()) {
                lookUp.run();
            }
        };
        Links links = linksOf(config, 0, resolver, a);
        links.sweep();
        answering.set(false);
        b.listen();

        links.send(1, new byte[] {7}, 1);
        until(() -> !b.batches.isEmpty());

        assertThat(b.batches).containsExactly(new byte[] {7});
    }

    @Test
    void aPeerIsDialledAgainAfterALookUpGotNoThread() {
        var threads = new AtomicBoolean(false);
        Executor resolver = lookUp -> {
            if (!threads.get()) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            lookUp.run();
        };
        Links links = linksOf(config, 0, resolver, a);
        b.listen();
        links.send(1, new byte[] {7}, 1);
        until(() -> a.downs > 0);
        threads.set(true);

        links.send(1, new byte[] {8}, 1);
        until(() -> !b.batches.isEmpty());

        assertThat(b.batches).contains(new byte[] {8});
    }

    @Test
    void theLargestBatchArrives() {
        byte[] batch = new byte[Link.MAX_BATCH_BYTES];
        new SplittableRandom(1).nextBytes(batch);
        batch[0] = 0;
        b.listen();

        a.links.send(1, batch, batch.length);
        until(() -> !b.batches.isEmpty());

        assertThat(Arrays.equals(b.batches.getFirst(), batch)).isTrue();
    }

    @Test
    void underTlsSmallBatchesKeepTheirPlaceBehindOneThatFillsTheSocket(@TempDir Path folder) {
        ClusterFolder cluster = withTls(folder);
        tls = Tls.of(cluster.node(0));
        Side sender = new Side(0);
        tls = Tls.of(cluster.node(1));
        Side receiver = new Side(1);
        receiver.listen();
        sender.send(1);
        until(() -> receiver.batches.size() == 1);
        byte[] large = new byte[12 << 20];
        new SplittableRandom(1).nextBytes(large);
        large[0] = 0;

        for (int round = 1; round <= 2; round++) {
            receiver.batches.clear();
            sender.send(2);
            sender.links.send(1, large, large.length);
            sender.send(3);
            assertThat(sender.links.gauges().get(Gauge.LINK_BACKLOG_BYTES)).isPositive();
            until(() -> receiver.batches.size() == 3);

            assertThat(receiver.batches.stream().map(Arrays::hashCode))
                    .containsExactly(
                            Arrays.hashCode(new byte[] {2}), Arrays.hashCode(large), Arrays.hashCode(new byte[] {3}));
            assertThat(sender.links.gauges().get(Gauge.LINK_BACKLOG_BYTES)).isZero();
        }
    }

    /** Later dials may resume a session, in which no certificate is shown. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCertificateThatWasRotatedAwayIsRefusedAtEveryDial(boolean byTheDialler, @TempDir Path folder)
            throws IOException {
        ClusterFolder cluster = withTls(folder);
        Files.writeString(cluster.node(byTheDialler ? 0 : 1).path().resolve("tls.oldest"), "1");
        tls = Tls.of(cluster.node(0));
        Side sender = new Side(0);
        tls = Tls.of(cluster.node(1));
        Side receiver = new Side(1);
        receiver.listen();

        for (int dial = 0; dial < 4; dial++) {
            int downs = sender.downs;
            sender.send(1);
            until(() -> sender.downs > downs || !receiver.batches.isEmpty());
        }

        assertThat(receiver.batches).isEmpty();
    }

    /** It has cluster.key, and says what the rightful holder of the seat would. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0, true", "0, 1, 1, false", "0, 1, 2, false", "1, 0, 0, false"})
    void onlyTheLatestHolderOfASeatsCertificateIsHeard(
            int certified, int knownGeneration, int claimedGeneration, boolean heard, @TempDir Path folder) {
        ClusterFolder cluster = withTls(folder);
        tls = Tls.of(cluster.node(1));
        Side receiver = new Side(1, replaced(knownGeneration));
        tls = Tls.of(cluster.node(certified));
        Side sender = new Side(0, replaced(claimedGeneration));
        receiver.listen();

        sender.send(1);
        until(() -> sender.downs > 0 || !receiver.batches.isEmpty());

        assertThat(receiver.batches).hasSize(heard ? 1 : 0);
        assertThat(receiver.membership.member(0).generation()).isEqualTo(knownGeneration);
    }

    private ClusterConfig replaced(int times) {
        Member old = config.member(0);
        var holder = new Member(
                0,
                old.id(),
                old.host(),
                old.httpPort(),
                old.linkPort(),
                null,
                old.publicKey(),
                nCopies(times, new byte[32]));
        return config.with(new Roster(config.topology(), List.of(holder, config.member(1))));
    }

    private ClusterFolder withTls(Path folder) {
        return ClusterPlan.loopback(1, 2, port).withTls().create(folder);
    }

    @Test
    void aRefusalIsReportedAndThePeerIsReachedOnceItIsUp() {
        a.send(1);
        until(() -> a.downs > 0);
        b.listen();
        a.send(2);
        until(() -> !b.batches.isEmpty());

        assertThat(b.batches).containsExactly(new byte[] {2});
    }

    @Test
    void crossedDialsLoseNothingAndAreNoFailure() {
        a.listen();
        b.listen();
        for (int round = 1; round <= 5; round++) {
            int expected = round;
            a.send(round);
            b.send(round);
            a.links.sweep();
            b.links.sweep();
            until(() -> a.batches.size() == expected && b.batches.size() == expected);
        }

        assertThat(a.downs + b.downs).isZero();
    }

    @Test
    void anIdleLinkClosesAndIsNoFailure() {
        b.listen();
        a.send(1);
        until(() -> b.batches.size() == 1);

        IntStream.range(0, 100).forEach(_ -> a.links.sweep());
        until(() -> b.links.gauges().get(Gauge.LINKS) == 0);
        a.send(2);
        until(() -> b.batches.size() == 2);

        assertThat(a.downs + b.downs).isZero();
    }

    @Test
    void aMalformedBatchBreaksTheLinkAndBothEndsHear() {
        b.listen();
        a.send(MALFORMED);
        a.send(1);
        until(() -> a.downs == 1 && b.downs == 1);

        assertThat(b.batches).isEmpty();
    }

    @Test
    void aPeerThatDoesNotReadCostsBoundedMemory() {
        b.listen();
        a.send(1);
        until(() -> b.batches.size() == 1);

        byte[] batch = new byte[1 << 20];
        IntStream.range(0, 100).forEach(_ -> a.links.send(1, batch, batch.length));

        assertThat(a.links.gauges().get(Gauge.LINK_BATCHES_DROPPED)).isGreaterThan(50);
    }

    @Test
    void soDoManyPeersThatAreEachSentOneLargeBatch() {
        Links links = linksOf(configOf(new Topology(16, 3)), 0, _ -> {}, a);
        byte[] batch = new byte[4 << 20];

        IntStream.range(3, 47).forEach(node -> links.send(node, batch, batch.length));
        assertThat(links.gauges().get(Gauge.LINK_BACKLOG_BYTES)).isBetween(64L << 20, 68L << 20);

        long dropped = links.gauges().get(Gauge.LINK_BATCHES_DROPPED);
        links.send(1, batch, batch.length);
        links.send(47, batch, 100);
        assertThat(links.gauges().get(Gauge.LINK_BATCHES_DROPPED))
                .as("a sibling's batch, and a small one, still go")
                .isEqualTo(dropped);
    }

    @Test
    void stalledPeersOfOtherGroupsDoNotCostASiblingItsBatches() {
        Links links = linksOf(configOf(new Topology(7, 7)), 0, _ -> {}, a);
        byte[] batch = new byte[4 << 20];
        IntStream.range(7, 49).forEach(node -> links.send(node, batch, batch.length));
        long dropped = links.gauges().get(Gauge.LINK_BATCHES_DROPPED);

        links.send(1, batch, 300_000);
        links.send(1, batch, 300_000);
        assertThat(links.gauges().get(Gauge.LINK_BATCHES_DROPPED)).isEqualTo(dropped);

        IntStream.range(0, 200).forEach(i -> links.send(1 + i % 6, batch, 300_000));
        assertThat(links.gauges().get(Gauge.LINK_BACKLOG_BYTES))
                .as("the siblings' own share is bounded too")
                .isLessThan((68L + 17) << 20);
    }

    @Test
    void delayedBatchesKeepTheirOrderAndDroppedOnesNeverCome() {
        var faulty = new FaultyInbox(new Membership(config, _ -> true), 0, transport.loop(), b);

        faulty.inject(Faults.dropping(List.of("g0-r0")));
        faulty.receive(0, new byte[] {1}, 1);
        faulty.inject(Faults.delay(Map.of("g0-r0", 50)));
        faulty.receive(0, new byte[] {2}, 1);
        faulty.inject(Faults.NONE);
        faulty.receive(0, new byte[] {3}, 1);
        assertThat(b.batches).isEmpty();
        until(() -> b.batches.size() == 2);

        assertThat(b.batches).containsExactly(new byte[] {2}, new byte[] {3});
    }

    @Test
    void aLaterEpochArrivesAheadOfTheBatchThatFollowsIt() {
        b.listen();
        a.send(1);
        until(() -> b.batches.size() == 1);

        a.links.announce(configOf(NextEpoch.setReader(config.topology(), 1, true))
                .roster()
                .toBytes());
        a.send(2);
        until(() -> b.batches.size() == 2);

        assertThat(b.epochs).containsExactly(0L, 1L);
    }

    private ClusterConfig configOf(Topology topology) {
        List<Member> members = IntStream.range(0, topology.nodes())
                .mapToObj(node -> new Member(
                        node,
                        "g" + topology.groupOf(node) + "-r" + topology.replicaOf(node),
                        "127.0.0.1",
                        1 + node,
                        port + node % 2,
                        null,
                        new byte[32],
                        List.of()))
                .toList();
        return new ClusterConfig(topology, false, Limits.DEFAULTS, members, List.of());
    }

    private Links linksOf(ClusterConfig cluster, int self, Executor resolver, Inbox inbox) {
        return linksOf(new Membership(cluster, _ -> true), self, resolver, inbox);
    }

    private Links linksOf(Membership membership, int self, Executor resolver, Inbox inbox) {
        return new Links(membership, self, () -> Secrets.of(new byte[32]), 256 << 20, transport, tls, resolver, inbox);
    }

    private void until(BooleanSupplier condition) {
        Polling.until(transport, condition);
    }

    private final class Side implements Inbox {
        final List<byte[]> batches = new ArrayList<>();
        final List<Long> epochs = new ArrayList<>();
        final List<String> outdated = new ArrayList<>();
        final Membership membership;
        final int self;
        final Links links;
        int downs;

        Side(int self) {
            this(self, config);
        }

        Side(int self, ClusterConfig cluster) {
            this.membership = new Membership(cluster, _ -> true);
            this.self = self;
            this.links = linksOf(membership, self, Runnable::run, this);
        }

        void listen() {
            links.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), port + self));
        }

        void send(int value) {
            links.send(1 - self, new byte[] {(byte) value}, 1);
        }

        @Override
        public void receive(int node, byte[] batch, int length) {
            if (batch[0] == MALFORMED) {
                throw new MalformedException("as the test asked");
            }
            batches.add(Arrays.copyOf(batch, length));
            epochs.add(membership.topology().epoch());
        }

        @Override
        public void outdated(UnknownVersionException why) {
            outdated.add(why.getMessage());
        }

        @Override
        public void linkDown(int node) {
            downs++;
        }
    }
}
