package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.across.move.Retirement;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.CodeGrowth;
import dev.stillframe.core.group.catalog.Condemned;
import dev.stillframe.core.group.catalog.LeftKeys;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.LostReleases;
import dev.stillframe.core.group.catalog.PastReleases;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.updates.block.BlockRun;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds every reason why one group must refuse a release. */
final class Review {
    private final Catalog catalog;
    private final Rows state;
    private final Placement next;
    private final @Nullable Placement deployed;
    private final Set<String> obstacles = new LinkedHashSet<>();

    private Review(Catalog catalog, Rows state, Placement next) {
        this.catalog = catalog;
        this.state = state;
        this.next = next;
        this.deployed = catalog.placementOf(next.release().application());
    }

    /**
     * Memory and removed tables are judged only before activation. The old code may have made more rows since, but by then
     * other groups have gone ahead, and the rows are kept.
     */
    static List<String> obstacles(BlockRun run, Placement next, boolean activating, Settings settings) {
        var review = new Review(run.catalog(), run.state(), next);
        review.checkCode();
        review.checkLeftovers();
        review.obstacles.addAll(ReturningServiceCheck.obstacles(run.state(), run.catalog(), next));
        review.checkMoves(settings.group());
        if (review.obstacles.isEmpty() && !activating) {
            CodeGrowth.of(
                            CodeGrowth.sizeOf(next.program(), next.homes()),
                            review.catalog.placements(),
                            next.homes(),
                            List.of())
                    .excessOn("a node", settings.codeShareBytes())
                    .ifPresent(review.obstacles::add);
            review.checkRows();
        }
        return List.copyOf(review.obstacles);
    }

    private void checkCode() {
        if (deployed != null) {
            boolean rollback = PastReleases.isRollback(state, next.release());
            obstacles.addAll(next.program().incompatibilities(deployed.program(), rollback));
        }
        for (Placement other : catalog.placements()) {
            if (other != deployed) {
                Set<String> taken = other.names().collect(Collectors.toSet());
                next.names()
                        .filter(taken::contains)
                        .forEach(name -> obstacles.add("application "
                                + other.release().application() + " already has a service named " + name));
            }
        }
    }

    /**
     * A move copies the tables that its shard had when it began, to a group that runs the same code. But it may wait for a group that
     * has lost the running jar, and cannot rejoin without it. Deploying that jar again changes no code here.
     */
    private void checkMoves(int group) {
        boolean repeatsForAnother = deployed != null
                && deployed.release().equals(next.release())
                && !catalog.lost().isEmpty();
        if (!repeatsForAnother) {
            Rearrangements.of(state).forEach(each -> obstacles.add(each + "; deploy when that is done"));
        }
        for (int leaving : Retirement.groupsLeaving(state, group)) {
            if (next.shards().anyMatch(shard -> shard.group() == leaving)) {
                obstacles.add("a new service would lie in " + Topology.groupName(leaving)
                        + "; first finish `stillframe group remove " + Topology.groupName(leaving) + "`");
            }
        }
    }

    private void checkLeftovers() {
        Leftovers leftovers = Leftovers.of(state);
        obstacles.addAll(LeftKeys.obstacles(state, next, leftovers.tablesFoundBy(next)));
        for (Leftovers.Table table : leftovers.tablesFoundBy(next)) {
            if (table.dropped() && !table.isOfIndex()) {
                obstacles.add(table + ": is half deleted; first finish with `stillframe drop " + table + "`");
            }
        }
        for (ServiceType service : next.program().services()) {
            service.declaredTables().forEach(table -> checkFindsRows(table, leftovers));
            Stream.concat(
                            Stream.of(service.name()),
                            service.declaredTables().stream().map(TableType::toString))
                    .filter(name -> Condemned.has(state, name))
                    .forEach(name -> obstacles.add(
                            name + ": was dropped, but not in every group; first finish with `stillframe drop " + name
                                    + "`"));
            var placed = Leftovers.Service.of(next.shardsOf(service));
            for (Leftovers.Service removed : leftovers.services()) {
                boolean namesake = removed.name().equals(placed.name())
                        || !Collections.disjoint(removed.shards(), placed.shards());
                if (namesake
                        && !(removed.shards().equals(placed.shards()) && removed.firstGroup() == placed.firstGroup())) {
                    obstacles.add(
                            service + ": would be " + placeOf(placed) + ", but the removed service "
                                    + removed.name() + " was " + placeOf(removed)
                                    + "; give it that place in @Application's list and that number of shards, which --spread multiplies, or another name");
                }
            }
        }
    }

    /** A table with other types lies under another prefix, and would look empty. One that already runs so, here or in the other groups, hides nothing more. */
    private void checkFindsRows(TableType table, Leftovers leftovers) {
        List<Leftovers.Table> namesakes = leftovers.tablesNamed(table.toString());
        ServiceType running = deployed == null
                ? null
                : deployed.program().service(table.service().name());
        if (!namesakes.isEmpty()
                && !LostReleases.includes(state, next.release())
                && (running == null || running.rowsOf(table) == null)
                && Collections.disjoint(namesakes, leftovers.tablesFoundBy(next))) {
            obstacles.add(table
                    + ": has rows from an earlier version with another type of key or value, which this jar would not find."
                    + " Keep those types, mark an Integer that became a Long with keyWasInt() or valueWasInt(), give the table another name,"
                    + " or delete the rows with `stillframe drop " + table + "`");
        }
    }

    private static String placeOf(Leftovers.Service service) {
        String group = Topology.groupName(service.firstGroup());
        return service.shards().size() == 1 ? "in " + group : service.shards().size() + " shards from " + group + " on";
    }

    /** A rollback may leave rows behind, since it cannot wait for their deletion. */
    private void checkRows() {
        if (deployed == null
                || !PastReleases.areKnown(state, next.release())
                || PastReleases.isRollback(state, next.release())) {
            return;
        }
        for (Leftovers.Table table : Leftovers.tablesLeft(deployed, next, state)) {
            if (!table.isOfIndex()) {
                obstacles.add(table + ": was removed, but has rows; delete them first, or keep the table's field");
            }
        }
    }
}
