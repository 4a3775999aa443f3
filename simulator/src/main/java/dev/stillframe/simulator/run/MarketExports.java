package dev.stillframe.simulator.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.updates.archive.Moment;
import dev.stillframe.core.updates.archive.Selection;
import dev.stillframe.history.check.Rule;
import dev.stillframe.simulator.SimulatedArchive;
import dev.stillframe.simulator.market.Deal;
import dev.stillframe.simulator.market.Deed;
import dev.stillframe.simulator.market.Deed.Found;
import dev.stillframe.simulator.market.Deed.Seen;
import dev.stillframe.simulator.market.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Exports the items from an archive, and their changes. The model must explain the table at each moment, and after each change. */
final class MarketExports {
    private static final Selection ITEMS = Selection.allOf(MarketScene.SERVICE, "items");

    private final MarketScene scene;
    private final SimulatedArchive archive;

    /** The JSON of each row's value, by that of its key. */
    private final Map<String, String> rows = new TreeMap<>();

    private final Map<List<String>, Found> items = new HashMap<>();

    MarketExports(MarketScene scene, SimulatedArchive archive) {
        this.scene = scene;
        this.archive = archive;
    }

    void check(List<Moment> moments) {
        Moment earlier = null;
        for (Moment moment : moments) {
            Map<String, String> exported = rowsAt(moment);
            if (earlier != null && earlier.series() == moment.series()) {
                follow(earlier, moment);
                if (!rows.keySet().equals(exported.keySet())
                        || !rows.keySet().stream().allMatch(key -> areAlike(rows.get(key), exported.get(key)))) {
                    scene.broke(
                            Rule.COPY_IS_EXACT,
                            "the changes from " + earlier + " do not lead to the rows at " + moment);
                }
            }
            rows.clear();
            rows.putAll(exported);
            show(moment.frame());
            earlier = moment;
        }
    }

    private Map<String, String> rowsAt(Moment moment) {
        Map<String, String> exported = new TreeMap<>();
        for (String line : archive.rowsAt(moment, ITEMS)) {
            JsonNode row = JsonCalls.parse(line, JsonNode.class);
            if (exported.put(row.path("key").toString(), row.path("value").toString()) != null) {
                scene.broke(Rule.COPY_IS_EXACT, "an export at " + moment + " repeats " + line);
            }
        }
        scene.coverage.add("archive_exports", 1);
        return exported;
    }

    private void follow(Moment since, Moment until) {
        long stamp = since.frame();
        for (String line : archive.changesBetween(since, until, ITEMS)) {
            JsonNode change = JsonCalls.parse(line, JsonNode.class);
            // To erase a field is no change of a row, so the copy keeps it.
            if (change.path("stamp").asLong() != stamp && !scene.truth.mayLackMarksBetween(since.frame(), stamp)) {
                show(stamp);
            }
            stamp = change.path("stamp").asLong();
            String key = change.path("key").toString();
            String held = change.has("new") ? rows.put(key, change.path("new").toString()) : rows.remove(key);
            if (!areAlike(held, change.has("old") ? change.path("old").toString() : null)) {
                scene.broke(Rule.COPY_IS_EXACT, "an export has the change " + line + " of the row " + held);
            }
            scene.coverage.add("archive_changes", 1);
        }
    }

    private void show(long frame) {
        List<Found> found = rows.entrySet().stream()
                .map(row -> items.computeIfAbsent(List.of(row.getKey(), row.getValue()), MarketOnlookers::itemOf))
                .toList();
        Deal all = Deal.of(0, List.of(Step.of(0, 0, Step.Verb.ALL)));
        scene.truth.saw(new Deed(all, List.of(new Seen(found, List.of(), 0)), 0), scene.at(frame), Rule.COPY_IS_EXACT);
    }

    /** But for the mark, which a deployment may have erased or added. */
    private static boolean areAlike(@Nullable String one, @Nullable String other) {
        return (one == null || other == null)
                ? Objects.equals(one, other)
                : unmarked(one).equals(unmarked(other));
    }

    private static String unmarked(String value) {
        return value.replaceFirst(",\"mark\":\\d+", "");
    }
}
