package dev.stillframe.core.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One group holds both shards of a service. Among two groups it would hold only the first. */
class StraysTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = Shop.class) @Service(name = "shop", shards = 2) class Shop {
                static final Table<Integer, Integer> VISITS = Table.of("visits", Integer.class, Integer.class).perShard();
                @Exposed public static void visit(Update cx, @ShardKey int id) { cx.put(VISITS, id, 1); }
            }""");

    private final LoneHost host = new LoneHost(new MemoryDisk(), 0);
    private Replica replica;

    @ParameterizedTest
    @CsvSource({"20, 0, true", "20, 1, false", "0, 20, false", "2, 0, false", "0, 0, false"})
    void onlyManyKeysThatAllFitMoreGroupsAreASign(int inFirst, int inSecond, boolean sign) throws IOException {
        Replica.format(host.disk());
        replica = Replica.start(
                new Settings(new Topology(1, 1), 0, Limits.DEFAULTS, new byte[32], new byte[32], 1 << 30), host);
        host.runUntil(replica, replica::isReady);
        assertThat(succeeds(done -> replica.deploy(JAR, 1, done))).isTrue();

        fill("shop-0", inFirst);
        fill("shop-1", inSecond);

        assertThat(replica.signOfMoreGroups() != null).isEqualTo(sign);
    }

    /** A shard refuses the keys of the other. */
    private void fill(String shard, int rows) {
        for (int id = 0, left = rows; left > 0; id++) {
            Request visit = Request.update(shard, "visit", String.valueOf(id).getBytes(UTF_8), null);
            left -= succeeds(done -> replica.submit(visit, done)) ? 1 : 0;
        }
    }

    private boolean succeeds(Consumer<Consumer<Response>> call) {
        List<Response> responses = new ArrayList<>();
        call.accept(responses::add);
        host.runUntil(replica, () -> !responses.isEmpty());
        return responses.getFirst() instanceof Answer;
    }
}
