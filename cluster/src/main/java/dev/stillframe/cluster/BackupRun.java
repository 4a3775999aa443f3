package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.backup.Pins;
import dev.stillframe.core.across.backup.Restoration;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes a {@link Backup} of a running cluster, from one replica of each group, side by side. */
public final class BackupRun {
    /** The frame lies a little ahead, so that every replica is asked for it before any could have dropped it. */
    private static final long LEAD_MICROS = 200_000;

    private final ClusterConfig config;
    private final AdminClient admin;
    private final Path path;

    BackupRun(ClusterConfig config, AdminClient admin, Path path) {
        this.config = config;
        this.admin = admin;
        this.path = path;
    }

    /** The backup holds every update that was acknowledged before this call. The folder must be new or empty, and is a backup once {@link Backup#finish} has returned. */
    public static Backup take(ClusterFolder cluster, Path path) {
        try (var admin = new AdminClient(cluster.requireUpgraded())) {
            var run = new BackupRun(cluster.config(), admin, path);
            List<NodeStatus> nodes = run.requireEveryGroup();
            NewCluster.requireEmpty(DataFolder.createDurably(path));
            return run.copyOrRetry(nodes, _ -> {});
        } catch (IOException e) {
            throw ClusterException.of("cannot write a backup to " + path, e);
        }
    }

    /** Returns every node's status. */
    List<NodeStatus> requireEveryGroup() {
        List<NodeStatus> nodes = admin.status();
        nodes.forEach(this::requireNoUnknownGroup);
        sources(nodes);
        return nodes;
    }

    private List<Member> sources(List<NodeStatus> nodes) {
        return config.topology().groupNumbers().stream()
                .map(group -> source(group, nodes))
                .toList();
    }

    /** Tries once more after a refusal that passes by itself, as when the groups have yet to agree on their timekeepers. */
    Backup copyOrRetry(List<NodeStatus> nodes, Consumer<String> progress) throws IOException {
        try {
            return copy(nodes);
        } catch (ClusterException e) {
            if (!Pins.isPassing(ClusterException.reason(e))) {
                throw e;
            }
            progress.accept("trying once more, when the nodes have let go of the last try");
            LockSupport.parkNanos((Pins.SILENCE_MICROS + Signers.FRAME_MARGIN_MICROS) * 1000);
            deleteCopies();
            return copy(requireEveryGroup());
        }
    }

    void deleteCopies() throws IOException {
        for (int group : config.topology().groupNumbers()) {
            Files.deleteIfExists(Backup.fileOf(path, group));
        }
    }

    Backup copy(List<NodeStatus> nodes) {
        List<Member> sources = sources(nodes);
        // The sources are asked again, because waiting for a silent node has made the first answers old.
        long frame = Stream.concat(nodes.stream(), admin.status(sources).stream())
                        .mapToLong(NodeStatus::clockMicros)
                        .max()
                        .orElseThrow()
                + LEAD_MICROS;
        List<byte[]> digests = sources.stream()
                .gather(Gatherers.mapConcurrent(sources.size(), (Member source) -> copy(source, frame)))
                .toList();
        // This copy of the cluster file may be from before the cluster had users.
        boolean needsKeys = config.needsKeys()
                || sources.stream().anyMatch(source -> KeyCheck.needsKeys(admin, config.holderOf(source)));
        Topology topology = Restoration.topologyOf(
                config.topology(), newestRoster(nodes).topology().voting());
        return new Backup(path, frame, topology, RunningLimits.covering(nodes, config.limits()), digests, needsKeys);
    }

    /** This copy of the cluster file may be from before replicas or readers were added. */
    Roster newestRoster(List<NodeStatus> nodes) {
        List<NodeStatus> ahead = nodes.stream()
                .filter(node -> node.epoch() > config.topology().epoch())
                .max(Comparator.comparingLong(NodeStatus::epoch))
                .stream()
                .toList();
        return admin.rostersStillGivenBy(ahead).stream().findAny().orElseGet(config::roster);
    }

    /** A copy of the cluster file from before a group was added would leave that group's shards out. */
    private void requireNoUnknownGroup(NodeStatus node) {
        if (node.epoch() > config.topology().epoch()
                && IntStream.range(config.topology().groupBound(), Topology.MOST_GROUPS)
                        .anyMatch(group -> !node.shardsOf(group).isEmpty())) {
            throw new ClusterException(
                    "this copy of cluster.toml lacks a group that holds data. Use the one that was last changed");
        }
    }

    /** A follower if there is one, to spare the leader. */
    private Member source(int group, List<NodeStatus> nodes) {
        return nodes.stream()
                .filter(node -> config.topology().groupOf(node.member().node()) == group)
                .filter(NodeStatus::isReady)
                .min(Comparator.comparing(NodeStatus::isLeader).thenComparingLong(node -> -node.height()))
                .orElseThrow(() -> new ClusterException("no replica of " + Topology.groupName(group)
                        + " is ready, and a backup needs every group. `stillframe status` says what is wrong"))
                .member();
    }

    private byte[] copy(Member source, long frame) {
        Path file = Backup.fileOf(path, config.topology().groupOf(source.node()));
        var options = Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        try (var out = new DataFile(file.toString(), FileChannel.open(file, options, PrivateFile.OWNER_ONLY))) {
            JsonNode pinned = admin.pin(source.node(), frame);
            if (pinned.path("groups")
                    .valueStream()
                    .anyMatch(group -> !config.topology().hasGroup(group.asInt()))) {
                throw new ClusterException(
                        "this copy of cluster.toml lacks a group. Back up again, with the one that was last changed");
            }
            for (int index = 0; index < pinned.path("parts").asInt(); index++) {
                byte[] part = admin.pinnedPart(source.node(), frame, index);
                out.write(out.size(), part, 0, part.length);
            }
            out.sync();
            return HexFormat.of().parseHex(pinned.path("digest").asText());
        } catch (IOException | ClusterException e) {
            throw ClusterException.of("the backup in " + path + " is unfinished: copying from " + source.id(), e);
        }
    }
}
