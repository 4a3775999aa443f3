package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges the successor of a release that cannot be loaded, and so cannot be compared: it must find all the rows. */
final class Rescue {
    private Rescue() {}

    /** @param loadable the group's catalog, less what cannot be loaded */
    static List<String> obstacles(Rows state, Catalog loadable, Catalogs catalogs, Placement next) {
        List<Release> unloadable = Deployment.of(state.get(Deployment.key())).releases().stream()
                .filter(release -> loadable.placementOf(release.application()) == null)
                .toList();
        for (Release release : unloadable) {
            if (!release.application().equals(next.release().application())) {
                continue;
            }
            List<String> services = catalogs.servicesOfUnloadable(release);
            if (Collections.indexOfSubList(next.program().outline(), services) != 0) {
                return List.of("its services must begin as those of the deployed version, which are " + services);
            }
            if (unloadable.size() == 1 && hasOtherTables(state, knownTables(state, loadable, next))) {
                return List.of("it lacks a table that has rows; keep every table's name and types");
            }
        }
        return List.of();
    }

    private static Set<Long> knownTables(Rows state, Catalog loadable, Placement next) {
        Stream<Long> declared = Stream.concat(loadable.shards().stream(), next.shards())
                .flatMap(shard -> shard.service().tables().stream().map(shard::prefixOf));
        return Stream.concat(declared, Leftovers.of(state).tables().stream().map(Leftovers.Table::prefix))
                .collect(Collectors.toSet());
    }

    /** It costs one search for each table. */
    private static boolean hasOtherTables(Rows state, Set<Long> known) {
        byte[] end = new Encoder().i64(-1).toBytes();
        for (long from = Long.MIN_VALUE; ; ) {
            List<Entry> first = state.scan(new Encoder().i64(from).toBytes(), end, 1, 0, false);
            if (first.isEmpty()) {
                return false;
            }
            long table = StateKeys.tableOf(first.getFirst().key());
            if (!known.contains(table)) {
                return true;
            }
            from = table + 1;
        }
    }
}
