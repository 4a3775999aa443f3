package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.metrics.Counter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that its shard key has routed never takes another shard's row for one that does not exist. */
class WrongShardTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Bills.class}) class Shop {}
            record Id(String owner, int number) {}
            record Dated(int day, String owner) {}
            record Look(@ShardKey String via, String owner, String how) {}
            @Service(name = "front") class Front {
                static final Table<Integer, Integer> SEEN = Table.of("seen", Integer.class, Integer.class);
                @Exposed public static int call(Read cx, Look look) { return careful(cx, look); }
                @Exposed public static int record(Update cx, Look look) { cx.put(SEEN, 0, 1); return careful(cx, look); }
                @Exposed public static int everywhere(Read cx, Look look) { return cx.askAll(Bills::look, look).get().stream().mapToInt(n -> n).sum(); }
                @Exposed public static int recordEverywhere(Update cx, Look look) { return cx.askAll(Bills::look, look).get().stream().mapToInt(n -> n).sum(); }
                @Exposed public static int twice(Read cx, Look look) { cx.askShard(cx.shardOf(Bills.class, look.via()), Bills::look, look).get(); return careful(cx, look); }
                static int careful(Context cx, Look look) { try { return cx.call(Bills::look, look); } catch (Throwable e) { return -1; } }
            }
            @Service(name = "bills", shards = 2) class Bills {
                static final Table<String, Integer> NAMES = Table.of("names", String.class, Integer.class).shardedByKey();
                static final Table<Id, Integer> BILLS = Table.of("bills", Id.class, Integer.class).shardedBy("owner");
                static final Table<Dated, Integer> DAYS = Table.of("days", Dated.class, Integer.class).shardedBy("owner");
                static final Table<Id, Integer> WHOLE = Table.of("whole", Id.class, Integer.class).shardedByKey();
                static final Table<String, Integer> OWN = Table.of("own", String.class, Integer.class).perShard();
                @Exposed public static void add(Update cx, @ShardKey String owner) {
                    cx.put(NAMES, owner, 1); cx.put(BILLS, new Id(owner, 5), 1); cx.put(DAYS, new Dated(7, owner), 1); cx.put(OWN, owner, 1);
                }
                @Exposed public static void addWhole(Update cx, @ShardKey Id id) { cx.put(WHOLE, id, 1); }
                @Exposed public static int look(Read cx, Look look) { return find(cx, look); }
                @Exposed public static int change(Update cx, Look look) { cx.put(OWN, "changed by " + look.via(), 1); return find(cx, look); }
                @Exposed public static int inShard(Update cx, String owner) { return find(cx, new Look(null, owner, "get")); }
                @Exposed public static void write(Update cx, Look look) {
                    try { if (look.how().equals("put")) { cx.put(NAMES, look.owner(), 2); } else { cx.delete(NAMES, look.owner()); } } catch (Throwable e) {}
                }
                @Exposed public static void later(Update cx, Look look) {
                    if (look.how().equals("timer")) { cx.sendAt(cx.now(), Bills::change, new Look(look.via(), look.owner(), "get")); }
                    else { cx.send(Bills::echo, look.via(), Bills::back, look.owner()); }
                }
                public static int echo(Update cx, @ShardKey String via) { return 0; }
                public static void back(Update cx, String owner, Outcome<Integer> outcome) { cx.get(NAMES, owner); }
                static int rowsOf(String owner, List<Row<Id, Integer>> rows) { return (int) rows.stream().filter(row -> row.key().owner().equals(owner)).count(); }
                static int find(Context cx, Look look) {
                    String owner = look.owner();
                    try {
                        return switch (look.how()) {
                            case "get" -> cx.get(NAMES, owner).orElse(0);
                            case "getField" -> cx.get(BILLS, new Id(owner, 5)).orElse(0);
                            case "prefix" -> cx.scanPrefix(BILLS, 9, owner).size();
                            case "longPrefix" -> cx.scanPrefix(DAYS, 9, 7, owner).size();
                            case "wholePrefix" -> cx.scanPrefix(WHOLE, 9, owner, 5).size();
                            case "range" -> cx.scan(BILLS, new Id(owner, 0), new Id(owner, 9), 9).size();
                            case "backward" -> cx.scanBackward(BILLS, new Id(owner, 0), new Id(owner, 9), 9).size();
                            case "afterWaits" -> {
                                for (int i = 0; i < 8; i++) { cx.get(OWN, "none " + i); }
                                yield cx.get(NAMES, owner).orElse(0);
                            }
                            case "own" -> cx.get(OWN, owner).orElse(0);
                            case "toNextKey" -> cx.scan(BILLS, new Id(owner, 0), new Id(owner + (char) 0, 0), 9).size();
                            case "backFromNextKey" -> cx.scanBackward(BILLS, new Id(owner, 0), new Id(owner + (char) 0, 0), 9).size();
                            case "openEnd" -> rowsOf(owner, cx.scan(BILLS, new Id(owner, 0), null, 9));
                            case "openStart" -> rowsOf(owner, cx.scanBackward(BILLS, null, new Id(owner, 9), 9));
                            case "shortPrefix" -> cx.scanPrefix(DAYS, 9, 7).size();
                            case "partOfWholeKey" -> cx.scanPrefix(WHOLE, 9, owner).size();
                            case "rangeOfWholeKeys" -> cx.scan(NAMES, look.via(), null, 9).size();
                            case "manyOwners" -> cx.scan(BILLS, new Id(look.via(), 0), new Id("z", 0), 9).size();
                            case "manyDays" -> cx.scanBackward(DAYS, new Dated(7, look.via()), new Dated(8, look.via()), 9).size();
                            case "all" -> cx.scan(NAMES, null, null, 9).size();
                            case "noPrefix" -> cx.scanPrefix(BILLS, 9).size();
                            case "upTo" -> cx.scan(DAYS, null, new Dated(8, ""), 9).size();
                            default -> throw new AssertionError();
                        };
                    } catch (Throwable e) { return -1; }
                }
            }
            """);
    private static final List<String> NAMES =
            IntStream.range(0, 8).mapToObj(n -> "n" + n).toList();

    private final Stage stage = new Stage(JAR, 2);

    WrongShardTest() {
        stage.update(0, "bills.add", "'ann'").result();
        stage.update(0, "bills.add_whole", "{'owner':'ann','number':5}").result();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "get",
                "getField",
                "prefix",
                "longPrefix",
                "wholePrefix",
                "range",
                "backward",
                "toNextKey",
                "backFromNextKey"
            })
    void aLookupFindsItsRowOrFailsWhoeverMakesItAndWhateverIsCaught(String how) {
        List<String> outcomes = reads("bills.look", how);

        assertThat(outcomes).containsOnly("1", "service_error");
        assertThat(reads("front.call", how)).isEqualTo(outcomes);
        assertThat(updates("front.record", how)).isEqualTo(outcomes);
        assertThat(updates("bills.change", how)).isEqualTo(outcomes);
        stage.assertUnharmed();
    }

    @Test
    void theRefusalNamesTheRowAndBothShards() {
        assertThat(reads("bills.look", "get")).containsOnly("1", "service_error");
        assertThat(stage.read(0, "front.call", look(stranger(), "get")).message())
                .containsPattern("the row \"ann\" of bills.names belongs in bills-., not in bills-.")
                .startsWith("wrong shard: bills.look looks for a row of another shard in bills.names")
                .contains("askAll", "front.call > bills-");
    }

    @Test
    void anUpdateThatLooksInTheWrongShardChangesNothing() {
        assertThat(updates("bills.change", "get")).containsOnly("1", "service_error");

        String changed = "{'via':'%1$s','owner':'changed by %1$s','how':'own'}".formatted(stranger());
        assertThat(stage.read(0, "bills.look", changed).outcome()).isEqualTo("0");
    }

    @Test
    void aWriteOfAnotherKeysRowCannotBeCaught() {
        assertThat(updates("bills.write", "put")).containsOnly("service_error");
        assertThat(stage.update(0, "bills.write", look(stranger(), "delete")).code())
                .isEqualTo("service_error");
    }

    @Test
    void aRowThatIsMissingInItsOwnShardIsNoFailure() {
        for (String how : List.of(
                "get", "getField", "prefix", "longPrefix", "range", "backward", "toNextKey", "backFromNextKey")) {
            assertThat(NAMES)
                    .allSatisfy(name -> assertThat(stage.read(
                                            0,
                                            "bills.look",
                                            "{'via':'%1$s','owner':'%1$s','how':'%2$s'}".formatted(name, how))
                                    .outcome())
                            .isEqualTo("0"));
        }
    }

    @Test
    void aScanOfRowsThatLieInEveryShardFailsThoughItFindsSome() {
        for (String how : List.of(
                "shortPrefix",
                "partOfWholeKey",
                "rangeOfWholeKeys",
                "manyOwners",
                "manyDays",
                "openEnd",
                "openStart",
                "all",
                "noPrefix",
                "upTo")) {
            assertThat(reads("bills.look", how)).containsOnly("service_error");
            assertThat(updates("bills.change", how)).containsOnly("service_error");
        }
        assertThat(stage.read(0, "front.everywhere", "{'owner':'ann','how':'shortPrefix'}")
                        .outcome())
                .isEqualTo("1");
    }

    @Test
    void anyLookupMaySeeATableThatItsShardKeepsForItself() {
        assertThat(reads("bills.look", "own")).containsOnly("0", "1");
    }

    @Test
    void aCallerThatNamesTheShardMayAskForAnyRow() {
        assertThat(reads("front.everywhere", "get")).containsOnly("1");
        assertThat(updates("front.record_everywhere", "prefix")).containsOnly("1");
        String keyless = "{'owner':'ann','how':'get'}";
        assertThat(List.of("bills-0", "bills-1"))
                .map(shard -> stage.read(0, shard + ".look", keyless).outcome()
                        + stage.update(0, shard + ".in_shard", "'ann'").outcome())
                .containsExactlyInAnyOrder("00", "11");
    }

    @Test
    void aReadWithANullKeyMayNot() {
        assertThat(List.of(0, 3))
                .map(node -> stage.read(node, "bills.look", "{'owner':'ann','how':'get'}")
                        .outcome())
                .containsExactlyInAnyOrder("1", "service_error");
    }

    @Test
    void theAnswerOfANamedShardIsNotReusedForACallByKey() {
        List<String> outcomes = reads("front.call", "get");

        // A lane reuses no call while it is still learning what the method reads.
        for (int round = 0; round < 40; round++) {
            assertThat(reads("front.twice", "get")).isEqualTo(outcomes);
        }
    }

    @Test
    void aCallThatHasMovedIsJudgedAsItWasMade() {
        List<String> outcomes = reads("bills.look", "get");
        for (int node : List.of(0, 3)) {
            assertThat(NAMES)
                    .map(via -> stage.read(node, "bills.look", look(via, "afterWaits"))
                            .outcome())
                    .isEqualTo(outcomes);
        }
        assertThat(stage.count(Counter.CALLS_MOVED)).isPositive();

        var cold = new Stage(JAR, 2);
        for (int node : List.of(0, 3)) {
            assertThat(cold.read(node, "front.everywhere", look("n0", "afterWaits"))
                            .outcome())
                    .isEqualTo("0");
        }
        assertThat(cold.count(Counter.CALLS_MOVED)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"timer", "callback"})
    void aHandlerThatLooksInTheWrongShardIsKeptAsFailed(String how) {
        stage.update(0, "bills.later", look("ann", how)).result();
        stage.runFor(1_000);
        assertThat(failedMessages()).isZero();

        stage.update(0, "bills.later", look(stranger(), how)).result();
        stage.runFor(1_000);
        assertThat(failedMessages()).isEqualTo(1);
    }

    private long failedMessages() {
        return IntStream.range(0, 2)
                .mapToLong(group -> stage.cluster
                        .awaitLeader(group)
                        .replica()
                        .status()
                        .gauges()
                        .get("failed_messages"))
                .sum();
    }

    /** A key of the shard that lacks ann's rows. */
    private String stranger() {
        return NAMES.get(reads("bills.look", "own").indexOf("0"));
    }

    private List<String> reads(String call, String how) {
        return NAMES.stream()
                .map(via -> stage.read(0, call, look(via, how)).outcome())
                .toList();
    }

    private List<String> updates(String call, String how) {
        return NAMES.stream()
                .map(via -> stage.update(0, call, look(via, how)).outcome())
                .toList();
    }

    private static String look(String via, String how) {
        return "{'via':'" + via + "','owner':'ann','how':'" + how + "'}";
    }
}
