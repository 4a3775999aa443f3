package dev.stillframe.core.updates.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.TypeShape;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Erasures;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.PastReleases;
import dev.stillframe.core.group.catalog.PastTypes;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.catalog.TypeRecovery;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.updates.lead.StoredDataCheck;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What earlier releases of Stillframe removed has no record of its types, and is still not misread. */
class UnrecordedTypesTest {

    private final Draft state = Snapshot.EMPTY.edit();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int                                                 | 5
            Set<UUID>                                           | ["0c4e5f0a-7d1b-4000-8000-000000000000"]
            Map<Long, Map<Long, Map<Long, Map<Long, Long>>>>    | {"1":{"1":{"1":{"1":1}}}}
            """)
    void aFieldKeepsOutEveryJarThatLacksItOrGivesItAnotherType(String type, String value) throws InvalidApplication {
        Entry row = rowWith(type, value);

        for (String fields : List.of("int id", "int id, long credit", "int id, long other")) {
            assertThat(obstacles(row, fields)).singleElement().asString().contains("Account.0x", "not on record");
        }
        assertThat(obstacles(row, "int id, " + type + " credit")).isEmpty();
    }

    @Test
    void theFirstDeploymentLooksForSuchFieldsEvenIfNoTypeChanges() throws InvalidApplication {
        Entry row = rowWith("int", "5");
        state.put(row.key(), row.value());
        Placement running = bank("int id");
        Placement next = new Placement(new Release("bank", "another", 1), running.program(), 1);

        assertThat(Reread.isNeeded(state, running, next, Consent.NONE)).isTrue();
        assertThat(new Reread(state, running, next, Consent.NONE, Limits.DEFAULTS).lackedFields())
                .singleElement()
                .asString()
                .contains("bank.all: a row in bank holds Account.0x");

        Erasures.of(state, "bank").store(state, "bank");
        assertThat(Reread.isNeeded(state, running, next, Consent.NONE)).isFalse();
    }

    @Test
    void anErasureIsRefusedWhileALeftTableOfUnnamedRecordsMayHoldItsField() throws InvalidApplication {
        Placement running = bank("int id");
        TableType all = shardOf(bank("int id, int credit")).service().tables().getFirst();
        String slot = all.identity().replace("all:", "archive:");
        var shape = new Encoder();
        TypeShape.of(all.value()).write(shape);
        int nameBytes = new Encoder()
                .list(List.of("shop.Account", ""), (name, out) -> out.string(name))
                .size();
        state.put(
                PlatformRow.PAST_TYPES.key().string("bank").toBytes(),
                new Encoder()
                        .bool(true)
                        .string("bank")
                        .varint(1)
                        .string(slot)
                        .varint(1)
                        .raw(shape.toBytes(), 1, shape.size() - 1 - nameBytes)
                        .varint(0)
                        .toBytes());
        Erasures.of(state, "bank").store(state, "bank");
        long prefix = StateKeys.tablePrefix("bank", slot);
        new Leftovers(List.of(new Leftovers.Table("bank", "archive", prefix, false)), List.of()).store(state);
        Consent erasing = Consent.toErase("Account.credit");
        assertThat(Reread.isNeeded(state, running, running, erasing)).isTrue();

        for (int credit = 0; credit <= 1; credit++) {
            state.put(
                    new Encoder().i64(prefix).u8(1).toBytes(),
                    rowWith("int", "" + credit).value());
            var reread = new Reread(state, running, running, erasing, Limits.DEFAULTS);
            assertThat(reread.advance()).isTrue();
            assertThat(reread.verdict().obstacles())
                    .hasSize(credit)
                    .allMatch(obstacle -> obstacle.contains("stillframe drop bank.archive"));
        }
    }

    @Test
    void aRemovedServicesMessagesKeepOutANewJar() throws InvalidApplication {
        Placement next = bank("int id");
        new Leftovers(List.of(), List.of(Leftovers.Service.of(next.shards().toList()))).store(state);
        byte[] cents = shardOf(next).service().method("pay").argument().toBytes(500);
        var letter = new Letter("bank", "pay", cents, null, new byte[0], null);

        assertThat(obstacles(next, letter)).singleElement().asString().contains("no record says which type");

        noteAsSecondRelease(next);
        assertThat(obstacles(next, letter))
                .as("0.2.0 may have run another since")
                .isNotEmpty();

        PastTypes.note(state, next.program());
        assertThat(obstacles(next, letter)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastJarThatHadTheServiceSaysWhichTypeTheyHave(boolean olderIsOnRecord) throws InvalidApplication {
        byte[] doubles = jarOf("int id", "Double");
        byte[] integers = jarOf("int id", "Integer");
        Placement older = placementOf(doubles);
        Placement writer = placementOf(integers);
        for (Placement ran : List.of(older, writer)) {
            state.put(Deployment.key(), Deployment.of(null).with(ran.release()).toBytes());
            PastReleases.retireFor(state, ran.release());
        }
        Jars.store(state, older.release(), doubles, false);
        Jars.store(state, writer.release(), integers, false);
        new Leftovers(List.of(), List.of(Leftovers.Service.of(writer.shards().toList()))).store(state);
        byte[] cents = shardOf(writer).service().method("pay").argument().toBytes(500);
        var letter = new Letter("bank", "pay", cents, null, new byte[0], null);

        if (olderIsOnRecord) {
            noteAsSecondRelease(older);
        }
        var recovery = new TypeRecovery(release -> release.equals(writer.release()) ? writer : older, _ -> false);
        assertThat(recovery.advance(state, older.release(), () -> {})).isTrue();

        assertThat(obstacles(older, letter)).singleElement().asString().contains("from Integer to Double");
        assertThat(obstacles(writer, letter)).isEmpty();
    }

    @Test
    void aJarThatHasRunIsTakenOnlyOnceEveryLaterOneIsKnownToLackTheService() throws InvalidApplication {
        byte[] doubles = jarOf("int id", "Double");
        byte[] integers = jarOf("int id", "Integer");
        byte[] without = TestJars.compile("""
                @Application(name = "bank", services = Shop.class) @Service(name = "shop") class Shop {}
                """);
        for (byte[] ran : List.of(doubles, integers, without)) {
            Release release = placementOf(ran).release();
            state.put(Deployment.key(), Deployment.of(null).with(release).toBytes());
            PastReleases.retireFor(state, release);
        }
        state.delete(Deployment.key());
        Placement writer = placementOf(integers);
        new Leftovers(List.of(), List.of(Leftovers.Service.of(writer.shards().toList()))).store(state);
        byte[] cents = shardOf(writer).service().method("pay").argument().toBytes(500);
        var letter = new Letter("bank", "pay", cents, null, new byte[0], null);

        for (byte[] jar : List.of(doubles, integers)) {
            assertThat(offer(jar, letter)).singleElement().asString().contains(hashOf(without));
        }
        assertThat(offer(without, letter)).isEmpty();
        assertThat(offer(doubles, letter)).singleElement().asString().contains(hashOf(integers));
        assertThat(offer(integers, letter)).isEmpty();
        assertThat(offer(doubles, letter)).isNotEmpty();
    }

    @Test
    void aHandlerWithNoRecordReturnsOnlyInTheLastJarThatHadIt() throws InvalidApplication {
        byte[] doubles = jarOf("int id", "Double");
        byte[] integers = jarOf("int id", "Integer");
        byte[] bare = TestJars.compile("""
                @Application(name = "bank", services = Bank.class) @Service(name = "bank") class Bank {}
                """);
        for (byte[] ran : List.of(doubles, integers, bare)) {
            Release release = placementOf(ran).release();
            state.put(Deployment.key(), Deployment.of(null).with(release).toBytes());
            PastReleases.retireFor(state, release);
        }
        state.delete(Deployment.key());
        byte[] cents = shardOf(placementOf(integers))
                .service()
                .method("pay")
                .argument()
                .toBytes(500);
        var letter = new Letter("bank", "pay", cents, null, new byte[0], null);

        assertThat(offer(jarOf("long id", "Double"), letter))
                .singleElement()
                .asString()
                .contains("last had the method");
        assertThat(offer(integers, letter)).singleElement().asString().contains(hashOf(bare));
        offer(bare, letter);
        assertThat(offer(integers, letter)).isEmpty();
        assertThat(offer(doubles, letter)).singleElement().asString().contains(hashOf(integers));
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 3"})
    void aRollbackLoadsLaterJarsOnlyIfOneOfItsMethodsHasNoRecord(boolean onRecord, int jarsLoaded)
            throws InvalidApplication {
        Map<Release, Placement> ran = new LinkedHashMap<>();
        for (String fields : List.of("int id", "int id, int a", "int id, int b")) {
            byte[] jar = jarOf(fields, "Integer");
            Placement placement = placementOf(jar);
            Release release = placement.release();
            ran.put(release, placement);
            Jars.store(state, release, jar, false);
            state.put(Deployment.key(), Deployment.of(null).with(release).toBytes());
            PastReleases.retireFor(state, release);
            if (onRecord) {
                PastTypes.note(state, placement.program());
            }
        }
        Set<Release> loaded = new HashSet<>();
        var recovery = new TypeRecovery(
                release -> {
                    loaded.add(release);
                    return ran.get(release);
                },
                _ -> false);

        assertThat(recovery.advance(state, ran.keySet().iterator().next(), () -> {}))
                .isTrue();
        assertThat(loaded).hasSize(jarsLoaded);
    }

    @Test
    void aQueuedMessageNeedsARecordToo() throws InvalidApplication {
        Placement writer = bank("int id");
        Placement bare = placementOf(TestJars.compile("""
                @Application(name = "bank", services = Bank.class) @Service(name = "bank") class Bank {}
                """));
        state.put(Deployment.key(), Deployment.of(null).with(writer.release()).toBytes());
        PastReleases.retireFor(state, bare.release());
        byte[] cents = shardOf(writer).service().method("pay").argument().toBytes(500);
        new Channel("bank", "bank")
                .post(
                        state,
                        new Letter("bank", "pay", cents, null, new byte[0], null),
                        null,
                        0,
                        new Channel.Origin(0, 0, 0));

        var reread = new Reread(state, bare, placementOf(jarOf("int id", "Double")), Consent.NONE, Limits.DEFAULTS);

        assertThat(reread.advance()).isTrue();
        assertThat(reread.verdict().obstacles()).singleElement().asString().contains("no record says which type");
    }

    /** The group has only this jar, and only for the while. */
    private List<String> offer(byte[] jar, Letter letter) throws InvalidApplication {
        Placement next = placementOf(jar);
        Jars.store(state, next.release(), jar, false);
        assertThat(new TypeRecovery(_ -> next, _ -> false).advance(state, next.release(), () -> {}))
                .isTrue();
        List<String> obstacles = obstacles(next, letter);
        Jars.remove(state, next.release());
        return obstacles;
    }

    /** A row from cluster version 2 says that it may lack later releases. */
    private void noteAsSecondRelease(Placement ran) {
        PastTypes.note(state, ran.program());
        byte[] key = PlatformRow.PAST_TYPES.key().string("bank").toBytes();
        byte[] row = state.get(key).clone();
        row[0] = 0;
        state.put(key, row);
    }

    private static String hashOf(byte[] jar) {
        return Release.versionOf(jar).substring(0, 12);
    }

    private static Entry rowWith(String type, String value) throws InvalidApplication {
        Shard writer = shardOf(bank("int id, " + type + " credit"));
        TableType table = writer.service().tables().getFirst();
        Object account = table.value().fromJson(("{\"id\":1,\"credit\":" + value + "}").getBytes(UTF_8));
        return new Entry(Tables.keyOf(writer, table, 1), table.value().toBytes(account));
    }

    private List<String> obstacles(Entry row, String fields) throws InvalidApplication {
        Placement next = bank(fields);
        var check = new StoredDataCheck(state, bank("int id"), next, Consent.NONE, Limits.DEFAULTS);
        check.tryRow(shardOf(next), shardOf(next).service().tables().getFirst(), row);
        return check.obstacles();
    }

    private List<String> obstacles(Placement next, Letter letter) {
        var check = new StoredDataCheck(state, null, next, Consent.NONE, Limits.DEFAULTS);
        check.tryKept(new Channel("bank", "bank"), letter);
        return check.obstacles();
    }

    private static Shard shardOf(Placement release) {
        return release.shards().findFirst().orElseThrow();
    }

    private static Placement bank(String fields) throws InvalidApplication {
        return placementOf(jarOf(fields, "Integer"));
    }

    private static byte[] jarOf(String fields, String cents) {
        return TestJars.compile("""
                record Account(%s) {}
                @Application(name = "bank", services = Bank.class) @Service(name = "bank") class Bank {
                    static final Table<Integer, Account> ALL = Table.of("all", Integer.class, Account.class);
                    public static void pay(Update cx, %s cents) {}
                }
                """.formatted(fields, cents));
    }

    private static Placement placementOf(byte[] jar) throws InvalidApplication {
        return new Placement(new Release("bank", Release.versionOf(jar), 1), Program.load(jar, 1), 1);
    }
}
