package dev.stillframe.cluster;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.updates.deploy.LackedFields;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds what must be done to a running cluster of an earlier release before its {@link Upgrade}. It changes nothing there, and saves only the {@link CheckedHeights}. It reads a
 * copy of each group's state as a backup does, and judges that by this release's rules. Each remedy works on 0.3.0.
 */
public final class UpgradeCheck {
    private static final int FIRST_VERSION_THAT_DECLARES = 3;

    /** Its state may not fit in memory, and it has had this release's rules for tables, fields and shard keys. */
    private static final int FIRST_VERSION_ON_DISK = 4;

    private final ClusterFolder folder;
    private final Set<String> findings = new LinkedHashSet<>();
    private final Set<String> notes = new LinkedHashSet<>();

    /**
     * Each line says what is wrong, and what to do.
     *
     * @param notes what only the operator can judge, or what can be done only after the upgrade
     */
    public record Report(List<String> findings, List<String> notes) {}

    private UpgradeCheck(ClusterFolder folder) {
        this.folder = folder;
    }

    public static Report of(ClusterFolder folder) {
        var check = new UpgradeCheck(folder);
        try (var admin = new AdminClient(folder)) {
            List<NodeStatus> nodes = admin.requireCurrent(admin.status());
            if (nodes.stream().noneMatch(node -> Upgrade.runsEarlierVersion(node) && node.isReady())) {
                throw new ClusterException("no node of an earlier release is ready, and the check is for a cluster that"
                        + " still runs one. `stillframe status` shows each node's release");
            }
            nodes.forEach(check::checkNode);
            check.checkCommands(nodes);
            check.checkKeys(admin, nodes);
            check.checkStates(admin);
        }
        return new Report(List.copyOf(check.findings), List.copyOf(check.notes));
    }

    private void checkNode(NodeStatus node) {
        Member member = node.member();
        Topology topology = folder.config().topology();
        int group = topology.groupOf(member.node());
        if (Preparation.isWaiting(node)) {
            findings.add(
                    member.id() + " already runs " + Version.release() + ", which cannot be taken node by node, so it"
                            + " serves nothing. Start it on the earlier release again, until all nodes can be restarted at once.");
        } else if (!node.isReady()) {
            findings.add(member.id() + (node.isDown() ? " is down" : " is not ready") + ", and an upgrade needs every"
                    + " node. Start it, and wait until it is ready. If its machine is lost, run `stillframe "
                    + (group == Topology.NO_GROUP && !topology.isShared(member.node())
                            ? "reader remove " + member.id()
                            : "replace " + folder.config().holderOf(member).id() + " --host HOST")
                    + "`.");
        } else if (folder.config().tls()
                && !topology.isHeld(member.node())
                && node.certifiedGeneration() < member.generation()) {
            findings.add(member.id() + " took another machine's place, and its certificate may not say so. Run this"
                    + " release's `stillframe rotate certificates --renamed`, and copy its folder to its host.");
        }
        if (node.hasMovingShards()) {
            findings.add("A shard of " + Topology.groupName(group) + " is moving. Wait until `stillframe status` no"
                    + " longer says so.");
        }
    }

    private void checkCommands(List<NodeStatus> nodes) {
        String unfinished = folder.config().changes().unfinished();
        if (!unfinished.isEmpty()) {
            findings.add(Changes.adviceToRepeat(unfinished));
        }
        findings.addAll(HalfReshardings.of(folder, nodes));
        findings.addAll(UnfinishedRotations.of(folder, nodes));
    }

    private void checkKeys(AdminClient admin, List<NodeStatus> nodes) {
        var byNode = new LinkedHashMap<String, List<String>>();
        for (NodeStatus node : nodes) {
            if (!node.isDown()) {
                KeyCheck.keysOf(admin, folder.config().holderOf(node.member()))
                        .ifPresent(keys -> byNode.put(node.member().id(), keys));
            }
        }
        Upgrade.whyOtherKeys(folder.config(), byNode)
                .ifPresent(why -> findings.add("`stillframe upgrade` would be refused: " + why + "."));
    }

    private void checkStates(AdminClient admin) {
        Path copy;
        try {
            copy = Files.createTempDirectory("stillframe-check");
        } catch (IOException e) {
            throw ClusterException.of("cannot make a temporary folder", e);
        }
        try {
            var run = new BackupRun(folder.config(), admin, copy);
            Backup backup = run.copy(run.requireEveryGroup());
            var heights = new TreeMap<Integer, Long>();
            for (int group : backup.topology().groupNumbers()) {
                AppliedBlock copied = backup.read(group, hasOldRules());
                heights.put(group, copied.height());
                checkState(copied.state());
            }
            CheckedHeights.save(folder, heights);
        } catch (ClusterException e) {
            findings.add("The data could not be checked: " + ClusterException.reason(e) + ".");
        } finally {
            ClusterFolder.delete(copy);
        }
    }

    private boolean hasOldRules() {
        return folder.recordedVersion() < FIRST_VERSION_ON_DISK;
    }

    private void checkState(Rows state) {
        Deployment deployment = Deployment.of(state.get(Deployment.key()));
        for (Release release : deployment.releases()) {
            try {
                Program program =
                        Program.loadAccepted(Objects.requireNonNull(state.get(Jars.key(release))), release.spread());
                if (hasOldRules()) {
                    int groups = folder.config().topology().foundingGroups();
                    checkApplication(state, new Placement(release, program, groups).with(deployment.homes()));
                }
            } catch (InvalidApplication e) {
                findings.add(Version.release() + " cannot load " + release.application() + ": " + e.getMessage()
                        + ". Deploy a version without that.");
            }
        }
    }

    private void checkApplication(Rows state, Placement running) {
        var catalog = new Catalog(List.of(running), running.homes());
        for (String lacked : LackedFields.in(state, catalog, folder.config().limits())) {
            findings.add(lacked + ". Deploy a version whose record has that field. To give the field up, use"
                    + " `stillframe deploy --erase` after the upgrade.");
        }
        Program program = running.program();
        if (!program.undeclaredTables().isEmpty()) {
            String why = "In " + running.release().application() + ", " + program.whyUndeclared() + ".";
            if (folder.recordedVersion() >= FIRST_VERSION_THAT_DECLARES) {
                findings.add(why);
            } else {
                notes.add(
                        why + " This cluster cannot take that jar yet. Have it ready, upgrade with `stillframe upgrade"
                                + " --declare-later`, and then deploy it. Updates are refused in between.");
            }
        }
        program.services()
                .forEach(service -> service.methods().stream()
                        .filter(ServiceMethod::computesShardKey)
                        .forEach(method -> notes.add("A constructor assigns to the shard key of " + service.name() + "."
                                + method.name()
                                + ". A call whose key it changes will be a bad_request, so have clients send"
                                + " the key in its final form.")));
    }
}
