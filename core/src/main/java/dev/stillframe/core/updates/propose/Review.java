package dev.stillframe.core.updates.propose;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.FailedMessage;
import dev.stillframe.core.across.message.FailedMessages;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.move.Retirement;
import dev.stillframe.core.across.reshard.Reshard;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.LeftKeys;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.PastReleases;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.state.Rows;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
     * Rows and messages are judged only before activation. The old code may have made more since, but by then other
     * groups have gone ahead.
     */
    static List<String> obstacles(Catalog catalog, Rows state, Placement next, boolean activating, Settings settings) {
        var review = new Review(catalog, state, next);
        review.checkCode();
        review.checkLeftovers();
        review.checkMoves(settings.group());
        if (review.obstacles.isEmpty() && !activating) {
            review.checkMemory(settings.heapBytes() / 3);
            review.checkRows();
            review.checkMessages();
        }
        return List.copyOf(review.obstacles);
    }

    private void checkCode() {
        if (deployed != null) {
            obstacles.addAll(
                    next.program().incompatibilities(deployed.program(), PastReleases.includes(state, next.release())));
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

    /** One application is bounded by its initializers' budget, and several by this. An upgrade of about the same size always passes. */
    private void checkMemory(long mostBytes) {
        long others = catalog.placements().stream()
                .filter(other -> other != deployed)
                .mapToLong(other -> other.program().bytes())
                .sum();
        long own = next.program().bytes();
        if (others > 0
                && others + own > mostBytes
                && (deployed == null || own > 2 * deployed.program().bytes())) {
            obstacles.add("its classes and constants may take " + (own >> 20) + " MiB beside the other applications' "
                    + (others >> 20) + " MiB, and a node has room for " + (mostBytes >> 20)
                    + " MiB; keep large data in a Table, or give the nodes more heap");
        }
    }

    /** A move copies the tables that its shard had when it began, to a group that runs the same code. */
    private void checkMoves(int group) {
        Reshard reshard = Reshard.of(state);
        if (reshard != null && !reshard.isDecided()) {
            obstacles.add(reshard.describe() + "; deploy when that is done");
        }
        if (Retirement.hasBegun(state) && next.shards().anyMatch(shard -> shard.group() == group)) {
            obstacles.add("a new service would lie in " + Topology.groupName(group)
                    + "; first finish `stillframe group remove " + Topology.groupName(group) + "`");
        }
        Move.all(state).stream()
                .filter(move -> move.phase() != Move.Phase.PURGING)
                .forEach(move -> obstacles.add(move.describe() + "; deploy when that is done"));
    }

    private void checkLeftovers() {
        Leftovers leftovers = Leftovers.of(state);
        obstacles.addAll(LeftKeys.obstacles(state, next, leftovers.tablesFoundBy(next)));
        for (Leftovers.Table table : leftovers.tablesFoundBy(next)) {
            if (table.dropped()) {
                obstacles.add(table + ": is half deleted; first finish with `stillframe drop " + table + "`");
            }
        }
        for (ServiceType service : next.program().services()) {
            var placed = Leftovers.Service.of(next.shardsOf(service));
            for (Leftovers.Service removed : leftovers.services()) {
                boolean namesake = removed.name().equals(placed.name())
                        || !Collections.disjoint(removed.shards(), placed.shards());
                if (namesake
                        && !(removed.shards().equals(placed.shards()) && removed.firstGroup() == placed.firstGroup())) {
                    obstacles.add(service + ": would be " + placeOf(placed) + ", but the removed service "
                            + removed.name() + " was " + placeOf(removed)
                            + "; give it that place in @Application's list, or another name");
                }
            }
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
                || PastReleases.includes(state, next.release())) {
            return;
        }
        for (Leftovers.Table table : Leftovers.tablesLeft(deployed, next, state)) {
            obstacles.add(table + ": was removed, but has rows; delete them first, or keep the table's field");
        }
    }

    /** A message outlives the version that sent it. */
    private void checkMessages() {
        Map<String, ServiceType> services = next.shards().collect(Collectors.toMap(Shard::name, Shard::service));
        for (Channel channel : Channel.all(state)) {
            ServiceType sender = services.get(channel.from());
            ServiceType receiver = services.get(channel.to());
            if (sender != null || receiver != null) {
                for (Letter letter : channel.waiting(state)) {
                    require(receiver, letter.method(), letter.kind());
                    require(sender, letter.callback(), ServiceMethod.Kind.CALLBACK);
                }
            }
        }
        if (removesAHandler()) {
            for (String shard : Timer.shards(state)) {
                Timer.all(state, shard)
                        .forEach(timer -> require(
                                services.get(timer.channel().to()),
                                timer.letter().method(),
                                timer.letter().kind()));
            }
            FailedMessages.all(state)
                    .map(FailedMessage::message)
                    .forEach(message -> require(
                            services.get(message.channel().to()),
                            message.letter().method(),
                            message.letter().kind()));
        }
    }

    /** There may be a million timers, so they are read only if the answer could matter. */
    private boolean removesAHandler() {
        return deployed != null
                && next.program().services().stream()
                        .anyMatch(service -> deployed.program().services().stream()
                                .filter(old -> old.name().equals(service.name()))
                                .flatMap(old -> old.methods().stream())
                                .anyMatch(old -> old.kind() != ServiceMethod.Kind.READ
                                        && !has(service, old.name(), old.kind())));
    }

    private static boolean has(ServiceType service, String method, ServiceMethod.Kind kind) {
        ServiceMethod found = service.method(method);
        return found != null && found.kind() == kind;
    }

    private void require(@Nullable ServiceType service, @Nullable String method, ServiceMethod.Kind kind) {
        if (service != null && method != null && !has(service, method, kind)) {
            obstacles.add(service + "." + method + ": was removed, but messages that need it are still waiting");
        }
    }
}
