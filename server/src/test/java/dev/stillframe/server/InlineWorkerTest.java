package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.sandbox.LargeRuns;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A queue of tasks stands in for the replica. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class InlineWorkerTest {
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final Standby standby = new Standby(this::takeTurns);
    private final Semaphore gate = new Semaphore(0);
    private volatile boolean atEase = true;
    private final Stalls stalls = new Stalls(_ -> {});
    private final ServiceRunner runner = new ServiceRunner(
            new ServiceCrew(tasks::add, () -> {}, System::nanoTime),
            tasks::add,
            stalls,
            standby,
            () -> atEase,
            LargeRuns.UNBOUNDED);
    private final InlineWorker worker = runner.worker;
    private volatile boolean stopped;

    private record Submitted(boolean kept, Thread submitter, CompletableFuture<Thread> finisher) {}

    @BeforeEach
    void start() {
        Standby.startThread(standby::serve);
    }

    @AfterEach
    void stop() {
        tasks.add(() -> stopped = true);
    }

    @Test
    void aStalledJobStopsItsThreadAndNotTheReplica() throws Exception {
        for (int stalls = 0; stalls < 3; stalls++) {
            Submitted stalled = stallAKeptJob();

            Thread heir = onReplica(Thread::currentThread);
            assertThat(heir).isNotSameAs(stalled.submitter());
            assertThat(stalled.finisher()).isNotDone();

            gate.release();
            assertThat(stalled.finisher().get()).isSameAs(heir);
        }
    }

    @Test
    void aThreadThatIsGivenUpEndsUnheardAndAnotherStandsBy() throws Exception {
        Submitted stalled = stallAKeptJob();
        onReplica(() -> {
            runner.abandon();
            return true;
        });
        assertThat(onReplica(stalls::threads)).isOne();

        gate.release();
        stalled.submitter().join();
        assertThat(stalled.finisher()).isNotDone();

        Submitted next = stallAKeptJob();
        assertThat(onReplica(Thread::currentThread)).isNotIn(next.submitter(), stalled.submitter());
        gate.release();
        finished(next);
    }

    @Test
    void afterASlowJobTheNextGoesElsewhere() throws Exception {
        Submitted stalled = stallAKeptJob();
        onReplica(Thread::currentThread);
        Thread.sleep(Standby.LIMIT_NANOS / 1_000_000);
        gate.release();
        stalled.finisher().get();

        assertThat(submit(false).kept()).isFalse();
    }

    @Test
    void aBusyReplicaKeepsNoJob() throws Exception {
        while (!finished(submit(false)).kept()) {
            Thread.sleep(1);
        }
        atEase = false;

        assertThat(submit(false).kept()).isFalse();
    }

    @Test
    void norDoesOneWithPagesOnDisk() throws Exception {
        while (!finished(submit(false)).kept()) {
            Thread.sleep(1);
        }
        runner.worker.expectDiskWaits(true);

        assertThat(submit(false).kept()).isFalse();
    }

    private Submitted stallAKeptJob() throws Exception {
        Submitted job = submit(true);
        while (!job.kept()) {
            finished(job);
            Thread.sleep(1);
            job = submit(true);
        }
        return job;
    }

    private static Submitted finished(Submitted job) throws Exception {
        job.finisher().get();
        return job;
    }

    private Submitted submit(boolean stallIfKept) throws Exception {
        var finisher = new CompletableFuture<Thread>();
        return onReplica(() -> {
            Thread submitter = Thread.currentThread();
            worker.submit(
                    () -> {
                        if (stallIfKept && Thread.currentThread().equals(submitter)) {
                            gate.acquireUninterruptibly();
                        }
                        return true;
                    },
                    _ -> finisher.complete(Thread.currentThread()));
            return new Submitted(worker.hasKept(), submitter, finisher);
        });
    }

    private <T> T onReplica(Supplier<T> work) throws Exception {
        return CompletableFuture.supplyAsync(work, tasks::add).get();
    }

    private boolean takeTurns() {
        while (!stopped) {
            try {
                tasks.take().run();
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            if (worker.hasKept() && !worker.runKept()) {
                return false;
            }
        }
        return true;
    }
}
