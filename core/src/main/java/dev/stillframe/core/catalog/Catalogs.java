package dev.stillframe.core.catalog;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.state.Rows;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the code that deployments name, away from the replica's thread, from the jars in its group's state. */
public final class Catalogs {
    private static final Logger LOG = LoggerFactory.getLogger(Catalogs.class);
    private static final int KEPT = 16;

    /** A load that has ended, one way or the other. */
    private record Loaded(@Nullable Placement placement, String problem) {}

    private final Node node;
    private final Ledger ledger;
    private final byte[] deploymentKey = Deployment.key();
    private final LinkedHashMap<Release, Loaded> loaded = new LinkedHashMap<>(KEPT, 0.75f, true);
    private final LinkedHashMap<Deployment, Catalog> catalogs = new LinkedHashMap<>();
    private final Set<Release> loading = new HashSet<>();
    private byte @Nullable [] lastRow;
    private Catalog lastCatalog = Catalog.EMPTY;

    public Catalogs(Node node, Ledger ledger) {
        this.node = node;
        this.ledger = ledger;
    }

    /** The code that a state runs, or null until it is loaded. */
    public @Nullable Catalog of(Rows state) {
        return of(state.get(deploymentKey));
    }

    /** The code that a {@link Deployment}'s row names, or null until it is loaded. */
    public @Nullable Catalog of(byte @Nullable [] row) {
        if (Arrays.equals(row, lastRow)) {
            return lastCatalog;
        }
        Deployment deployment = Deployment.of(row);
        Catalog catalog = catalogs.get(deployment);
        if (catalog == null) {
            List<Placement> placements = deployment.releases().stream()
                    .flatMap(release -> Stream.ofNullable(placement(release)))
                    .toList();
            if (placements.size() < deployment.releases().size()) {
                return null;
            }
            catalog = new Catalog(placements);
            keep(catalogs, deployment, catalog);
        }
        lastRow = row;
        lastCatalog = catalog;
        return catalog;
    }

    /** The code at the tip if it is loaded, or else the last that was used. A guess, until a frame confirms it. */
    public Catalog newest() {
        return Objects.requireNonNullElse(of(ledger.tip().state()), lastCatalog);
    }

    /** A release whose jar is installed in this group, or null until it is loaded. */
    public @Nullable Placement placement(Release release) {
        Loaded done = loaded.get(release);
        if (done != null) {
            return done.placement();
        }
        byte[] jar = loading.contains(release) ? null : Jars.find(ledger.tip().state(), release);
        if (jar != null) {
            loading.add(release);
            node.host().bulkWorker().submit(() -> load(release, jar), result -> {
                loading.remove(release);
                keep(loaded, release, result);
            });
        }
        return null;
    }

    /** Why releases could not be loaded. */
    public Stream<String> problems() {
        return loaded.values().stream().filter(done -> done.placement() == null).map(Loaded::problem);
    }

    private Loaded load(Release release, byte[] jar) {
        try {
            Program program = node.host().load(jar, release.spread());
            return new Loaded(new Placement(release, program, node.topology().foundingGroups()), "");
        } catch (InvalidApplication e) {
            String problem = "application " + release.application() + " cannot be loaded: " + e.getMessage();
            LOG.error("{}", problem);
            return new Loaded(null, problem);
        }
    }

    private static <K, V> void keep(SequencedMap<K, V> map, K key, V value) {
        map.put(key, value);
        if (map.size() > KEPT) {
            map.pollFirstEntry();
        }
    }
}
