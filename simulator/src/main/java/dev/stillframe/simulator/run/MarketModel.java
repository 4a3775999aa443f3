package dev.stillframe.simulator.run;

import dev.stillframe.simulator.market.Deed;
import dev.stillframe.simulator.market.Deed.Found;
import dev.stillframe.simulator.market.Deed.Seen;
import dev.stillframe.simulator.market.Items.Place;
import dev.stillframe.simulator.market.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The table of items, as deals that run one at a time leave it. It knows nothing of shards, groups, loans or index entries. */
final class MarketModel {
    private static final Comparator<Place> BY_KEY =
            Comparator.comparingInt(Place::owner).thenComparingInt(Place::slot);

    /** The stamps between which something happened. The end is {@link Long#MAX_VALUE} while it lasts. */
    record Period(long from, long until) {
        boolean has(long stamp) {
            return from <= stamp && stamp <= until;
        }
    }

    /** When something was seen: at which stamp, and the latest time that any wall clock had shown by then. */
    record Moment(long stamp, long latestMs) {}

    private record Stored(Found item, long stamp) {}

    private final SortedMap<Place, Stored> rows = new TreeMap<>(BY_KEY);
    private final List<Period> erasures;
    private final List<Period> bareJars;

    /** @param bareJars the times in which some group may run a jar without marks */
    MarketModel(List<Period> erasures, List<Period> bareJars) {
        this.erasures = erasures;
        this.bareJars = bareJars;
    }

    void reset(List<Found> items, long stamp) {
        rows.clear();
        items.forEach(item -> rows.put(item.place(), new Stored(item, stamp)));
    }

    /** Runs a deal, and says how its deed differs, or null. */
    @Nullable
    String run(Deed deed, Moment moment) {
        for (int index = 0; index < deed.seen().size(); index++) {
            Step step = deed.deal().steps().get(index);
            Seen seen = deed.seen().get(index);
            String fault = compare(step, seen.found(), moment);
            fault = fault != null ? fault : write(step, seen, moment);
            if (fault != null) {
                return "at " + moment.stamp() + ", " + step + " of deal "
                        + deed.deal().number() + " " + fault;
            }
        }
        return null;
    }

    /** Those of some items that a step must find, in its order. */
    static List<Found> select(Step step, Stream<Found> items) {
        boolean local = step.verb() == Step.Verb.OWN_SHELF || step.verb() == Step.Verb.OWN_CODE;
        return items.filter(item -> switch (step.verb()) {
                    case GET, PUT, DELETE -> item.place().equals(step.place());
                    case LIST -> item.place().owner() == step.owner();
                    case BY_SHELF -> item.shelf() != 0 && (step.shelf() == 0 || step.shelf() == item.shelf());
                    case BY_CODE -> item.code() > 0 && (step.code() == 0 || step.code() == item.code());
                    case OWN_SHELF ->
                        isOwners(step, item)
                                && item.shelf() != 0
                                && (step.shelf() == 0 || item.shelf() <= step.shelf());
                    case OWN_CODE -> isOwners(step, item) && item.code() < 0;
                    case ALL -> true;
                    case FUMBLE -> false;
                })
                .sorted(Comparator.<Found>comparingInt(
                                item -> local ? item.place().owner() : 0)
                        .thenComparingInt(item -> switch (step.verb()) {
                            case BY_SHELF, OWN_SHELF -> item.shelf();
                            case BY_CODE, OWN_CODE -> item.code();
                            default -> 0;
                        })
                        .thenComparing(Found::place, BY_KEY))
                .toList();
    }

    private static boolean isOwners(Step step, Found item) {
        return step.owner() == Step.ANY_OWNER || step.owner() == item.place().owner();
    }

    /** What no two items may have in common, unless the code is 0. */
    static List<Integer> claimOf(int owner, int code) {
        return code < 0 ? List.of(owner, code) : List.of(code);
    }

    static @Nullable String difference(List<Found> found, List<Found> wanted) {
        return found.equals(wanted)
                ? null
                : "found " + lacking(found, wanted) + " among " + found.size() + " items, and not "
                        + lacking(wanted, found) + " among " + wanted.size();
    }

    private static List<Found> lacking(List<Found> some, List<Found> others) {
        return some.stream().filter(item -> !others.contains(item)).limit(5).toList();
    }

    private @Nullable String compare(Step step, List<Found> found, Moment moment) {
        Map<Place, Found> byPlace = new HashMap<>();
        found.forEach(item -> byPlace.put(item.place(), item));
        List<Found> wanted = new ArrayList<>();
        for (Found item : select(step, items())) {
            Found shown = byPlace.get(item.place());
            if (shown != null || !expire(item, moment)) {
                wanted.add(shown == null ? item : item.withMark(markOf(item, shown, moment)));
            }
        }
        return difference(step.verb() == Step.Verb.ALL ? select(step, found.stream()) : found, wanted);
    }

    /** A scan of an index gives rows to its caller's code, which may not have the field yet though the row's group does. It then says so. */
    private int markOf(Found item, Found shown, Moment moment) {
        if (shown.mark() == Found.NO_FIELD && bareJars.stream().anyMatch(period -> period.has(moment.stamp()))) {
            return Found.NO_FIELD;
        }
        return isErased(item, shown, moment) ? 0 : item.mark();
    }

    /** While the groups switch to a jar without marks, it depends on who is asked. */
    private boolean isErased(Found item, Found shown, Moment moment) {
        long written = Objects.requireNonNull(rows.get(item.place())).stamp();
        return erasures.stream()
                .anyMatch(erasure -> written <= erasure.until()
                        && (erasure.has(moment.stamp()) ? shown.mark() == 0 : moment.stamp() > erasure.until()));
    }

    /** An item may go at any moment once it is due. It stays away from the first stamp at which it was missed. */
    private boolean expire(Found item, Moment moment) {
        return item.dueMs() != 0 && item.dueMs() <= moment.latestMs() && rows.remove(item.place()) != null;
    }

    private @Nullable String write(Step step, Seen seen, Moment moment) {
        if (step.verb() == Step.Verb.DELETE) {
            rows.remove(step.place());
        } else if (step.verb() == Step.Verb.PUT) {
            boolean isNew = step.code() != 0
                    && step.code() != Step.SAME_CODE
                    && seen.found().stream().noneMatch(old -> old.code() == step.code());
            List<Found> holders = items().filter(item -> isNew
                            && claimOf(item.place().owner(), item.code()).equals(claimOf(step.owner(), step.code())))
                    .toList();
            if (seen.put().isEmpty()) {
                return holders.isEmpty() ? "was refused a free code" : null;
            }
            if (!holders.stream().allMatch(holder -> expire(holder, moment))) {
                return "took the code of " + holders;
            }
            rows.put(step.place(), new Stored(seen.put().getFirst(), moment.stamp()));
        }
        return null;
    }

    private Stream<Found> items() {
        return rows.values().stream().map(Stored::item);
    }
}
