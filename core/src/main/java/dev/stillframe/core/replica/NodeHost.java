package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a process gives each of its seats: its own, and those of the replicas that it holds. Only the node's thread calls it. */
public interface NodeHost {
    /**
     * A seat's disk and workers, which stay the same until it is {@linkplain #release released}.
     * Only the process's own is asked for the time, to write logs, and to send, which is then to a process.
     */
    Host hostOf(int seat) throws IOException;

    /** The same for a seat that this spare would hold under a later topology. If it comes to hold it, the host stays the same. */
    Host hostOfCopy(int seat, Topology later) throws IOException;

    /** For each start of a seat, and each later topology. Its heap is its budget. */
    Settings settingsOf(int seat, Topology topology);

    /** Hears of a held replica before its first turn. */
    void started(HostedReplica replica);

    /** Hears that a held replica is about to end, with the failure that ends it unless it has been removed. */
    void ending(HostedReplica replica, @Nullable Throwable failure);

    /** Hears that the rest of a seat's batch could not be read. */
    void dropped(int sender, MalformedException cause);

    /**
     * A job for a worker, which makes a failed replica's folder ready for its next life, and closes all that the last had open. What the
     * job returns is for the node's thread, and does not block.
     */
    Worker.Job<Supplier<Host>> opening(int seat);

    /** Starts each job at once, on a thread of its own. It is given a few for each seat at most. */
    Worker spareWorker();

    /** Has the process leave its machine's cores to other processes, or ends that. Nothing but speed depends on it. */
    void standBack(boolean back);

    /** Hears that a seat has left the node, and that no job of its is running. */
    void release(int seat);
}
