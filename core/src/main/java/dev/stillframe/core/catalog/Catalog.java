package dev.stillframe.core.catalog;

import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Refusal;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    /** The release that an application runs, if it is deployed. */
    public @Nullable Placement placementOf(String application) {
        return placements.stream()
                .filter(placement -> placement.release().application().equals(application))
                .findAny()
                .orElse(null);
    }
}
