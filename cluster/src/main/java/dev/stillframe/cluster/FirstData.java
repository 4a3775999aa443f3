package dev.stillframe.cluster;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.base.cluster.Seat;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Writes, on a running shared node, the first data of its replica of a group that is about to be added. The replica's folder
 * appears whole or not at all, and one that exists is never touched. For one thread at a time.
 */
public record FirstData(NodeFolder node, int group) {
    public static final int PART_BYTES = 1 << 20;

    /** Takes a part of what the group starts with. The parts come in order, and may begin again. */
    public void take(int offset, byte[] part, int totalBytes) throws IOException {
        Topology topology = node.config().topology();
        List<Integer> held = topology.heldBy(node.member().node());
        if (held.isEmpty() || topology.seats().stream().anyMatch(seat -> seat.group() == group)) {
            throw new ClusterException(
                    "only a shared node that has not heard of " + Topology.groupName(group) + " can found it");
        }
        String name = Seat.replica(group, topology.replicaOf(held.getFirst())).name();
        if (Files.exists(node.data().resolve(name))) {
            return;
        }
        Path draft = node.data().resolve(name + ".unfinished");
        if (offset == 0 && Files.exists(draft)) {
            ClusterFolder.delete(draft);
        }
        Path parts = Files.write(
                Files.createDirectories(draft).resolve("parts"),
                part,
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
        if (Files.size(parts) != (long) offset + part.length) {
            throw new IOException("the parts for " + name + " came out of order");
        }
        if (Files.size(parts) == totalBytes) {
            try (DataFolder data = DataFolder.lock(draft.resolve(name))) {
                Replica.format(data, Founding.checkpointOf(Files.readAllBytes(parts)));
                Identity.issue(node, name, data);
            }
            Files.move(draft.resolve(name), node.data().resolve(name), StandardCopyOption.ATOMIC_MOVE);
            DataFolder.sync(node.data());
            ClusterFolder.delete(draft);
        }
    }
}
