package dev.stillframe.core.base.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one epoch's nodes run, or would run. It owns two rules, which every command and the controller ask here.
 *
 * <ul>
 *   <li>With three or more zones and votes, no zone holds half of a group's votes, two timekeepers or all readers.
 *   <li>No step of a change makes the loss of one host or zone worse. So a cluster that breaks the first rule can still change.
 * </ul>
 *
 * @param places by process. It may have more than the topology's
 */
public record Spread(Topology topology, Map<Integer, Place> places) {
    public static final int LEAST_ZONES = 3;

    private static final String ALL_READERS = " would hold all readers";

    /** How a change would make one loss worse, and the consent that it needs. */
    public record Harm(String what, Sharing consent) {
        /** {@code advice} begins a sentence that says what to do instead. */
        public String refusal(String advice) {
            return what
                    + (consent == Sharing.HOST
                            ? ". The loss of that host could stop the group, or lose its updates. "
                            : ". The cluster could not bear the loss of that zone. ")
                    + (what.endsWith(ALL_READERS) ? "First add a reader that stays, in another zone" : advice)
                    + ", or accept that risk with --allow-same-"
                    + consent.name().toLowerCase(Locale.ROOT);
        }
    }

    /** The most of a group's votes that one zone may hold. */
    public static int mostInAZone(int voting) {
        return voting < LEAST_ZONES ? voting : (voting - 1) / 2;
    }

    public static boolean haveZones(Collection<Place> places) {
        return places.stream()
                        .map(Place::zone)
                        .filter(Objects::nonNull)
                        .distinct()
                        .limit(LEAST_ZONES)
                        .count()
                == LEAST_ZONES;
    }

    /** Whether the rule for zones applies. */
    public boolean hasZones() {
        return topology.voting() >= LEAST_ZONES
                && haveZones(topology.processes().stream()
                        .map(places::get)
                        .filter(Objects::nonNull)
                        .toList());
    }

    public Place placeOf(int node) {
        return Objects.requireNonNull(places.get(topology.holderOf(node)));
    }

    /** The same machines, in another epoch. */
    public Spread under(Topology other) {
        return new Spread(other, places);
    }

    /** A sentence for each way in which it breaks the rule for zones. */
    public List<String> breaches() {
        return Stream.concat(
                        crowdedGroups().stream().map(group -> describe(group, Place::zone, "the zone %s holds")),
                        zoneOfAllReaders().stream().map(zone -> "the zone " + zone + " holds all readers"))
                .toList();
    }

    /** Those that have half of their votes in one zone. */
    public List<Integer> crowdedGroups() {
        return hasZones()
                ? topology.groupNumbers().stream().filter(this::isCrowded).toList()
                : List.of();
    }

    /** Empty unless that breaks the rule. */
    public Optional<String> zoneOfAllReaders() {
        return hasZones() ? soleZoneOfReaders() : Optional.empty();
    }

    /** A group's voters in the zone that has the most of them. */
    public List<Integer> votersInOneZone(int group) {
        return votersTogether(group, Place::zone);
    }

    /** The same processes, with the first of each zone ahead of all others. Timekeepers are taken from the front. */
    public List<Integer> zonesFirst(List<Integer> processes) {
        if (!hasZones()) {
            return processes;
        }
        Set<Object> seen = new HashSet<>();
        Map<Boolean, List<Integer>> isFirst =
                processes.stream().collect(Collectors.partitioningBy(process -> seen.add(zoneKeyOf(process))));
        return Stream.of(true, false)
                .flatMap(first -> Objects.requireNonNull(isFirst.get(first)).stream())
                .toList();
    }

    /** In how many zones these processes are, as far as the rule asks. */
    public long zonesAmong(List<Integer> processes) {
        return hasZones() ? processes.stream().map(this::zoneKeyOf).distinct().count() : 0;
    }

