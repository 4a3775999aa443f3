package dev.stillframe.server;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.DataFolder;
import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.Identity;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.replica.HostedReplica;
import dev.stillframe.core.replica.NodeHost;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.server.lane.Priorities;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The folder, the workers and the budget of each seat in this process. For the node's thread. */
final class RealSeats implements NodeHost {
    private static final Logger LOG = LoggerFactory.getLogger(RealSeats.class);

    /** One seat's. Each has workers of its own, so that no group waits behind another's jobs. */
    record Seat(int number, DataFolder data, FaultyDisk disk, ServiceRunner service, RealHost host) {}

    /**
     * What the rest of the node gives them.
     *
     * @param folders a held replica's, by its seat
     */
    record Parts(
            IntFunction<NodeFolder> folders,
            Supplier<ServiceRunner> runners,
            BiFunction<Disk, ServiceRunner, RealHost> hosts,
            Worker spare,
            Consumer<HostedReplica> started,
            Consumer<HostedReplica> ending) {}

    private final Settings whole;
    private final long borrowableBytes;
    private final DataFolder ownData;
    private final Parts parts;
    private final Map<Integer, Seat> seats = new LinkedHashMap<>();
    private final Map<Integer, FolderPatience> locking = new HashMap<>();
    private long malformedBatches;

    /** {@code whole} has all of the process's memory, and its store's size includes {@code borrowableBytes} of the heap's. */
    RealSeats(Settings whole, long borrowableBytes, DataFolder ownData, Parts parts) {
        this.whole = whole;
        this.borrowableBytes = borrowableBytes;
        this.parts = parts;
        this.ownData = ownData;
    }

    Collection<Seat> all() {
        return seats.values();
    }

    @Override
    public Host hostOf(int number) throws IOException {
        if (!seats.containsKey(number)) {
            open(
                    number,
                    number == whole.self()
                            ? ownData
                            : lockUnlessHung(number, parts.folders().apply(number)));
        }
        return Objects.requireNonNull(seats.get(number)).host();
    }

    @Override
    public Host hostOfCopy(int number, Topology later) throws IOException {
        return open(number, lockUnlessHung(number, parts.folders().apply(number).under(later)));
    }

    private DataFolder lockUnlessHung(int number, NodeFolder folder) throws IOException {
        return locking.computeIfAbsent(number, _ -> new FolderPatience())
                .run(() -> lockOwn(folder), () -> true, RealSeats::close);
    }

    private static DataFolder lockOwn(NodeFolder folder) throws IOException {
        DataFolder data = DataFolder.lock(folder.data());
        try {
            Identity.check(folder, data);
            folder.sync();
            if (Identity.versionOf(data) == 0) {
                if (!data.list().isEmpty()) {
                    throw new ClusterException(folder.data() + " has lost its " + Identity.NAME
                            + ", and may be another replica's. Move it away, and the node copies that group's state");
                }
                Identity.adopt(folder, data, false);
            }
            Identity.raiseVersion(data);
            return data;
        } catch (IOException | ClusterException e) {
            data.close();
            throw e;
        }
    }

    private Host open(int number, DataFolder data) {
        var disk = new FaultyDisk(data);
        ServiceRunner service = parts.runners().get();
        RealHost host = parts.hosts().apply(disk, service);
        seats.put(number, new Seat(number, data, disk, service, host));
        return host;
    }

    @Override
    public Settings settingsOf(int number, Topology topology) {
        return NodeSettings.partOf(whole, borrowableBytes, number, topology);
    }

    @Override
    public void started(HostedReplica replica) {
        parts.started().accept(replica);
    }

    @Override
    public void ending(HostedReplica replica, @Nullable Throwable failure) {
        parts.ending().accept(replica);
    }

    @Override
    public void dropped(int sender, MalformedException cause) {
        if (Long.bitCount(++malformedBatches) == 1) {
            LOG.error("dropped a batch from node number {}, which makes {} so far", sender, malformedBatches, cause);
        }
    }

    @Override
    public Worker.Job<Supplier<Host>> opening(int number) {
        Seat seat = seats.get(number);
        if (seat != null) {
            return () -> {
                seat.disk().closeFiles();
                return seat::host;
            };
        }
        NodeFolder folder = parts.folders().apply(number);
        return () -> {
            DataFolder data = lockOwn(folder);
            return () -> open(number, data);
        };
    }

    @Override
    public Worker spareWorker() {
        return parts.spare();
    }

    @Override
    public void standBack(boolean back) {
        Priorities.OF_PROCESS.standBack(back);
    }

    @Override
    public void release(int number) {
        Seat seat = seats.remove(number);
        if (seat != null) {
            close(seat.data());
        }
    }

    private static void close(DataFolder data) {
        try {
            data.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void inject(Faults faults) {
        for (Seat seat : all()) {
            seat.disk().inject(faults.disk());
            seat.host().missetWallClock(faults.wallClockMs());
        }
    }
}
