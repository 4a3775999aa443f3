package dev.stillframe.server.conversion;

import dev.stillframe.cluster.DataFolder;
import dev.stillframe.cluster.Identity;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.Preparation;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.updates.deploy.LackedFields;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Opens the new files as a start would, so that whatever this release cannot take shows while the old one can still run. The
 * replica gets no turn, and so neither votes nor sends.
 */
final class Inspection implements Host, Worker {
    private interface Step {
        void run() throws IOException;
    }

    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final long beganNanos = System.nanoTime();
    private final ArrayDeque<Step> jobs = new ArrayDeque<>();
    private final Disk disk;

    private Inspection(Disk disk) {
        this.disk = disk;
    }

    static Preparation of(NodeFolder folder, DataFolder old, Disk fresh, Settings settings) throws IOException {
        return DiskWaits.allowed(() -> inspect(folder, old, fresh, settings));
    }

    private static Preparation inspect(NodeFolder folder, DataFolder old, Disk fresh, Settings settings)
            throws IOException {
        var host = new Inspection(fresh);
        Replica replica = Replica.start(settings, host);
        if (replica.membership().empty()) {
            return Preparation.EMPTY;
        }
        host.replay(replica);
        AppliedBlock tip = replica.tip();
        List<Shard> inDoubt = List.of();
        if (Identity.versionOf(old) == 0) {
            Adoption.requireOwn(folder, old, replica);
            inDoubt = replica.catalog().shards().stream()
                    .filter(shard -> shard.group() == settings.topology().groupOf(settings.self())
                            && !shard.service().tables().isEmpty())
                    .toList();
        }
        return new Preparation(
                false,
                tip.height(),
                tip.stamp(),
                names(inDoubt.stream().filter(shard -> !Adoption.hasRows(shard, tip.state()))),
                names(inDoubt.stream().filter(shard -> Adoption.hasRows(shard, tip.state()))),
                replica.status().warnings().stream()
                        .filter(warning -> warning.contains(Catalogs.UNLOADABLE))
                        .toList(),
                replica.catalog().placements().stream()
                        .flatMap(placement -> placement.program().undeclaredTables().stream())
                        .map(TableType::toString)
                        .toList(),
                LackedFields.in(tip.state(), replica.catalog(), settings.limits()));
    }

    private static List<String> names(Stream<Shard> shards) {
        return shards.map(Shard::name).toList();
    }

    /** It ends early at a block that only a peer could help with. */
    private void replay(Replica replica) throws IOException {
        long height = replica.tip().height();
        while (!replica.replay() && (!jobs.isEmpty() || replica.tip().height() != height)) {
            height = replica.tip().height();
            while (!jobs.isEmpty()) {
                jobs.remove().run();
            }
        }
    }

    @Override
    public <T> void submit(Job<T> job, Consumer<T> done) {
        jobs.add(() -> done.accept(job.run()));
    }

    @Override
    public long monotonicMicros() {
        return 1 + (System.nanoTime() - beganNanos) / 1000;
    }

    @Override
    public long wallMicros() {
        return System.currentTimeMillis() * 1000;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void send(int node, byte[] batch, int length) {
        throw new IllegalStateException("a replica that has had no turn sends nothing");
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public Worker logWorker() {
        return this;
    }

    @Override
    public Worker bulkWorker() {
        return this;
    }
}
