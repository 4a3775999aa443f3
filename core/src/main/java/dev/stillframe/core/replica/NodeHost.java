package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.host.Host;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What a process gives each of its seats: its own, and those of the replicas that it holds. Only the node's thread calls it. */
public interface NodeHost {
    /**
     * A seat's disk and workers, which stay the same until it is {@linkplain #release released}.
     * Only the process's own is asked for the time, to write logs, and to send, which is then to a process.
     */
    Host hostOf(int seat) throws IOException;

    /** For each start of a seat, and each later topology. Its heap is its budget. */
    Settings settingsOf(int seat, Topology topology);

    /** Hears of a held replica before its first turn. */
    void started(HostedReplica replica);

    /** Hears that a held replica is about to end, with the failure that ends it unless it has been removed. */
    void ending(HostedReplica replica, @Nullable Throwable failure);

    /** Hears that the rest of a seat's batch could not be read. */
    void dropped(int sender, MalformedException cause);

    /** Closes all that a failed replica had open. None of its jobs is running, and its log has been synced. */
    void closeFiles(int seat);

    /** Hears that a seat has left the node, and that no job of its is running. */
    void release(int seat);
}
