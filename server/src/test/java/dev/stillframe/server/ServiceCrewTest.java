package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.sandbox.ServiceThread;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test's thread is the node's, and the clock moves only when a test moves it. */
@Timeout(60)
class ServiceCrewTest {
    private static final long SMALL_NANOS = ServiceCrew.SHARE_NANOS / 20;

    private final Queue<Runnable> left = new ConcurrentLinkedQueue<>();
    private final Semaphore roused = new Semaphore(0);
    private final AtomicLong nanos = new AtomicLong();
    private final ServiceCrew crew = new ServiceCrew(left::add, roused::release, nanos::get);
    private final Semaphore begun = new Semaphore(0);
    private final Semaphore gate = new Semaphore(0);
    private final List<Thread> heard = new ArrayList<>();

    @Test
    void theSmallJobsOfOneTickShareAThreadAndOneWakeUp() {
        submitGated(SMALL_NANOS);
        for (int i = 0; i < 11; i++) {
            submit(SMALL_NANOS);
        }

        gate.release();
        hear();

        assertThat(heard).hasSize(12).containsOnly(heard.getFirst());
        assertThat(roused.availablePermits()).isZero();
        assertThat(crew.isIdle()).isTrue();
    }

    @Test
    void largeJobsRunSideBySide() {
        for (int i = 0; i < 3; i++) {
            submitGated(ServiceCrew.SHARE_NANOS);
        }

        gate.release(3);
        hear();

        assertThat(heard).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void aStuckJobKeepsAnotherWaitingOnlyForThePatience() {
        submitGated(SMALL_NANOS);
        submit(SMALL_NANOS);

        nanos.addAndGet(crew.turn());
        assertThat(nanos.get()).isEqualTo(ServiceCrew.PATIENCE_NANOS);
        assertThat(crew.turn()).isEqualTo(Long.MAX_VALUE);
        hear();
        submit(SMALL_NANOS);
        hear();

        assertThat(heard).hasSize(2);
        gate.release();
    }

    @Test
    void aRunningJobThatIsDroppedTakesOnlyItsThreadAlong() throws InterruptedException {
        ServiceCrew.Task stuck = submitGated(SMALL_NANOS);
        submit(SMALL_NANOS);

        ServiceThread abandoned = crew.drop(stuck);
        var _ = crew.turn();
        hear();
        gate.release();
        abandoned.join();

        assertThat(left).isEmpty();
        assertThat(heard).hasSize(1).doesNotContain(abandoned);
    }

    @Test
    void oneThatHasEndedOrNotBegunCostsNoOtherJobItsThread() {
        ServiceCrew.Task ended = submitGated(SMALL_NANOS);
        crew.submit(this::waitAtTheGate, heard::add, SMALL_NANOS);
        ServiceCrew.Task waiting = submit(SMALL_NANOS);
        gate.release();
        begun.acquireUninterruptibly();

        assertThat(crew.drop(ended)).isNull();
        assertThat(crew.drop(waiting)).isNull();
        gate.release();
        hear();

        assertThat(heard).singleElement().matches(thread -> !((ServiceThread) thread).isAbandoned());
    }

    private ServiceCrew.Task submit(long expectedNanos) {
        return crew.submit(Thread::currentThread, heard::add, expectedNanos);
    }

    /** Returns once it has begun. */
    private ServiceCrew.Task submitGated(long expectedNanos) {
        ServiceCrew.Task task = crew.submit(this::waitAtTheGate, heard::add, expectedNanos);
        begun.acquireUninterruptibly();
        return task;
    }

    private Thread waitAtTheGate() {
        begun.release();
        gate.acquireUninterruptibly();
        return Thread.currentThread();
    }

    private void hear() {
        roused.acquireUninterruptibly();
        for (Runnable task = left.poll(); task != null; task = left.poll()) {
            task.run();
        }
    }
}
