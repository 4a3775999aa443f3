package dev.stillframe.core.app;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.sandbox.ServiceThread;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThreadsTest {
    private static final String SPIN = """
            public static long spin(Read cx, Long rounds) {
                long sum = 0;
                for (long i = 0; i < rounds; i++) {
                    sum += i % 7;
                }
                return sum;
            }
            """;

    @Test
    void threadsThatShareAProgramCountAsOneAloneDoes() throws Exception {
        ServiceMethod spin = spin();
        List<Callable<Long>> runs = IntStream.range(0, 64)
                .<Callable<Long>>mapToObj(i -> () -> stepsOf(spin, 1_000L * i))
                .toList();
        try (var threads = Executors.newFixedThreadPool(4, ServiceThread.named("test"))) {
            var counted = threads.invokeAll(runs);
            for (int i = 0; i < runs.size(); i++) {
                assertThat(counted.get(i).get()).isEqualTo(runs.get(i).call());
            }
        }
    }

    @Test
    void anAbandonedThreadStopsAndOthersGoOn() throws Exception {
        ServiceMethod spin = spin();
        var endless = new Allowance(Long.MAX_VALUE, Long.MAX_VALUE);
        var run = new FutureTask<>(() -> spin.run(null, Long.MAX_VALUE, null, endless));
        var thread = new ServiceThread("test", run);
        thread.start();
        long steps = stepsOf(spin, 100_000);

        thread.abandon();

        assertThat(run.get()).isSameAs(ServiceMethod.HALTED);
        assertThat(endless.exceeded()).isEqualTo(Allowance.Exceeded.STEPS);
        assertThat(stepsOf(spin, 100_000)).isEqualTo(steps);
    }

    private static ServiceMethod spin() throws InvalidApplication {
        return Program.load(TestJars.service(SPIN), 1).services().getFirst().method("spin");
    }

    private static long stepsOf(ServiceMethod spin, long rounds) {
        var allowance = new Allowance(FakeContext.STEPS, FakeContext.BYTES);
        assertThat(spin.run(null, rounds, null, allowance)).isInstanceOf(Long.class);
        return FakeContext.STEPS - allowance.steps();
    }
}
