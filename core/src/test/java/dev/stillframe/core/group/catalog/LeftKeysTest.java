package dev.stillframe.core.group.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Snapshot;
import java.util.List;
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
                StateKeys.Space.PAST_RELEASES.key().string("shop").toBytes(),
                new Encoder()
                        .list(List.of("old"), (version, out) -> out.string(version))
                        .toBytes());
        assertThat(LeftKeys.obstacles(state, release, left)).isEmpty();
    }
}
