package dev.stillframe.core.updates.archive;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where a table's rows lie. Each group's word about its own shards is final, so this goes by the version of the code and the number of
 * shards that each group has for itself. While two groups both claim a moving shard, they have the same rows.
 */
final class TableLayout {
    /** How the cluster's code is loaded and placed. */
    record Terms(Selection wanted, int foundingGroups, Limits limits, Catalogs.Loader loader) {}

    private final Terms terms;
    private final Map<Integer, Catalog> catalogs;
    private final SequencedMap<Long, TablePart> parts = new LinkedHashMap<>();

    TableLayout(Terms terms) {
        this(terms, Map.of());
    }

    private TableLayout(Terms terms, Map<Integer, Catalog> catalogs) {
        this.terms = terms;
        this.catalogs = catalogs;
        catalogs.forEach((group, code) -> shardsIn(code).stream()
                .filter(shard -> shard.group() == group)
                .forEach(shard -> partOf(shard).ifPresent(part -> parts.putIfAbsent(part.prefix(), part))));
    }

    /** The layout once a group has this state. */
    TableLayout with(int group, Rows state) {
        Deployment deployment = Deployment.of(state.get(Deployment.key()));
        List<Placement> placements = deployment.releases().stream()
                .map(release -> load(release, state))
                .toList();
        Map<Integer, Catalog> changed = new TreeMap<>(catalogs);
        changed.put(group, new Catalog(placements, deployment.homes()));
        return new TableLayout(terms, changed);
    }

    Collection<TablePart> parts() {
        return parts.values();
    }

    /** The part in which a key is selected, if any. */
    @Nullable
    TablePart selecting(byte[] key) {
        TablePart part = parts.get(StateKeys.tableOf(key));
        return part != null && part.selects(key) ? part : null;
    }

    /** The part as a group's own code knows it, since that may have written it with a type that the holder has yet to get. */
    TablePart asSeenBy(int group, TablePart part) {
        Catalog code = Objects.requireNonNull(catalogs.get(group));
        List<Shard> shards = shardsIn(code);
        return group == part.shard().group() || shards.size() != part.shard().count()
                ? part
                : partOf(shards.get(part.shard().index()))
                        .filter(seen -> seen.prefix() == part.prefix())
                        .orElse(part);
    }

    /** Where a part's rows were in this layout, which came just before. */
    List<TablePart> sourcesOf(TablePart later) {
        TablePart same = parts.get(later.prefix());
        return same != null
                ? List.of(same)
                : parts().stream().filter(later::isReshardedFrom).toList();
    }

    /** Whether every row of an earlier layout still has a place. */
    boolean continues(TableLayout earlier) {
        return earlier.parts().stream()
                .allMatch(old -> parts.containsKey(old.prefix())
                        || parts().stream().anyMatch(part -> part.isReshardedFrom(old)));
    }

    /** Throws unless every shard key has its part, and all are of one table. */
    void requireWhole(Moment moment) {
        if (parts.isEmpty()) {
            throw new ArchiveRefusal("there was no table " + terms.wanted() + " at " + moment);
        }
        int most = parts().stream().mapToInt(part -> part.shard().count()).max().orElseThrow();
        if (parts().stream().mapToInt(part -> most / part.shard().count()).sum() != most
                || parts().stream()
                                .map(part -> part.table().identity())
                                .distinct()
                                .count()
                        > 1) {
            throw new ArchiveRefusal("only some groups had " + terms.wanted() + " at " + moment
                    + ", as during a deployment. Choose another time");
        }
    }

    private List<Shard> shardsIn(Catalog code) {
        return Objects.requireNonNullElse(code.service(terms.wanted().service()), List.of());
    }

    private Optional<TablePart> partOf(Shard shard) {
        return shard.service().declaredTables().stream()
                .filter(table -> table.name().equals(terms.wanted().table()))
                .findAny()
                .map(table -> TablePart.of(shard, table, terms.wanted(), terms.limits()));
    }

    private Placement load(Release release, Rows state) {
        for (Catalog code : catalogs.values()) {
            Placement loaded = code.placementOf(release.application());
            if (loaded != null && loaded.release().equals(release)) {
                return loaded;
            }
        }
        try {
            Program program = terms.loader().load(Objects.requireNonNull(Jars.find(state, release)), release.spread());
            return new Placement(release, program, terms.foundingGroups());
        } catch (InvalidApplication e) {
            throw new ArchiveRefusal(
                    "the application " + release.application() + " cannot be loaded: " + e.getMessage());
        }
    }
}
