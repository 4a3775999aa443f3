package dev.stillframe.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClientKeys;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.UserTerms;
import dev.stillframe.core.base.keys.KeyFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownKeysTest {
    private final KnownKeys keys = new KnownKeys();

    @Test
    void aRevokedKeyIsRefusedThoughThisNodeNeverHadIt(@TempDir Path dir) {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        var terms = new UserTerms("id", "shop", "/jwks", List.of(), 1, 1);
        ClientKeys.addForUsers(folder, "web", false, List.of(), terms, false);
        List<ClientKey> before = ClusterFolder.open(dir).config().clientKeys();
        assertThat(before).allMatch(key -> keys.allow(key.mark(), "kv"));

        List.of("client", "web").forEach(name -> ClientKeys.revoke(folder, name));
        ClusterConfig after = ClusterFolder.open(dir).config();
        keys.replace(after.clientKeys(), true);
        keys.hear(after.keyFile().keyring());
        assertThat(before)
                .filteredOn(key -> keys.allow(key.mark(), "kv"))
                .map(ClientKey::name)
                .containsExactly("admin");
        assertThat(keys.allow(KnownKeys.KEYLESS, "kv")).isFalse();

        keys.replace(List.of(before.getLast()), true);
        assertThat(keys.allow(before.getLast().mark(), "kv")).isTrue();
    }

    @Test
    void aLeaderThatHasRestartedRefusesAKeyThatWasDeletedByHand(@TempDir Path dir) {
        ClusterConfig before = ClusterPlan.loopback(1, 1, 7000).create(dir).config();
        var edited = new KeyFile(before.keyFile().tables().subList(0, 1), before.keyNotes());

        keys.replace(before.clientKeys().subList(0, 1), true);
        keys.hear(edited.keyring());

        assertThat(before.clientKeys())
                .filteredOn(key -> keys.allow(key.mark(), "kv"))
                .map(ClientKey::name)
                .containsExactly("admin");
    }

    @Test
    void anEditByHandCountsToo() {
        long mark = key(true, false).mark();
        keys.replace(List.of(key(true, false)), false);
        assertThat(keys.allow(mark, null)).isTrue();

        keys.replace(List.of(key(false, false, "kv")), false);
        assertThat(keys.allow(mark, "kv")).isTrue();
        assertThat(keys.allow(mark, "bank")).isFalse();
        assertThat(keys.allow(mark, null)).isFalse();

        keys.replace(List.of(key(false, true)), false);
        assertThat(keys.allow(mark, "kv")).isFalse();
        keys.replace(List.of(), false);
        assertThat(keys.allow(mark, "kv")).isFalse();
        assertThat(keys.allow(KnownKeys.KEYLESS, "kv")).isTrue();
    }

    private static ClientKey key(boolean admin, boolean readsOnly, String... services) {
        return new ClientKey("app", ClientKey.hash("secret"), admin, false, readsOnly, List.of(services));
    }
}
