package dev.stillframe.core.group.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.runtime.node.Node;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What the other shared nodes have heard of a run by the time that its own dies under it. */
class ServiceJobsTest {
    private static final Topology TOPOLOGY = new Topology(2, 3).onSharedNodes(3);
    private static final Subject DEADLY = new Subject("shop", "load", new byte[] {1});
    private static final Subject ALIKE = new Subject("shop", "load", new byte[] {2});
    private static final Subject OTHER = new Subject("shop", "other", new byte[] {1});

    private final Map<Integer, Quarantine> quarantines = new HashMap<>();
    private long micros = 1;
    private long allocatedBytes;
    private boolean dead;
    private final Node node = nodeOf(TOPOLOGY.node(0, 0));
    private final ServiceJobs jobs = new ServiceJobs(node);
    private final Quarantine sibling = quarantineOf(TOPOLOGY.node(0, 1));
    private final Quarantine neighbour = quarantineOf(TOPOLOGY.node(1, 1));

    @Test
    void aRunThatUsesNoProcessorTimeIsKeptFromTheNextNode() throws Refusal {
        run(40, 0, true);

        assertThatThrownBy(() -> sibling.check(DEADLY, Catalog.EMPTY)).isInstanceOf(Refusal.class);
        assertThat(sibling.check(ALIKE, Catalog.EMPTY)).isTrue();
    }

    @Test
    void oneThatWasFillingTheHeapStopsItsMethodInEveryGroup() throws Refusal {
        run(100, 2 << 20, true);

        assertThatThrownBy(() -> neighbour.check(ALIKE, Catalog.EMPTY)).isInstanceOf(Refusal.class);
        assertThat(neighbour.check(OTHER, Catalog.EMPTY)).isTrue();
    }

    @Test
    void oneThatEndsLeavesNoTrace() {
        run(100, 2 << 20, false);

        assertThat(quarantines.values()).allMatch(quarantine -> quarantine.size() == 0);
    }

    /** The replica takes its turns from inside the run. */
    private void run(int millis, long bytesPerMilli, boolean dies) {
        jobs.submit(new ServiceJobs.Job<Boolean>() {
            @Override
            public Boolean run(Guard guard) {
                try {
                    return guard.run(DEADLY, Catalog.EMPTY, () -> {
                        for (int milli = 0; milli < millis; milli++) {
                            micros += 1_000;
                            allocatedBytes += bytesPerMilli;
                            node.timers().beginTurn();
                            jobs.turn();
                            node.outbox().flush();
                        }
                        dead = dies;
                        return true;
                    });
                } catch (Refusal e) {
                    throw new AssertionError(e);
                }
            }

            @Override
            public void done(Boolean result) {
                node.outbox().flush();
            }
        });
        micros += 3_000_000;
    }

    private Quarantine quarantineOf(int seat) {
        return quarantines.computeIfAbsent(seat, _ -> new Quarantine(nodeOf(seat)));
    }

    private boolean deliver(int to, byte[] batch, int length) {
        var in = new Decoder(batch, 0, length);
        for (in.i64(); !dead && in.remaining() > 0; ) {
            in.u8();
            quarantineOf(to).receive(Suspicion.read(new Decoder(in.bytes())));
        }
        return true;
    }

    private Node nodeOf(int seat) {
        Worker atOnce = new Worker() {
            @Override
            public <T> void submit(Job<T> job, Consumer<T> done) {
                try {
                    done.accept(job.run());
                } catch (IOException e) {
                    throw new AssertionError(e);
                }
            }
        };
        var host = (Host) Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, given) -> switch (method.getName()) {
                    case "monotonicMicros" -> micros;
                    case "serviceAllocatedBytes" -> allocatedBytes;
                    case "serviceCpuMicros" -> 0L;
                    case "serviceWorker" -> atOnce;
                    case "send" -> deliver((int) given[0], (byte[]) given[1], (int) given[2]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        return Node.of(new Settings(TOPOLOGY, seat, Limits.DEFAULTS, new byte[32], new byte[32], 64 << 20), host);
    }
}
