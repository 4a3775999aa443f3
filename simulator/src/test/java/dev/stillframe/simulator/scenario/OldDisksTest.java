package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A group's only disk goes back to a copy. Its messages must be right whether or not another group tells it so. */
class OldDisksTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Orders.class, Stock.class}) class Shop {}
            class Notes {
                static void add(Update cx, Table<Integer, Integer> notes, int n) { cx.put(notes, all(cx, notes).size(), n); }
                static List<Integer> all(Update cx, Table<Integer, Integer> notes) {
                    return cx.scan(notes, null, null, 1000).stream().map(Row::value).toList();
                }
            }
            @Service(name = "orders") class Orders {
                static final Table<Integer, Integer> HEARD = Table.of("heard", Integer.class, Integer.class);
                @Exposed public static void send(Update cx, int n) { cx.send(Stock::take, n); }
                @Exposed public static void ask(Update cx, int n) { cx.send(Stock::echo, n, Orders::hear, n); }
                public static void hear(Update cx, Integer n, Outcome<Integer> outcome) { Notes.add(cx, HEARD, n); }
                @Exposed public static List<Integer> heard(Update cx) { return Notes.all(cx, HEARD); }
            }
            @Service(name = "stock") class Stock {
                static final Table<Integer, Integer> GOT = Table.of("got", Integer.class, Integer.class);
                public static void take(Update cx, int n) { if (n < 0) { throw new IllegalStateException("no " + n); } Notes.add(cx, GOT, n); }
                public static Integer echo(Update cx, int n) { take(cx, n); return n; }
                @Exposed public static List<Integer> got(Update cx) { return Notes.all(cx, GOT); }
            }
            """);

    private static final int SENDER = 0;
    private static final int RECEIVER = 1;

    private final Stage stage = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 64 << 20, 1).withoutWitnesses();
    private final SimulatedCluster cluster = stage.cluster;

    @Test
    void aSendersNewMessagesRunAndTheOperatorIsTold() {
        send(1);
        MemoryDisk copy = copy(SENDER);
        send(2, 3);
        assertThat(stage.warnings()).isEmpty();
        goBack(SENDER, copy);

        send(11, 12, 13);

        assertThat(got()).isEqualTo("[1,2,3,11,12,13]");
        assertThat(stage.warnings())
                .singleElement()
                .asString()
                .contains("orders has lost updates", "messages 2 to 3 to stock");
    }

    @Test
    void aReceiverWaitsForNoMessageThatItsSenderHasForgotten() {
        send(1);
        MemoryDisk copy = copy(RECEIVER);
        send(2, 3);
        goBack(RECEIVER, copy);

        send(11);

        assertThat(got()).isEqualTo("[1,11]");
        assertThat(stage.warnings())
                .singleElement()
                .asString()
                .contains("stock has lost updates", "messages 2 to 3 from orders");
    }

    @Test
    void theMessagesThatWaitInACopyRunOnceHoweverOftenItReturns() {
        cut(SENDER, RECEIVER);
        send(1, 2);
        MemoryDisk copy = copy(SENDER);
        cluster.network().heal();
        for (int n : new int[] {11, 21, 31}) {
            send(n);
            goBack(SENDER, copy);
        }

        send(41);

        assertThat(got()).isEqualTo("[1,2,11,21,31,41]");
    }

    @Test
    void soTheyDoIfTheCopyIsOlderThanEveryRunThatTheReceiverLists() {
        cut(RECEIVER, SENDER);
        send(1);
        MemoryDisk copy = copy(SENDER);
        cluster.network().heal();
        for (int n = 2; n <= 20; n++) {
            var _ = copy(SENDER);
            send(n);
        }
        goBack(SENDER, copy);

        send(21);

        assertThat(got())
                .isEqualTo(
                        IntStream.rangeClosed(1, 21).boxed().toList().toString().replace(" ", ""));
    }

    @Test
    void thoseOfACopyOfAStoppedGroupNeedNoOperator() {
        cut(RECEIVER, SENDER);
        send(1, 2);
        MemoryDisk copy = copy(SENDER);
        cluster.network().heal();
        send(3);
        goBack(SENDER, copy);

        send(11);

        assertThat(got()).isEqualTo("[1,2,3,11]");
        assertThat(failed(RECEIVER)).doesNotContain("orders:stock");
    }

    @Test
    void aMessageIsKeptIfTheCopyIsOlderThanEveryListedRunAndSoIsTheClock() {
        MemoryDisk copy = copy(SENDER);
        for (int n = 1; n <= 20; n++) {
            var _ = copy(SENDER);
            send(n);
        }
        String before = got().replace("]", "");
        cluster.machine(RECEIVER).kill();
        cluster.machines().forEach(machine -> machine.clocks().misset(-3_600_000_000L));
        goBack(SENDER, copy);
        stage.runFor(10_000);
        send(21, 22);

        cluster.machine(RECEIVER).start();
        stage.runFor(5_000);

        assertThat(failed(RECEIVER)).contains("orders:stock:1", "orders:stock:2", "may have run already");
        retry();
        assertThat(got()).isEqualTo(before + ",21,22]");
    }

    /** One seed gives both clusters the same past, so this sender is the other one as it was, with its memory. */
    @Test
    void soIsOneOfAMachineThatWentBackWithItsMemory() {
        var lost = new OldDisksTest();
        lost.send(1);
        send(1);
        lost.send(2, 3);
        lost.cluster.machine(RECEIVER).kill();
        cluster.machine(RECEIVER).kill();
        send(11);
        ask(12);
        send(13);

        goBack(RECEIVER, lost.cluster.machine(RECEIVER).drive().disk());

        assertThat(got()).isEqualTo("[1,2,3,13]");
        assertThat(heard()).isEqualTo("[]");
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("orders has lost updates"));
        retry();
        assertThat(got()).isEqualTo("[1,2,3,13,11,12]");
    }

    @Test
    void soIsOneThatAlsoHasTheStampOfTheLostOne() {
        var lost = new OldDisksTest();
        lost.cut(SENDER, RECEIVER);
        cut(SENDER, RECEIVER);
        Stage.Reply first = lost.stage.update(SENDER, "orders.send", 1);
        Stage.Reply second = stage.update(SENDER, "orders.send", 11);
        assertThat(second.body().required("frame")).isEqualTo(first.body().required("frame"));
        lost.cluster.network().heal();
        assertThat(lost.got()).isEqualTo("[1]");
        lost.cluster.machine(RECEIVER).kill();
        goBack(RECEIVER, lost.cluster.machine(RECEIVER).drive().disk());

        cluster.network().heal();

        assertThat(got()).isEqualTo("[1]");
        retry();
        assertThat(got()).isEqualTo("[1,11]");
    }

    @Test
    void noMessageIsInDoubtBecauseItsAcknowledgementTookMoreRunsThanAreListed() {
        cut(RECEIVER, SENDER);
        for (int n = 1; n <= 20; n++) {
            ask(n);
            var _ = copy(SENDER);
        }

        cluster.network().heal();

        String all = IntStream.rangeClosed(1, 20).boxed().toList().toString().replace(" ", "");
        assertThat(List.of(got(), heard())).containsOnly(all);
        assertThat(stage.warnings()).isEmpty();
    }

    @Test
    void aLateAcknowledgementPrunesNoNewMessage() {
        MemoryDisk copy = copy(SENDER);
        cluster.network().add(LinkFault.lag(Set.of(RECEIVER), Set.of(SENDER), 8_000_000));
        send(1);
        cluster.network().heal();
        cut(SENDER, RECEIVER);
        goBackUnseen(SENDER, copy);
        send(11);
        stage.runFor(8_000);

        cluster.network().heal();

        assertThat(got()).isEqualTo("[1,11]");
    }

    /** The third has the number that the receiver waits for, and the first two have yet to arrive. */
    @Test
    void aNewMessageDoesNotPassThoseBeforeIt() {
        MemoryDisk copy = copy(SENDER);
        send(1, 2);
        goBackUnseen(SENDER, copy);
        cut(SENDER, RECEIVER);
        stage.startUpdate(SENDER, "orders.send", 11, null);
        stage.startUpdate(SENDER, "orders.send", 11, null);
        stage.runFor(50);
        cluster.network().heal();

        send(13);

        assertThat(got()).isEqualTo("[1,2,11,11,13]");
    }

    @Test
    void aCallbackIsNotCalledForAMessageThatItsSenderHasForgotten() {
        MemoryDisk copy = copy(SENDER);
        cut(RECEIVER, SENDER);
        ask(1);
        goBack(SENDER, copy);
        ask(11);

        cluster.network().heal();

        assertThat(heard()).isEqualTo("[11]");
        assertThat(failed(SENDER)).contains("does not remember sending it");
    }

    /** The receiver has forgotten its answer, and a late copy of the message makes it answer again. */
    @Test
    void aCallbackIsNotCalledTwice() {
        MemoryDisk copy = copy(RECEIVER);
        cluster.network().add(LinkFault.lag(Set.of(SENDER), Set.of(RECEIVER), 10_000_000));
        ask(1);
        cluster.network().heal();
        assertThat(heard()).isEqualTo("[1]");
        goBack(RECEIVER, copy);
        stage.runFor(10_000);

        ask(11);

        assertThat(got()).isEqualTo("[1,11]");
        assertThat(heard()).isEqualTo("[1,11]");
    }

    @Test
    void aFailedMessageTakesNoOthersPlace() {
        MemoryDisk copy = copy(SENDER);
        send(-1);
        goBack(SENDER, copy);

        send(-2);

        assertThat(failed(RECEIVER)).contains("orders:stock:1", "orders:stock:2", "no -1", "no -2");
    }

    private void send(int... numbers) {
        IntStream.of(numbers)
                .forEach(n -> stage.update(SENDER, "orders.send", n).result());
        stage.runFor(1_000);
    }

    private void ask(int n) {
        stage.update(SENDER, "orders.ask", n).result();
        stage.runFor(1_000);
    }

    private String got() {
        stage.runFor(2_000);
        return stage.update(RECEIVER, "stock.got", "{}").outcome();
    }

    private String heard() {
        stage.runFor(2_000);
        return stage.update(SENDER, "orders.heard", "{}").outcome();
    }

    private String failed(int group) {
        return stage.administer(group, group, new Command.Messages(new Triage(Triage.Verb.LIST, "")))
                .body()
                .toString();
    }

    private void retry() {
        stage.administer(RECEIVER, RECEIVER, new Command.Messages(new Triage(Triage.Verb.RETRY, "")))
                .result();
    }

    private void cut(int from, int to) {
        cluster.network().add(LinkFault.cutOneWay(Set.of(from), Set.of(to)));
    }

    private MemoryDisk copy(int node) {
        cluster.machine(node).kill();
        MemoryDisk copy = cluster.machine(node).drive().disk().copy();
        goBack(node, copy);
        return copy;
    }

    /** Both groups restart, so that no node remembers the lost blocks. */
    private void goBackUnseen(int node, MemoryDisk copy) {
        cluster.machines().forEach(Machine::kill);
        cluster.machine(1 - node).start();
        goBack(node, copy);
    }

    private void goBack(int node, MemoryDisk copy) {
        Machine machine = cluster.machine(node);
        machine.kill();
        machine.drive().insert(copy.copy());
        machine.start();
        stage.runFor(3_500);
    }
}
