package dev.stillframe.core.group.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.app.TypeHistory;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Snapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A method that an earlier release of Stillframe removed is held to its shard key. */
class KeyRecoveryTest {
    private static final String BY_OFFICE = "@ShardKey String office, String name";
    private static final String BY_NAME = "String office, @ShardKey String name";

    private final Draft state = Snapshot.EMPTY.edit();
    private final Map<Release, Placement> jars = new HashMap<>();
    private final Set<Release> loaded = new HashSet<>();

    @Test
    void itReturnsOnlyWithTheKeyThatItHadLast() throws InvalidApplication {
        Placement byName = run(bank(BY_NAME, "deposit"));
        Placement byOffice = run(bank(BY_OFFICE, "deposit"));
        Placement running = run(bank(BY_OFFICE, "close"));

        assertThat(misplaced(running, byName)).containsExactly("deposit");
        assertThat(misplaced(running, byOffice)).isEmpty();
    }

    @Test
    void noPastJarIsLoadedIfThisReleaseReplacedIt() throws InvalidApplication {
        Placement first = run(bank(BY_OFFICE, "deposit"));
        PastTypes.note(state, first.program());
        KeyRecovery.note(state, first.release());
        Placement running = run(bank(BY_OFFICE, "close"));

        assertThat(misplaced(running, bank(BY_NAME, "open"))).isEmpty();
        assertThat(loaded).isEmpty();
    }

    @Test
    void norForAJarWithNoNewKeyedMethod() throws InvalidApplication {
        Placement first = run(bank(BY_OFFICE, "deposit"));
        Placement running = run(bank(BY_OFFICE, "close"));

        assertThat(misplaced(running, bank(BY_OFFICE + ", int more", "close"))).isEmpty();
        assertThat(loaded).doesNotContain(first.release());
    }

    private List<String> misplaced(Placement running, Placement next) {
        var recovery = new KeyRecovery(
                release -> {
                    loaded.add(release);
                    return jars.get(release);
                },
                _ -> false);
        assertThat(recovery.advance(state, running, next.release(), () -> {})).isTrue();
        TypeHistory history = PastTypes.of(state, "bank", "accounts", running.program());
        return next.program().services().getFirst().methods().stream()
                .filter(method -> history.misplacing(method) != null)
                .map(method -> method.name())
                .toList();
    }

    /** As 0.2.0 does it. */
    private Placement run(Placement next) {
        Jars.store(state, next.release(), new byte[1], false);
        PastReleases.retireFor(state, next.release());
        state.put(Deployment.key(), Deployment.of(null).with(next.release()).toBytes());
        return next;
    }

    private Placement bank(String account, String method) throws InvalidApplication {
        byte[] jar = TestJars.compile("""
                @Application(name = "bank", services = Accounts.class) class Bank {}
                record Account(%s) {}
                @Service(name = "accounts", shards = 4) class Accounts {
                    static final Table<String, Integer> CENTS = Table.of("cents", String.class, Integer.class);
                    @Exposed public static void %s(Update cx, Account account) { cx.put(CENTS, account.name(), 1); }
                }
                """.formatted(account, method));
        var placement = new Placement(new Release("bank", Release.versionOf(jar), 1), Program.load(jar, 1), 1);
        jars.put(placement.release(), placement);
        return placement;
    }
}
