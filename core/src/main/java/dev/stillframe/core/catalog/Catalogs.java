package dev.stillframe.core.catalog;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.state.Rows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the code that deployments name, away from the replica's thread, from the jars in the newest state. Only
 * {@link #ifLoaded} and {@link #latest} may be called from other threads.
 */
public final class Catalogs {
    private static final Logger LOG = LoggerFactory.getLogger(Catalogs.class);
    private static final int KEPT = 16;

    /** A load that has ended, one way or the other. */
    private record Loaded(@Nullable Placement placement, String problem) {}

    /** The newest rows that a node has, of its own group or of one that it follows. */
    @FunctionalInterface
    public interface NewestRows {
        byte @Nullable [] get(byte[] key);
    }

    private final Node node;
    private final NewestRows newest;
    private final byte[] deploymentKey = Deployment.key();
    private final LinkedHashMap<Release, Loaded> loaded = new LinkedHashMap<>(KEPT, 0.75f, true);
    private final Map<ByteBuffer, Catalog> catalogs = new ConcurrentHashMap<>();
    private final Set<Release> loading = new HashSet<>();
    private byte @Nullable [] lastRow;
    private volatile Catalog lastCatalog = Catalog.EMPTY;

    public Catalogs(Node node, Ledger ledger) {
        this(node, key -> ledger.newestState().get(key));
    }

    public Catalogs(Node node, NewestRows newest) {
        this.node = node;
        this.newest = newest;
    }

    /** From any thread, with no lock. Null until the replica's thread has had the row's code from {@link #of}. */
    public @Nullable Catalog ifLoaded(byte @Nullable [] row) {
        return row == null ? Catalog.EMPTY : catalogs.get(ByteBuffer.wrap(row));
    }

    /** From any thread: what {@link #of} or {@link #newest} last gave. A guess, until a frame confirms it. */
    public Catalog latest() {
        return lastCatalog;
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
        Catalog catalog = ifLoaded(row);
        if (catalog == null) {
            Deployment deployment = Deployment.of(row);
            List<Placement> placements = deployment.releases().stream()
                    .flatMap(release -> Stream.ofNullable(placement(release)))
                    .toList();
            if (placements.size() < deployment.releases().size()) {
                return null;
            }
            catalog = new Catalog(placements);
            catalogs.put(ByteBuffer.wrap(row), catalog);
        }
        lastRow = row;
        lastCatalog = catalog;
        return catalog;
    }

    /** The code at the tip if it is loaded, or else the last that was used. A guess, until a frame confirms it. */
    public Catalog newest() {
        return Objects.requireNonNullElse(of(newest.get(deploymentKey)), lastCatalog);
    }

    /** A release whose jar is installed in this group, or null until it is loaded. */
    public @Nullable Placement placement(Release release) {
        Loaded done = loaded.get(release);
        if (done != null) {
            return done.placement();
        }
        byte[] jar = loading.contains(release) ? null : newest.get(Jars.key(release));
        if (jar != null) {
            loading.add(release);
            node.host().bulkWorker().submit(() -> load(release, jar), result -> {
                loading.remove(release);
                keep(loaded, release, result);
                catalogs.values()
                        .removeIf(catalog -> !catalog.placements().stream()
                                .map(Placement::release)
                                .allMatch(loaded::containsKey));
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
