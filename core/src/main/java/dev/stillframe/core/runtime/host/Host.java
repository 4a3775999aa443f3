package dev.stillframe.core.runtime.host;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.cluster.Software;
import dev.stillframe.core.runtime.call.Request;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A replica's clocks, randomness, links and disk. One thread calls the replica, and the replica calls these. */
public interface Host {
    /** A clock that never goes back, and goes on while the process is paused. Its origin is arbitrary but positive. */
    long monotonicMicros();

    /** The time since 1970 by the wall clock, which may be wrong and may jump. */
    long wallMicros();

    /** Names the machine that a node runs on, whose wall clock it shares with the other nodes there. */
    default String machineOf(int node) {
        return "";
    }

    default KeyRights keyRights() {
        return KeyRights.ALL;
    }

    default OutsideWorld outside() {
        return OutsideWorld.NONE;
    }

    /** Null for a host whose cluster never changes. */
    default @Nullable Directory directory() {
        return null;
    }

    /** Any thread may ask. */
    default Software software() {
        return Software.THIS;
    }

    /** For a host that has no threads for lanes: what a step of this read takes there. */
    default StepCost costOfStep(Request call) {
        return StepCost.FREE;
    }

    /** Code that has not been compiled can take fewer reads than this, so a node that gets fewer rehearses nothing. */
    default int leastBusyReadsPerSecond() {
        return 400;
    }

    default Jit jit() {
        return Jit.NONE;
    }

    /** Differs from one start to the next. */
    RandomGenerator random();

    /** Sends a batch, copying it before it returns. It may be lost, late, repeated or reordered, but not altered. */
    void send(int node, byte[] batch, int length);

    Disk disk();

    /** A host whose replica ends only with its process needs none that ends. */
    default DiskLease diskLease() {
        return new DiskLease();
    }

    /** Where a reader keeps the rows that do not fit in its memory. It asks once. */
    default ScratchFile newScratchFile() {
        return ScratchFile.NONE;
    }

    /** For the log's writes, which must not queue behind long jobs. */
    Worker logWorker();

    /** For long jobs: checkpoints, state transfer and loading applications. */
    Worker bulkWorker();

    /** For writing the rows that a reader keeps over a restart, which may wait long for the disk. */
    default Worker keepWorker() {
        return bulkWorker();
    }

    /** For making proofs, which have deadlines. A real host keeps them from queueing behind long jobs. */
    default Worker proofWorker() {
        return bulkWorker();
    }

    /** For pieces of tables and other nodes' long scans, which must not wait behind a checkpoint. It may run several at once. */
    default Worker fillWorker() {
        return bulkWorker();
    }

    /** For reading pages of the state from the disk. It may run many jobs at once, which end in any order. */
    default Worker pageWorker() {
        return bulkWorker();
    }

    /** For updates, and whatever else may run service code. Its jobs are given one at a time. */
    default Worker serviceWorker() {
        return bulkWorker();
    }

    /** Hears whether the service worker's jobs may have to wait for pages. If so, none may run on the replica's thread. */
    default void expectDiskWaits(boolean expected) {}

    /** For hashing a large block while the service worker runs the next. */
    default Worker hashWorker() {
        return bulkWorker();
    }

    /** A block with fewer updates is hashed where it ran, since that takes little longer than handing it over. Any thread may ask. */
    default int leastUpdatesHashedApart() {
        return 200;
    }

    /** The processor time that the calling thread has used, or -1 if that is not known. */
    default long ownCpuMicros() {
        return -1;
    }

    /** The processor time that the service worker's thread has used. */
    default long serviceCpuMicros() {
        return 0;
    }

    /** The heap that the same thread has really allocated, whatever its runs were charged. */
    default long serviceAllocatedBytes() {
        return 0;
    }

    /** Gives up the service worker's job, whose callback is then never called. The next job gets a new thread. */
    default void abandonServiceWorker() {
        throw new UnsupportedOperationException("no job takes any time here");
    }

    default ServiceLog serviceLog() {
        return ServiceLog.STANDARD;
    }

    /** Loads an application, on a worker. A simulation loads each once for all of its replicas. */
    default Program load(byte[] jar, int spread) throws InvalidApplication {
        return Program.load(jar, spread);
    }

    /** The same for a new jar, whose initializers may allocate only so much. */
    default Program loadWithin(byte[] jar, int spread, long roomBytes) throws InvalidApplication {
        return Program.anyFits(roomBytes) ? load(jar, spread) : Program.loadWithin(jar, spread, roomBytes);
    }
}
