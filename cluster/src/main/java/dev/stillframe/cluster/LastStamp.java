package dev.stillframe.cluster;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.checkpoint.StateFiles;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.log.Log;
import dev.stillframe.core.updates.block.Block;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds how far a cluster's stamps have come, also while no node is ready. No wall clock shows that, since they leap at each loss. */
final class LastStamp {
    private LastStamp() {}

    /**
     * The latest that these nodes tell of, or that the stopped nodes of this folder have. It is 0 if none has any.
     *
     * @param latestData the operator's word that no loss of updates is later than all of that, without which some node must be sure
     */
    static long of(ClusterFolder cluster, List<NodeStatus> nodes, boolean latestData) {
        LongStream told = nodes.stream().mapToLong(node -> Math.max(node.clockMicros(), node.lastLoggedStamp()));
        if (nodes.stream().anyMatch(FormerSigners::isSure)) {
            return told.reduce(0, Math::max);
        }
        if (!latestData) {
            throw new ClusterException("nothing was changed: no node is ready, so none can say how far the frames have"
                    + " come, and true proofs that the old key has signed might fail afterwards. Add --latest-data if no"
                    + " group has ever lost updates, or if a node that runs, or a stopped one in this folder, has data"
                    + " from after the last such loss");
        }
        LongStream stored = cluster.config().voters().stream()
                .mapToLong(voter -> storedIn(cluster.node(voter.node()).data()));
        return LongStream.concat(told, stored).reduce(0, Math::max);
    }

    private static long storedIn(Path data) {
        if (!Files.exists(data.resolve(DataFolder.LOCK))) {
            return 0; // No node has run here.
        }
        try (DataFolder disk = DataFolder.lock(data)) {
            return Stream.concat(
                            StateFiles.lastHeader(disk).stream().map(bytes -> Header.read(new Decoder(bytes))),
                            Log.lastPayloads(disk).stream()
                                    .filter(payload -> !Block.isOfFormatOne(payload))
                                    .map(payload -> Block.parse(payload).header()))
                    .mapToLong(Header::stamp)
                    .reduce(0, Math::max);
        } catch (IOException | ClusterException | MalformedException _) {
            return 0; // It is in use or cannot be read, and another may do.
        }
    }
}
