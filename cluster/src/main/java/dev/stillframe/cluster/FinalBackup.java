package dev.stillframe.cluster;

import static java.util.stream.Collectors.joining;

import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Stops every group for good, and then takes a {@link Backup}. Each step can be repeated, so a command that is interrupted
 * is run again. Nothing rests on its having seen the stops: the backup is finished only if each group's copy shows its own.
 */
public final class FinalBackup {
    /** Written before any group stops. It tells the folder from that of another backup, which must not be overwritten. */
    private static final String MARK = "final.toml";

    private static final String TRIAL = "trial";
    private static final String PORTS = "ports_without_tls";

    private FinalBackup() {}

    /** The folder must be new or empty, or hold an unfinished final backup. It is one once {@link Backup#finish} has returned. */
    public static Backup take(ClusterFolder cluster, Path path, Watch watch) {
        ClusterConfig config = cluster.config();
        try (var admin = new AdminClient(cluster.requireUpgraded())) {
            var run = new BackupRun(config, admin, path);
            List<NodeStatus> nodes = run.requireEveryGroup();
            mark(path, config.with(run.newestRoster(nodes)));
            if (nodes.stream().noneMatch(NodeStatus::leadsStopped)) {
                rehearse(config, admin, path.resolve(TRIAL), watch);
                awaitSameVersions(admin, watch);
            }
            stop(config, admin, watch);
            try {
                return copy(config, admin, path, watch);
            } catch (ClusterException e) {
                throw new ClusterException(
                        "the cluster has stopped, and has lost nothing. Run this command again, since "
                                + e.getMessage(),
                        e);
            }
        } catch (IOException e) {
            throw ClusterException.of("cannot write a backup to " + path, e);
        }
    }

    private static void mark(Path path, ClusterConfig config) throws IOException {
        if (!isIn(path) || Backup.isFinished(path)) {
            NewCluster.requireEmpty(DataFolder.createDurably(path));
        }
        // An old disk may come back with any port that the cluster has had.
        String ports = config.everyMember().stream()
                .filter(_ -> !config.tls())
                .map(member -> "\"" + member.httpPort() + "\"")
                .collect(joining(", ", PORTS + " = [", "]\n"));
        PrivateFile.write(
                path.resolve(MARK), "# Of `stillframe backup --final`, which stops its cluster for good.\n" + ports);
        DataFolder.sync(path);
    }

    /** The stop cannot be undone, so a full disk, too little memory or a state that fails its check must show before it. */
    private static void rehearse(ClusterConfig config, AdminClient admin, Path path, Watch watch) throws IOException {
        watch.progress().accept("trying an ordinary backup first, while the cluster runs");
        DataFolder.createDurably(path);
        try {
            copy(config, admin, path, watch).finish();
        } catch (ClusterException e) {
            throw new ClusterException("this run has stopped nothing, since its trial failed: " + e.getMessage(), e);
        } finally {
            ClusterFolder.delete(path);
        }
    }

    /** Stopped groups could not finish the deployment, which one that then lost its majority would wait for. */
    private static void awaitSameVersions(AdminClient admin, Watch watch) {
        watch.await("an unfinished deployment (if it was interrupted, deploy again) before anything stops", () -> {
            List<NodeStatus> leaders =
                    admin.status().stream().filter(NodeStatus::isLeader).toList();
            return leaders.stream()
                    .filter(leader -> !leader.json()
                            .path("applications")
                            .equals(leaders.getFirst().json().path("applications")))
                    .map(leader -> leader.member().id() + " differs from "
                            + leaders.getFirst().member().id())
                    .toList();
        });
    }

    private static void stop(ClusterConfig config, AdminClient admin, Watch watch) {
        List<Integer> running = new ArrayList<>(config.topology().groupNumbers());
        watch.await("groups to stop", () -> {
            running.removeIf(group -> admin.leader(group)
                    .filter(leader ->
                            AdminClient.succeeds(() -> admin.tellLeader(leader.node(), group, "/v1/admin/stop", "")))
                    .isPresent());
            return running.stream().map(Topology::groupName).toList();
        });
        watch.progress().accept("every group has stopped for good");
    }

    private static Backup copy(ClusterConfig config, AdminClient admin, Path path, Watch watch) throws IOException {
        var run = new BackupRun(config, admin, path);
        run.deleteCopies();
        return run.copyOrRetry(run.requireEveryGroup(), watch.progress());
    }

    static boolean isIn(Path path) {
        return Files.exists(path.resolve(MARK));
    }

    /** Without TLS a client cannot tell one cluster's node from another's, so only the port keeps it from an old disk. */
    static void requireOtherPorts(Path path, ClusterPlan plan) {
        if (plan.tls() || !isIn(path)) {
            return;
        }
        try {
            List<String> old =
                    ClusterFile.fields(Files.readString(path.resolve(MARK))).texts(PORTS);
            for (int port = plan.firstPort(); port < plan.firstPort() + plan.ports(); port++) {
                if (old.contains(Integer.toString(port))) {
                    throw new ClusterException("the cluster of this backup took calls on port " + port + ", without"
                            + " TLS. If an old copy of its disk were started, it would take the new cluster's calls there."
                            + " Give --port a number above " + old.getLast() + ", or use --tls");
                }
            }
        } catch (IOException e) {
            throw ClusterException.of("cannot read " + path.resolve(MARK), e);
        }
    }
}
