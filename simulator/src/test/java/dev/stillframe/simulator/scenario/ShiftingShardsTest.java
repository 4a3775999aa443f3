package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.reads.chain.OwnReadings;
import dev.stillframe.core.reads.chain.Reading;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls in the moments in which two groups disagree about where a service's rows lie. */
class ShiftingShardsTest {
    /** {@code debts-0} and {@code bank} begin in g0, and {@code debts-1} and {@code audit} in g1. */
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Debts.class, Bank.class, Audit.class}) class Shop {}
            record User(@ShardKey int id) {}
            @Service(name = "debts", shards = 2) class Debts {
                static final Table<Integer, Integer> OWED = Table.of("owed", Integer.class, Integer.class).shardedByKey();
                @Exposed public static void owe(Update cx, @ShardKey int debtor) { cx.put(OWED, debtor, 1); }
                public static int owedTo(Read cx, User creditor) { return cx.scan(OWED, null, null, 100).size(); }
                public static int of(Read cx, User debtor) { return cx.get(OWED, debtor.id()).orElse(0); }
            }
            @Service(name = "bank") class Bank {
                @Exposed public static long tick(Update cx) { return cx.now().toEpochMilli(); }
            }
            @Service(name = "audit") class Audit {
                static int total(Context cx, int id) {
                    return cx.askAll(Debts::owedTo, new User(id)).get().stream().mapToInt(part -> part).sum();
                }
                @Exposed public static int look(Read cx, int id) { return total(cx, id); }
                @Exposed public static int note(Update cx, int id) { return total(cx, id); }
                @Exposed public static int one(Update cx, int id) { return cx.call(Debts::of, new User(id)); }
            }
            """);

    private final Stage stage = new Stage(JAR, 2);

    @ParameterizedTest
    @ValueSource(strings = {"look", "note"})
    void askAllSeesEveryRowOrIsRefusedThoughItsArgumentHasAShardKey(String method) {
        IntStream.range(0, 40).forEach(id -> stage.update(0, "debts.owe", id).result());
        stage.cluster.network().add(LinkFault.lag(Set.of(0, 1, 2), Set.of(3, 4, 5), 20_000));
        List<Stage.Reply> totals = new ArrayList<>();
        List<Stage.Reply> keyed = new ArrayList<>();
        for (int shards : List.of(4, 2, 4, 2)) {
            stage.administer(0, 0, new Command.ReshardService("debts", shards)).body();
            for (int round = 0; round < 50 || !stage.warnings().isEmpty(); round++) {
                totals.add(
                        method.equals("look")
                                ? stage.startRead(3, "audit.look", round % 7)
                                : stage.startUpdate(4, "audit.note", round % 7, null));
                keyed.add(stage.startUpdate(3, "audit.one", round % 7, null));
                stage.runFor(2);
            }
        }

        assertThat(totals)
                .map(reply -> stage.await(reply).outcome())
                .contains("40")
                .isSubsetOf("40", "unavailable");
        assertThat(keyed).map(reply -> stage.await(reply).outcome()).containsOnly("1");
    }

    /** In a frame between the claim and the release, the old group's callers still find the shard there. */
    @Test
    void whatAnUpdatesCallsReadInItsShardsOldGroupIsCheckedInTheNew() throws Refusal {
        stage.administer(0, 0, new Command.MoveShard("debts-0", 1)).body();
        stage.runFor(1_000);
        Shard moved = stage.cluster.awaitLeader(1).replica().catalog().shard("debts-0");
        Range row = Range.of(new byte[] {1, 2});
        var listed = new OwnReadings();
        var unlisted = new OwnReadings();

        listed.add(new Reading(0, row));
        unlisted.add(new Reading(0, new Range(new byte[0], new byte[0], 0, false)));

        assertThat(moved.group()).isOne();
        assertThat(listed.rangesIn(moved)).containsExactly(row);
        assertThat(unlisted.rangesIn(moved)).hasSize(1);
    }

    @Test
    void aShardsTimeDoesNotGoBackInAGroupWhoseClocksAreALittleBehind() {
        stage.cluster.group(1).forEach(machine -> machine.clocks().misset(-600_000));
        stage.runFor(5_000);
        List<Long> times = new ArrayList<>();

        stage.cluster.administer(0, 0, new Command.MoveShard("bank", 1), _ -> {});
        IntStream.range(0, 60)
                .forEach(_ ->
                        times.add(stage.update(0, "bank.tick", "{}").result().asLong()));

        assertThat(stage.cluster.machine(0).replica().status().services()).containsEntry("bank", 1);
        assertThat(times).isSorted();
    }
}
