package dev.stillframe.core.group.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.checkpoint.ManualHost;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.node.Node;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each release that {@link #install} makes is larger than the room for spare ones. */
class CatalogsTest {
    private final Map<ByteBuffer, byte[]> rows = new HashMap<>();
    private final Catalogs catalogs = catalogsOf(1);

    private Catalogs catalogsOf(int groups) {
        return new Catalogs(
                Node.of(
                        new Settings(new Topology(groups, 1), 0, Limits.DEFAULTS, new byte[32], new byte[32], 64 << 20),
                        new ManualHost(new MemoryDisk(), 1) {
                            @Override
                            public <T> void submit(Job<T> job, Consumer<T> done) {
                                try {
                                    done.accept(job.run());
                                } catch (Exception e) {
                                    throw new IllegalStateException(e);
                                }
                            }
                        }),
                key -> rows.get(ByteBuffer.wrap(key)));
    }

    @Test
    void anOldReleaseIsNotHeldBecauseAnotherApplicationRuns() {
        Release other = install("other", 0);
        rows.put(ByteBuffer.wrap(Deployment.key()), row(other, install("large", 2)));
        catalogs.current();

        catalogs.of(row(other, install("large", 1)));
        catalogs.placement(install("large", 3));

        assertThat(catalogs.loadedCount()).as("two that run, and one spare").isEqualTo(3);
    }

    @Test
    void twoOldReleasesOfOneRowDoNotDisplaceEachOther() {
        rows.put(ByteBuffer.wrap(Deployment.key()), row(install("other", 2), install("large", 2)));
        byte[] old = row(install("other", 1), install("large", 1));

        catalogs.of(old);

        assertThat(catalogs.of(old)).isNotNull();
    }

    @Test
    void movesBesideManyShardsKeepFewCatalogsWhichShareTheirNames() throws Exception {
        List<byte[]> moves = movesAmong(4_000, 60, catalogs);

        List<Catalog> kept =
                moves.stream().map(catalogs::ifLoaded).filter(Objects::nonNull).toList();

        assertThat(kept).hasSizeBetween(3, 6);
        assertThat(kept.getFirst().shard("wide-7").name())
                .isSameAs(kept.getLast().shard("wide-7").name());
    }

    @Test
    void eachOfManyGroupsKeepsItsCatalog() {
        Catalogs ofMany = catalogsOf(100);

        assertThat(movesAmong(500, 100, ofMany)).allMatch(row -> ofMany.ifLoaded(row) != null);
    }

    /** The row after each move. */
    private List<byte[]> movesAmong(int shards, int moves, Catalogs loading) {
        byte[] jar = TestJars.compile("""
                @Application(name = "wide", services = Wide.class) @Service(name = "wide", shards = %d) class Wide {
                    @Exposed public static int one(Read cx, @ShardKey Long key) { return 1; }
                }
                """.formatted(shards));
        var release = new Release("wide", Release.versionOf(jar), 1);
        rows.put(ByteBuffer.wrap(Jars.key(release)), jar);
        List<byte[]> moved = IntStream.rangeClosed(1, moves)
                .mapToObj(epoch -> Deployment.of(null)
                        .with(release)
                        .with(Homes.NONE.with("wide-0", new Homes.Home(0, epoch)))
                        .toBytes())
                .toList();
        rows.put(ByteBuffer.wrap(Deployment.key()), moved.getFirst());
        loading.current();
        moved.forEach(loading::of);
        return moved;
    }

    private static byte[] row(Release first, Release second) {
        return Deployment.of(null).with(first).with(second).toBytes();
    }

    private Release install(String name, int version) {
        byte[] jar = TestJars.compile("""
                @Application(name = "%s", services = Large.class) @Service(name = "%1$s") class Large {
                    static final String TEXT = "x".repeat(5_000_000 + %d);
                    @Exposed public static int length(Read cx) { return TEXT.length(); }
                }
                """.formatted(name, version));
        var release = new Release(name, Release.versionOf(jar), 1);
        rows.put(ByteBuffer.wrap(Jars.key(release)), jar);
        return release;
    }
}
