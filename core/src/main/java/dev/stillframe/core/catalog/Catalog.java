package dev.stillframe.core.catalog;

import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.state.Rows;
import dev.stillframe.core.wire.Encoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A {@link Deployment} whose code is loaded. */
public final class Catalog {
    public static final Catalog EMPTY = new Catalog(List.of());

    private final List<Placement> placements;
    private final Map<String, Shard> shards = new LinkedHashMap<>();
    private final Map<String, List<Shard>> services = new HashMap<>();

    public Catalog(List<Placement> placements) {
        this.placements = placements;
        for (Placement placement : placements) {
            placement.shards().forEach(shard -> shards.put(shard.name(), shard));
            placement
                    .program()
                    .services()
                    .forEach(service -> services.put(service.name(), placement.shardsOf(service)));
        }
    }

    public List<Placement> placements() {
        return placements;
    }

    public Collection<Shard> shards() {
        return shards.values();
    }

    /** The shards of the service with this plain name, if there is one. */
    public @Nullable List<Shard> service(String name) {
        return services.get(name);
    }

    public Shard shard(String name) throws Refusal {
        Shard shard = shards.get(name);
        if (shard == null) {
            throw new Refusal(Code.NOT_FOUND, "no service named " + name + " is deployed");
        }
        return shard;
    }

    /** Whether a shard belongs to a release that this catalog runs. */
    public boolean runs(Shard shard) {
        return placements.contains(shard.placement());
    }

    /** The plain name of a shard's service, or the name as it is if there is no such shard. */
    public String serviceNameOf(String shard) {
        Shard found = shards.get(shard);
        return found == null ? shard : found.service().name();
    }

    /** Why a release cannot join these, in the place of its own application's. Empty if it can. */
    public List<String> obstaclesTo(Placement release) {
        List<String> obstacles = new ArrayList<>();
        for (Placement deployed : placements) {
            String application = deployed.release().application();
            if (application.equals(release.release().application())) {
                obstacles.addAll(release.program().incompatibilities(deployed.program()));
            } else {
                Set<String> taken = deployed.names().collect(Collectors.toSet());
                release.names()
                        .filter(taken::contains)
                        .forEach(name ->
                                obstacles.add("application " + application + " already has a service named " + name));
            }
        }
        return obstacles;
    }

    /**
     * Names each table with rows in this state that a release would remove, after which no code could delete them. A
     * rollback may do that, since it cannot wait, and the version that it replaces finds the rows again. The release
     * must have no {@link #obstaclesTo obstacles}.
     */
    public List<String> rowsStrandedBy(Placement release, Rows state) {
        List<String> stranded = new ArrayList<>();
        if (PastReleases.mayInclude(state, release.release())) {
            return stranded;
        }
        for (ServiceType next : release.program().services()) {
            List<Shard> deployed = services.get(next.name());
            if (deployed == null) {
                continue;
            }
            for (TableType table : deployed.getFirst().service().tablesMissingFrom(next)) {
                deployed.stream()
                        .filter(shard -> hasRows(shard, table, state))
                        .findFirst()
                        .ifPresent(shard -> stranded.add(table + ": was removed, but has rows in " + shard.name()
                                + " that would take memory for ever; delete them first, or keep the table's field"));
            }
        }
        return stranded;
    }

    private static boolean hasRows(Shard shard, TableType table, Rows state) {
        byte[] prefix = new Encoder(Long.BYTES).i64(shard.prefixOf(table)).toBytes();
        return !StateKeys.under(state, prefix, 1).isEmpty();
    }
}