    /** Says how the loss of one host or zone would cost more here than before, unless the operator has allowed that. */
    public Optional<Harm> harmSince(Spread before, Sharing allowed) {
        return Stream.concat(
                        allowed == Sharing.HOST ? Stream.<Harm>empty() : harmsToHosts(before),
                        allowed == Sharing.NOTHING && (hasZones() || before.hasZones())
                                ? harmsToZones(before.labelledAs(this))
                                : Stream.<Harm>empty())
                .findFirst();
    }

    /** A group that is yet to be added counts as the worst placed of the others. */
    int mostTogether(int group, Function<Place, @Nullable String> domain) {
        return topology.hasGroup(group)
                ? Math.max(1, votersTogether(group, domain).size())
                : topology.groupNumbers().stream()
                        .mapToInt(other -> mostTogether(other, domain))
                        .max()
                        .orElseThrow();
    }

    private Stream<Harm> harmsToHosts(Spread before) {
        return topology.groupNumbers().stream()
                .filter(group -> isWorse(group, before, Place::hostKey))
                .map(group -> new Harm(describe(group, Place::hostKey, "%s would hold"), Sharing.HOST));
    }

    private Stream<Harm> harmsToZones(Spread before) {
        boolean readersWereApart = !before.topology.readers().isEmpty()
                && before.soleZoneOfReaders().isEmpty();
        return Stream.concat(
                        topology.groupNumbers().stream()
                                .filter(group -> isCrowded(group) && isWorse(group, before, Place::zone))
                                .map(group -> describe(group, Place::zone, "the zone %s would hold")),
                        soleZoneOfReaders().stream()
                                .filter(_ -> readersWereApart)
                                .map(zone -> "the zone " + zone + ALL_READERS))
                .map(what -> new Harm(what, Sharing.ZONE));
    }

    /** A new label on a host that stays only tells where that was all along. */
    private Spread labelledAs(Spread later) {
        var labelled = new HashMap<>(places);
        later.places.forEach((process, place) ->
                labelled.computeIfPresent(process, (_, old) -> old.hostKey().equals(place.hostKey()) ? place : old));
        return new Spread(topology, labelled);
    }

    private boolean isCrowded(int group) {
        return votersInOneZone(group).size() > mostInAZone(topology.voting());
    }

    private boolean isWorse(int group, Spread before, Function<Place, @Nullable String> domain) {
        int most = mostTogether(group, domain);
        int had = before.mostTogether(group, domain);
        if (most <= 1 || had >= before.topology.majority()) {
            return false;
        }
        if (topology.voting() == before.topology.voting()) {
            return most > had;
        }
        // On its way between 3 and 5 replicas in three places, a group cannot avoid two of four votes in one.
        boolean passing = topology.voting() < topology.replicas();
        boolean stopped = had > before.topology.voting() - before.topology.majority();
        return (passing || stopped) ? most >= topology.majority() : most > topology.voting() - topology.majority();
    }

    private Optional<String> soleZoneOfReaders() {
        List<Object> zones =
                topology.readers().stream().map(this::zoneKeyOf).distinct().toList();
        return zones.size() == 1 && zones.getFirst() instanceof String zone ? Optional.of(zone) : Optional.empty();
    }

    /** A process with no label shares its zone with no other. */
    Object zoneKeyOf(int process) {
        Place place = places.get(process);
        return place == null || place.zone() == null ? process : place.zone();
    }

    private List<Integer> votersTogether(int group, Function<Place, @Nullable String> domain) {
        Map<String, List<Integer>> together = new TreeMap<>();
        for (int voter : topology.votersOf(group)) {
            String name = domain.apply(placeOf(voter));
            if (name != null) {
                together.computeIfAbsent(name, _ -> new ArrayList<>()).add(voter);
            }
        }
        return together.values().stream()
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }

    private String describe(int group, Function<Place, @Nullable String> domain, String holds) {
        List<Integer> together = votersTogether(group, domain);
        return holds.replace("%s", String.valueOf(domain.apply(placeOf(together.getFirst())))) + " " + together.size()
                + " of the "
                + topology.voting() + " replicas of " + Topology.groupName(group)
                + together.stream()
                        .map(node -> topology.nodeName(topology.holderOf(node)))
                        .collect(Collectors.joining(", ", " (", ")"));
    }
}
