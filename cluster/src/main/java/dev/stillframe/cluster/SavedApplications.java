package dev.stillframe.cluster;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a backup's states show of its applications. It stands in for what the manifests of earlier releases cannot vouch for. */
final class SavedApplications {
    private final Map<Release, Program> programs = new HashMap<>();
    private final Map<Integer, Set<Long>> tablesByGroup = new HashMap<>();

    /** The shards and services that some group has begun to move, or has resharded. */
    private final Set<String> displaced = new HashSet<>();

    private boolean hasUnloadable;

    void addKey(int group, byte[] key) {
        tablesByGroup.computeIfAbsent(group, _ -> new HashSet<>()).add(StateKeys.tableOf(key));
    }

    void add(Rows state) {
        Deployment deployment = Deployment.of(state.get(Deployment.key()));
        displaced.addAll(deployment.homes().moved().keySet());
        displaced.addAll(deployment.homes().resharded().keySet());
        for (Release release : deployment.releases()) {
            try {
                if (!programs.containsKey(release)) {
                    programs.put(
                            release,
                            Program.loadAccepted(Objects.requireNonNull(Jars.find(state, release)), release.spread()));
                }
            } catch (InvalidApplication _) {
                hasUnloadable = true;
            }
        }
        displaced.addAll(unmoved(1)
                .map(Shard::name)
                .filter(shard -> Move.find(state, shard) != null)
                .toList());
    }

    boolean mayHaveMethodsForUsers() {
        return hasUnloadable
                || programs.values().stream()
                        .flatMap(program -> program.services().stream())
                        .flatMap(service -> service.methods().stream())
                        .anyMatch(ServiceMethod::forUsers);
    }

    /** Throws if a cluster of this shape would look for rows where they are not. */
    void requireFit(Topology topology, int mostFoundingGroups) {
        // Rows can be left over from an earlier placement, so only a number that fits them all can overrule the
        // manifest's.
        if (!fits(topology.foundingGroups())) {
            IntStream.rangeClosed(1, mostFoundingGroups)
                    .filter(this::fits)
                    .findFirst()
                    .ifPresent(founding -> {
                        throw new ClusterException(
                                "its manifest is damaged, since its rows lie as with founding_groups = " + founding);
                    });
        }
        unmoved(topology.foundingGroups())
                .filter(shard -> !topology.hasGroup(shard.group()))
                .findFirst()
                .ifPresent(shard -> {
                    throw new ClusterException("its manifest lacks " + Topology.groupName(shard.group())
                            + ", which holds " + shard.name());
                });
    }

    private boolean fits(int foundingGroups) {
        return unmoved(foundingGroups)
                .noneMatch(shard -> tablesByGroup.entrySet().stream()
                        .filter(held -> held.getKey() != shard.group())
                        .anyMatch(held -> shard.service().tables().stream()
                                .map(shard::prefixOf)
                                .anyMatch(held.getValue()::contains)));
    }

    private Stream<Shard> unmoved(int foundingGroups) {
        return programs.entrySet().stream()
                .flatMap(each -> new Placement(each.getKey(), each.getValue(), foundingGroups).shards())
                .filter(shard -> !displaced.contains(shard.name())
                        && !displaced.contains(shard.service().name()));
    }
}
