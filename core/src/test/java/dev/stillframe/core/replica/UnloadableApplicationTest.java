package dev.stillframe.core.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A jar was accepted by a release that was more lenient than the one which now starts on its data. */
class UnloadableApplicationTest {
    private static final String SHOP = """
            @Application(name = "shop", services = Shop.class) @Service(name = "shop", shards = 2) class Shop {
                static final Table<Integer, Integer> VISITS = Table.of("visits", Integer.class, Integer.class).perShard();
                // constants
                @Exposed public static int visit(Update cx, @ShardKey int id) {
                    cx.put(VISITS, id, cx.get(VISITS, id).orElse(0) + 1);
                    return cx.get(VISITS, id).orElseThrow();
                }
            }""";
    private static final String DEAR_CONSTANTS = """
            static final Map<Integer, Integer> CODES = IntStream.range(0, 600_000).boxed()
                    .collect(Collectors.toUnmodifiableMap(code -> code, code -> code));""";

    private final LenientHost host = new LenientHost();
    private Topology alone = new Topology(1, 1);
    private Replica replica;

    @Test
    void constantsThatHaveBecomeDearerStillLoadButANewJarIsHeldToTheBudget() throws IOException {
        byte[] large = restartAfterAccepting(DEAR_CONSTANTS);
        host.runUntil(replica, replica::isReady);
        assertThat(visit()).contains("\"result\":2");
        assertThat(deploy(large)).contains("ran out of allocation");
    }

    @Test
    void aJarThatHasRunCanReturnThoughItsConstantsHaveBecomeDearer() throws IOException {
        byte[] large = restartAfterAccepting(DEAR_CONSTANTS);
        host.runUntil(replica, replica::isReady);
        assertThat(deploy(TestJars.compile(SHOP))).contains("\"version\"");

        assertThat(deploy(large)).contains("\"version\"");
        assertThat(visit()).contains("\"result\":2");
    }

    @Test
    void oneThatCannotBeLoadedIsReplacedByAFixThatFindsItsRows() throws IOException {
        restartAfterAccepting("static final int BROKEN = Integer.parseInt(\"x\");");
        host.runUntil(replica, () -> replica.status().warnings().toString().contains(Catalogs.UNLOADABLE));
        assertThat(replica.isReady()).isFalse();

        assertThat(deploy(TestJars.compile(SHOP.replace("shards = 2", "shards = 4"))))
                .contains("shop (shards = 2)");
        assertThat(deploy(TestJars.compile(SHOP.replace("\"visits\"", "\"calls\""))))
                .contains("lacks a table");
        assertThat(deploy(TestJars.compile(SHOP))).contains("\"version\"");
        host.runUntil(replica, replica::isReady);
        assertThat(visit()).contains("\"result\":2");
        assertThat(replica.status().warnings()).isEmpty();
    }

    private byte[] restartAfterAccepting(String constants) throws IOException {
        byte[] jar = TestJars.compile(SHOP.replace("// constants", constants));
        host.excused = jar;
        Replica.format(host.disk());
        var settings = new Settings(alone, 0, Limits.DEFAULTS, new byte[32], new byte[32], 1 << 30);
        replica = Replica.start(settings, host);
        host.runUntil(replica, replica::isReady);
        deploy(jar);
        assertThat(visit()).contains("\"result\":1");
        host.excused = null;
        replica = Replica.start(settings, host);
        return jar;
    }

    private String deploy(byte[] jar) {
        return await(done -> replica.deploy(jar, 1, done));
    }

    private String visit() {
        return await(done -> replica.submit(Request.update("shop", "visit", "7".getBytes(UTF_8), null), done));
    }

    private String await(Consumer<Consumer<Response>> call) {
        List<Response> responses = new ArrayList<>();
        call.accept(responses::add);
        host.runUntil(replica, () -> !responses.isEmpty());
        return switch (responses.getFirst()) {
            case Answer answer -> new String(answer.json(), UTF_8);
            case Failure failure -> failure.message();
        };
    }

    private static final class LenientHost extends LoneHost {
        byte[] excused;

        LenientHost() {
            super(new MemoryDisk(), 0);
        }

        @Override
        public Program load(byte[] jar, int spread) throws InvalidApplication {
            return Program.load(Arrays.equals(jar, excused) ? TestJars.compile(SHOP) : jar, spread);
        }
    }
}
