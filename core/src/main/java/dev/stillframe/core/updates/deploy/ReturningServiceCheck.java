package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TypeHistory;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.PastReleases;
import dev.stillframe.core.group.catalog.PastTypes;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.catalog.TypeRecovery;
import dev.stillframe.core.group.state.Rows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges a release by what the running one does not show: who left a service behind, and how its rows were placed and written. */
final class ReturningServiceCheck {

    private final Rows state;
    private final Catalog catalog;
    private final Placement next;
    private final @Nullable Placement deployed;
    private final Leftovers leftovers;
    private final boolean rollback;
    private final List<String> obstacles = new ArrayList<>();

    private ReturningServiceCheck(Rows state, Catalog catalog, Placement next) {
        this.state = state;
        this.catalog = catalog;
        this.next = next;
        this.deployed = catalog.placementOf(next.release().application());
        this.leftovers = Leftovers.of(state);
        this.rollback = PastReleases.isRollback(state, next.release());
    }

    static List<String> obstacles(Rows state, Catalog catalog, Placement next) {
        var returns = new ReturningServiceCheck(state, catalog, next);
        next.program().services().forEach(returns::check);
        return returns.obstacles;
    }

    private void check(ServiceType service) {
        boolean kept = leftovers.services().stream()
                .anyMatch(removed -> removed.name().equals(service.name()) && !removed.dropped());
        TypeHistory history = PastTypes.find(state, service.name());
        if (kept && !isOwn(history)) {
            obstacles.add(service + ": is the name of a removed service of "
                    + (history == null ? "what may be another application" : "application " + history.application())
                    + ", whose rows and messages are kept; give it another name, " + orDrop(service));
            return;
        }
        boolean findsRows = leftovers.tablesFoundBy(next).stream()
                .anyMatch(table -> table.service().equals(service.name()));
        TypeHistory own = historyOf(service);
        if (service.isSharded() && (kept || findsRows)) {
            checkShardKeys(service, own, kept && findsRows);
        }
        if (service.isSharded() && (kept || catalog.service(service.name()) != null)) {
            checkReturningMethods(service, own);
        }
        checkShardNumbers(service);
        obstacles.addAll(own.tagsReusedBy(service));
        if (!kept && catalog.service(service.name()) == null) {
            next.homes().resharded().keySet().stream()
                    .filter(other -> mayHaveBeenShardOf(other, service.name()))
                    .forEach(other -> obstacles.add(service + ": may be the name of a former shard of " + other
                            + ", for which timers can still wait; give it another name"));
        }
    }

    /** A resharding notes the home of each shard that it makes. */
    private boolean mayHaveBeenShardOf(String resharded, String name) {
        int index = MergedQueues.indexOf(resharded, name);
        List<Shard> shards = catalog.service(resharded);
        return index >= 0
                && leftovers.serviceOf(name) == null
                && (shards == null
                        || index < shards.getFirst().service().shards()
                        || next.homes().epochOf(name) > 0);
    }

    /** Releases before 0.3.0 did not note whose a service was. No application is ever removed, so a lone one left it. */
    private boolean isOwn(@Nullable TypeHistory history) {
        return history != null
                ? history.application().equals(next.release().application())
                : rollback || (deployed != null && catalog.placements().size() == 1);
    }

    private void checkShardKeys(ServiceType service, TypeHistory history, boolean returnsToRows) {
        String step = returnsToRows ? TypeRecovery.missingStep(state, next.release(), service.name()) : null;
        // Rows that say whose they are get tried one by one.
        if (step != null && service.declaredTables().stream().anyMatch(table -> table.owner() == null)) {
            obstacles.add(service + ": has rows from an earlier version, which left no record of its shard keys; "
                    + step + ", " + orDrop(service));
        }
        history.withOtherShardKeys(service)
                .forEach(method -> obstacles.add(method + ": has another shard key than in the version that left its"
                        + " rows and messages, so its calls would miss them; keep that key, or first `stillframe drop`"
                        + " what is left"));
    }

    /** A retry must meet its receipt, and a call the rows of its namesakes, however many versions have lacked the method. */
    private void checkReturningMethods(ServiceType service, TypeHistory history) {
        service.methods().stream()
                .filter(history::hadOtherShardKey)
                .forEach(method -> obstacles.add(method + ": " + TypeHistory.OTHER_KEY));
    }

    private TypeHistory historyOf(ServiceType service) {
        return PastTypes.of(
                state, next.release().application(), service.name(), deployed == null ? null : deployed.program());
    }

    /** A resharding demands this of the version that runs then, and every other is as likely to count on the old shards. */
    private void checkShardNumbers(ServiceType service) {
        Homes.Count count = next.homes().countOf(service);
        if (count.shards() == service.shards()) {
            return;
        }
        String reason = service.whyNotResharded();
        if (reason != null) {
            obstacles.add(service + ": has been resharded from " + service.shards() + " to " + count.shards()
                    + " shards, and " + reason + ", or first reshard it back");
        }
    }

    private static String orDrop(ServiceType service) {
        return "or delete what is left with `stillframe drop " + service + "`";
    }
}
