package dev.stillframe.core.group.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Snapshot;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeftKeysTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Users.class}) class Shop {}
            enum Tier { PLAIN, GOLD }
            @Service(name = "users") class Users {
                static final Table<Tier, Integer> TIERS = Table.of("tiers", Tier.class, Integer.class);
                static final Table<String, Integer> NAMES = Table.of("names", String.class, Integer.class);
            }
            """);

    @Test
    void aTableWithNoNoteOfItsConstantsReturnsOnlyInAJarThatHasRun() throws InvalidApplication {
        var release = new Placement(new Release("shop", "old", 1), Program.load(JAR, 1), 1);
        Shard users = release.shards().findFirst().orElseThrow();
        List<Leftovers.Table> left = users.service().tables().stream()
                .map(table -> new Leftovers.Table("users", table.name(), users.prefixOf(table), false))
                .toList();
        Draft state = Snapshot.EMPTY.edit();

        assertThat(LeftKeys.obstacles(state, release, left))
                .singleElement()
                .asString()
                .contains("users.tiers", "first deploy the jar that last had the table");

        state.put(
                PlatformRow.PAST_RELEASES.key("shop").toBytes(),
                new Encoder()
                        .list(List.of("old"), (version, out) -> out.string(version))
                        .toBytes());
        assertThat(LeftKeys.obstacles(state, release, left)).isEmpty();
    }

    @Test
    void aJarThatHasRunIsHeldToTheLastThatHadTheTable() throws InvalidApplication {
        byte[] early = jarOf("GOLD, PLAIN");
        byte[] late = jarOf("PLAIN, GOLD");
        byte[] bare = TestJars.compile("""
                @Application(name = "shop", services = Users.class) @Service(name = "users") class Users {}
                """);
        Draft state = Snapshot.EMPTY.edit();
        Placement writer = placementOf(late);
        PastReleases.add(
                state,
                writer.release(),
                Stream.of(early, late, bare).map(Release::versionOf).toList());
        Shard users = writer.shards().findFirst().orElseThrow();
        long prefix = users.prefixOf(users.service().tables().getFirst());
        new Leftovers(List.of(new Leftovers.Table("users", "tiers", prefix, false)), List.of()).store(state);

        assertThat(offer(state, early)).contains(Release.versionOf(bare).substring(0, 12));
        assertThat(offer(state, bare)).isEmpty();
        assertThat(offer(state, early)).contains(Release.versionOf(late).substring(0, 12));
        assertThat(offer(state, late)).isEmpty();
        assertThat(offer(state, early)).contains("must begin with [FREE, PLAIN, GOLD]");
    }

    /** The group has only this jar, and only for the while. */
    private static String offer(Draft state, byte[] jar) throws InvalidApplication {
        Placement next = placementOf(jar);
        Jars.store(state, next.release(), jar, false);
        assertThat(new TypeRecovery(_ -> next, _ -> false).advance(state, next.release(), () -> {}))
                .isTrue();
        Jars.remove(state, next.release());
        return String.join(
                "\n", LeftKeys.obstacles(state, next, Leftovers.of(state).tablesFoundBy(next)));
    }

    private static Placement placementOf(byte[] jar) throws InvalidApplication {
        return new Placement(new Release("shop", Release.versionOf(jar), 1), Program.load(jar, 1), 1);
    }

    private static byte[] jarOf(String constants) {
        return TestJars.compile("""
                enum Tier { FREE, %s }
                @Application(name = "shop", services = Users.class) @Service(name = "users") class Users {
                    static final Table<Tier, Integer> TIERS = Table.of("tiers", Tier.class, Integer.class);
                }
                """.formatted(constants));
    }
}
