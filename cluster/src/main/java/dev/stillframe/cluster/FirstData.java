package dev.stillframe.cluster;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.base.cluster.Seat;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * Writes, on a running shared node, the first data of its replica of a group that is about to be added. The replica's folder
 * appears whole or not at all, and one that exists is never touched. For one thread at a time.
 */
public record FirstData(NodeFolder node, int group) {
    public void write(byte[] founding) throws IOException {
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
        if (Files.exists(draft)) {
            ClusterFolder.delete(draft);
        }
        try (DataFolder data = DataFolder.lock(Files.createDirectories(draft).resolve(name))) {
            Replica.format(data, Founding.checkpointOf(founding));
            Identity.issue(node, name, data);
        }
        Files.move(draft.resolve(name), node.data().resolve(name), StandardCopyOption.ATOMIC_MOVE);
        DataFolder.sync(node.data());
        ClusterFolder.delete(draft);
    }
}
