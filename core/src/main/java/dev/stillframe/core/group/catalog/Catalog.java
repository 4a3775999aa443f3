package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A {@link Deployment} whose code is loaded. */
public final class Catalog {
    public static final Catalog EMPTY = new Catalog(List.of(), Homes.NONE);

    private final List<Placement> placements;
    private final Homes homes;
    private final boolean unconfirmed;
    private final boolean quarantined;
    private final boolean stopped;
    private final List<LostTime> lost;
    private final Shard[] shards;

    /** By name, the places in {@link #shards}. Catalogs that have the same shards share it. */
    private final Map<String, Integer> places;

    private final Map<String, List<Shard>> services = new HashMap<>();

    public Catalog(List<Placement> releases, Homes homes) {
        this(releases, homes, false, false, false, List.of(), List.of());
    }

    /** It shares what it can with one of some {@code others}. */
    Catalog(
            List<Placement> releases,
            Homes homes,
            boolean unconfirmed,
            boolean quarantined,
            boolean stopped,
            List<LostTime> lost,
            Collection<Catalog> others) {
        this.stopped = stopped;
        this.quarantined = quarantined;
        this.lost = lost;
        this.unconfirmed = unconfirmed;
        this.placements = releases.stream().map(release -> release.with(homes)).toList();
        this.homes = homes;
        this.shards = placements.stream().flatMap(Placement::shards).toArray(Shard[]::new);
        this.places = others.stream()
                .filter(this::hasShardsOf)
                .findAny()
                .map(other -> other.places)
                .orElseGet(this::findPlaces);
        for (Placement placement : placements) {
            placement
                    .program()
                    .services()
                    .forEach(service -> services.put(service.name(), placement.shardsOf(service)));
        }
    }

    private Map<String, Integer> findPlaces() {
        Map<String, Integer> found = HashMap.newHashMap(shards.length);
        for (int place = 0; place < shards.length; place++) {
            found.put(shards[place].name(), place);
        }
        return found;
    }

    private @Nullable Shard named(String name) {
        Integer place = places.get(name);
        return place == null ? null : shards[place];
    }

    /** The same, if a release had taken the place of its application's present one. */
    public Catalog with(Placement next) {
        Placement replaced = placementOf(next.release().application());
        List<Placement> changed =
                placements.stream().map(each -> each == replaced ? next : each).toList();
        return new Catalog(changed, homes, unconfirmed, quarantined, stopped, lost, List.of());
    }

    public List<Placement> placements() {
        return placements;
    }

    public List<Release> releases() {
        return placements.stream().map(Placement::release).toList();
    }

    public Collection<Shard> shards() {
        return Collections.unmodifiableList(Arrays.asList(shards));
    }

    /** The shards of the service with this plain name, if there is one. */
    public @Nullable List<Shard> service(String name) {
        return services.get(name);
    }

    /**
     * Whether this may be the catalog of a group that was added during a deployment, and has yet to be given it.
     * Its word that a service does not exist is then no ground for a lasting refusal.
     */
    public boolean mayAwaitEquipment(Topology topology, int group) {
        boolean founded = group != Topology.NO_GROUP && group < topology.foundingGroups();
        return unconfirmed || (placements().isEmpty() && !founded && topology.groupBound() > topology.foundingGroups());
    }

    /** As {@link Deployment#apart}. */
    public boolean isQuarantined() {
        return quarantined;
    }

    /** As {@link Deployment#stopped}. */
    public boolean isStopped() {
        return stopped;
    }

    /** As {@link Deployment#lost}. */
    public List<LostTime> lost() {
        return lost;
    }

    /** Whether calls run on another catalog exactly as on this one. */
    public boolean runsAs(Catalog other) {
        return this == other
                || (placements.equals(other.placements)
                        && unconfirmed == other.unconfirmed
                        && quarantined == other.quarantined);
    }

    /** Whether another catalog has the same code and the same shards, and differs at most in where those lie. */
    public boolean differsOnlyByMovesFrom(Catalog other) {
        return this == other
                || (hasShardsOf(other)
                        && unconfirmed == other.unconfirmed
                        && quarantined == other.quarantined
                        && lost.equals(other.lost));
    }

    private boolean hasShardsOf(Catalog other) {
        return programs().equals(other.programs()) && homes.resharded().equals(other.homes.resharded());
    }

    private List<Program> programs() {
        return placements.stream().map(Placement::program).toList();
    }

    public Shard shard(String name) throws Refusal {
        Shard shard = named(name);
        if (shard == null) {
            throw new Refusal(Code.NOT_FOUND, "no service named " + name + " is deployed");
        }
        return shard;
    }

    /** Where a shard lies, as far as this catalog knows. {@code otherwise} is for one that it has never heard of. */
    public int groupOf(String name, int otherwise) {
        Shard shard = named(name);
        return shard != null ? shard.group() : homes.groupOf(name, otherwise);
    }

    /** Whether a shard belongs to a release that this catalog runs, and lies where this catalog has it. */
    public boolean runs(Shard shard) {
        return placements.contains(shard.placement());
    }

    /** The first shard of the resharded service that has, or may once have had, a shard of this name. */
    public @Nullable Shard reshardedAs(String shard) {
        if (homes.resharded().isEmpty()) {
            return null;
        }
        Shard known = named(shard);
        String service = known != null ? known.service().name() : serviceIn(shard);
        List<Shard> all = homes.generationOf(service) == 0 ? null : services.get(service);
        return all == null ? null : all.getFirst();
    }

    /** A shard, or its service's first if that has not so many shards. */
    public Shard shardOrFirst(String name, int count) throws Refusal {
        Shard known = named(name);
        List<Shard> service = services.get(known != null ? known.service().name() : serviceIn(name));
        return service != null
                        && service.size() != count
                        && service.getFirst().service().isSharded()
                ? service.getFirst()
                : shard(name);
    }

    private static String serviceIn(String shard) {
        return shard.substring(0, Math.max(0, shard.lastIndexOf('-')));
    }

    public boolean isShard(String name) {
        return places.containsKey(name);
    }

    public Homes homes() {
        return homes;
    }

    /** The plain name of a shard's service, or the name as it is if there is no such shard. */
    public String serviceNameOf(String shard) {
        Shard found = named(shard);
        return found == null ? shard : found.service().name();
    }

    /** The service that a caller means by a name, which may be that of a shard that it does not have now. */
    public String serviceMeantBy(String name) {
        List<Shard> owner =
                isShard(name) || services.containsKey(name) ? null : services.get(Shard.withoutNumber(name));
        return owner != null && owner.getFirst().service().isSharded()
                ? Shard.withoutNumber(name)
                : serviceNameOf(name);
    }

    /** The release that an application runs, if it is deployed. */
    public @Nullable Placement placementOf(String application) {
        return placements.stream()
                .filter(placement -> placement.release().application().equals(application))
                .findAny()
                .orElse(null);
    }
}
