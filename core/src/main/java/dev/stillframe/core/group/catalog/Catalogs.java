package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.cluster.HeapShare;
import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.group.catalog.LoadedReleases.Loaded;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.survey.CodeRoom;
import dev.stillframe.core.runtime.survey.JarSize;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the code that deployments name, away from the replica's thread, from the jars in the newest state. Only
 * {@link #ifLoaded}, {@link #latest} and {@link #loadAccepted} may be called from other threads.
 */
public final class Catalogs {
    private static final Logger LOG = LoggerFactory.getLogger(Catalogs.class);
    /** Part of each of the {@link #problems}. */
    public static final String UNLOADABLE = " cannot be loaded, so deploy one that can: ";

    /** Beside those that the groups may need at once. Recent frames may still run them. */
    private static final int MOST_OLD = 64;

    /** The catalog that runs, the last and the next. */
    private static final int FEWEST_KEPT = 3;

    /** Groups' rows differ only after moves and losses. */
    private static final int MOST_EXPECTED = 8;

    /** Equals no deployment's row. */
    private static final byte[] NO_ROW = {};

    /** The newest rows that a node has, of its own group or of one that it follows. */
    @FunctionalInterface
    public interface NewestRows {
        byte @Nullable [] get(byte[] key);
    }

    /** Loads jars in place of the host. */
    public interface Loader {
        Program load(byte[] jar, int spread) throws InvalidApplication;
    }

    private final Owner owner = Owner.current();
    private final Node node;
    private final NewestRows newest;
    private final @Nullable Loader loader;
    private final byte[] deploymentKey = Deployment.key();
    private final LoadedReleases loaded;
    private final LoadedCatalogs forLanes = new LoadedCatalogs();
    private final Map<ByteBuffer, Catalog> catalogs = forLanes.byRow;
    /** The rows of the last catalogs that were made, oldest first. Each move of a shard makes one. */
    private final ArrayDeque<ByteBuffer> madeFor = new ArrayDeque<>();

    private final List<JarSize> deploying = new ArrayList<>();
    private final Set<Release> loading = new HashSet<>();
    /** The releases of the last row that was not yet loaded. Two spare ones must not keep displacing each other. */
    private List<Release> awaited = List.of();

    private byte @Nullable [] lastRow;

    public Catalogs(Node node, Ledger ledger) {
        this(node, key -> ledger.newestState().get(key));
    }

    public Catalogs(Node node, NewestRows newest) {
        this(node, newest, null);
    }

    private Catalogs(Node node, NewestRows newest, @Nullable Loader loader) {
        this.loader = loader;
        this.node = node;
        this.newest = newest;
        this.loaded = new LoadedReleases(HeapShare.SPARE_CODE.of(node.settings().heapBytes()));
    }

    /** Another, for the same jars, that shares no code with this one. */
    public Catalogs loadingBy(Loader other) {
        return new Catalogs(node, newest, other);
    }

    /** From any thread, with no lock. Null until the replica's thread has had the row's code from {@link #of}. */
    public @Nullable Catalog ifLoaded(byte @Nullable [] row) {
        return forLanes.ifLoaded(row);
    }

    public LoadedCatalogs forLanes() {
        return forLanes;
    }

    /** From any thread: what {@link #of} or {@link #newest} last gave. A guess, until a frame confirms it. */
    public Catalog latest() {
        return forLanes.latest;
    }

    /** The code that a state runs, or null until it is loaded. */
    public @Nullable Catalog of(Rows state) {
        owner.check();
        return of(state.get(deploymentKey));
    }

    /** The code that a {@link Deployment}'s row names, or null until it is loaded. */
    public @Nullable Catalog of(byte @Nullable [] row) {
        owner.check();
        if (Arrays.equals(row, lastRow)) {
            return forLanes.latest;
        }
        Catalog catalog = prepare(row);
        if (catalog != null) {
            lastRow = row;
            forLanes.latest = catalog;
        }
        return catalog;
    }

    /** Has lanes find their code at once if the groups switch to a release that is loaded. */
    public void expect(Release next) {
        owner.check();
        List<Deployment> present = madeFor.reversed().stream()
                .map(row -> Deployment.of(bytesOf(row)))
                .filter(deployment -> deployment.releases().equals(running()))
                .limit(MOST_EXPECTED)
                .toList();
        present.forEach(deployment -> prepare(deployment.with(next).toBytes()));
        forgetLastRowIfGone();
    }

    private static byte[] bytesOf(ByteBuffer row) {
        byte[] bytes = new byte[row.remaining()];
        row.get(0, bytes);
        return bytes;
    }

    private @Nullable Catalog prepare(byte @Nullable [] row) {
        Catalog catalog = ifLoaded(row);
        if (catalog == null) {
            Deployment deployment = Deployment.of(row);
            // A lone spare release displaces nothing that it needs, and to hold it would keep it after its last use.
            Set<Release> spare = new HashSet<>(deployment.releases());
            spare.removeAll(running());
            awaited = spare.size() > 1 ? deployment.releases() : List.of();
            List<Placement> placements = loadedOf(deployment);
            if (placements.size() < deployment.releases().size()) {
                return null;
            }
            awaited = List.of();
            catalog = new Catalog(
                    twinOf(deployment).orElse(placements),
                    deployment.homes(),
                    deployment.unconfirmed(),
                    deployment.quarantined(),
                    deployment.stopped(),
                    deployment.lost(),
                    catalogs.values());
            catalogs.put(ByteBuffer.wrap(row), catalog);
            madeFor.remove(ByteBuffer.wrap(row));
            madeFor.add(ByteBuffer.wrap(row));
            while (keepsTooMany()) {
                catalogs.remove(madeFor.remove());
            }
            forgetLastRowIfGone();
            chargeMemory();
        }
        return catalog;
    }

    /** After moves each group may have a row of its own, and one read may need them all. So those get more room than old ones. */
    private boolean keepsTooMany() {
        int groups = node.topology().groupNumbers().size();
        int needed = groups + Math.min(groups, MOST_EXPECTED) + FEWEST_KEPT;
        HeapShare share = madeFor.size() > needed ? HeapShare.OLD_CATALOGS : HeapShare.CATALOGS;
        return madeFor.size() > Math.max(needed, MOST_OLD)
                || (madeFor.size() > FEWEST_KEPT
                        && catalogBytes() > share.of(node.settings().heapBytes()));
    }

    private long catalogBytes() {
        return catalogs.values().stream().mapToLong(ShardRoom::addedBy).sum();
    }

    private void chargeMemory() {
        node.memory().codeTakes(loadedBytes() + catalogBytes());
    }

    /** Groups differ in their lost times for good. Calls that guessed one's catalog for another's need not start again. */
    private Optional<List<Placement>> twinOf(Deployment deployment) {
        return catalogs.values().stream()
                .map(Catalog::placements)
                .filter(twin -> twin.stream().map(Placement::release).toList().equals(deployment.releases())
                        && twin.stream().allMatch(placement -> placement.homes().equals(deployment.homes())))
                .findAny();
    }

    /** What can be loaded of a state's code, which is enough to judge a deployment. Null until all has been tried. */
    public @Nullable Catalog withoutUnloadable(Rows state) {
        Deployment deployment = Deployment.of(state.get(deploymentKey));
        return deployment.releases().stream().allMatch(loaded::has)
                ? new Catalog(loadedOf(deployment), deployment.homes())
                : null;
    }

    /** The {@link Program#outline} of a release that could not be loaded, or nothing if not even that could be read. */
    public List<String> servicesOfUnloadable(Release release) {
        Loaded done = loaded.use(release);
        return done == null ? List.of() : done.outline();
    }

    /** The code of the newest state, or null until it is loaded. */
    public @Nullable Catalog current() {
        return of(newest.get(deploymentKey));
    }

    /** The code at the tip if it is loaded, or else the last that was used. A guess, until a frame confirms it. */
    public Catalog newest() {
        return Objects.requireNonNullElse(current(), forLanes.latest);
    }

    /** A release whose jar is installed in this group, or null until it is loaded. */
    public @Nullable Placement placement(Release release) {
        owner.check();
        Loaded done = loaded.use(release);
        if (done != null) {
            return done.placement();
        }
        byte[] jar = loading.contains(release) ? null : newest.get(Jars.key(release));
        if (jar != null) {
            loading.add(release);
            unloadSpare(0);
            node.host().bulkWorker().submit(() -> load(release, jar), result -> {
                loading.remove(release);
                loaded.add(release, result);
                unloadSpare(1);
            });
        }
        return null;
    }

    /** Like {@link #placement}, but it loads nothing. */
    public @Nullable Placement placementIfLoaded(Release release) {
        return loaded.has(release) ? placement(release) : null;
    }

    /** Whether a row names a release that this node cannot load, since no deployment has brought it the jar. */
    public boolean lacksJarOf(byte @Nullable [] row) {
        return Deployment.of(row).releases().stream()
                .anyMatch(release -> !loaded.has(release) && newest.get(Jars.key(release)) == null);
    }

    /** The spread that an application runs with, or 1 if it is new. */
    public int spreadOf(String application) {
        return running().stream()
                .filter(release -> release.application().equals(application))
                .mapToInt(Release::spread)
                .findAny()
                .orElse(1);
    }

    public long loadedCount() {
        return loaded.all().count();
    }

    public long loadedBytes() {
        return loaded.all().mapToLong(Loaded::bytes).sum();
    }

    /** Why releases that the newest state runs could not be loaded. */
    public Stream<String> problems() {
        return problemsOf(running());
    }

    public Stream<String> problemsOf(List<Release> releases) {
        return loaded.among(releases).filter(done -> done.placement() == null).map(Loaded::problem);
    }

    private List<Placement> loadedOf(Deployment deployment) {
        return deployment.releases().stream()
                .flatMap(release -> Stream.ofNullable(placement(release)))
                .toList();
    }

    /** From any thread. A jar that has been accepted is not held to the budget for new ones. */
    public Program loadAccepted(byte[] jar, int spread) throws InvalidApplication {
        if (loader != null) {
            return loader.load(jar, spread);
        }
        try {
            return node.host().load(jar, spread);
        } catch (InvalidApplication e) {
            if (e.isOverBudget()) {
                return Program.loadAccepted(jar, spread);
            }
            throw e;
        }
    }

    private Loaded load(Release release, byte[] jar) {
        try {
            Program program = loadAccepted(jar, release.spread());
            return new Loaded(new Placement(release, program, node.topology().foundingGroups()), "", program.outline());
        } catch (InvalidApplication e) {
            String problem = "application " + release.application() + UNLOADABLE + e.getMessage();
            LOG.error("{}", problem);
            return new Loaded(null, problem, e.outline());
        }
    }

    private List<Release> running() {
        owner.check();
        return Deployment.of(newest.get(deploymentKey)).releases();
    }

    public List<Placement> loadedPlacements() {
        return loaded.all().flatMap(each -> Stream.ofNullable(each.placement())).toList();
    }

    /** Those of them that the newest state runs. */
    public List<Placement> runningPlacements() {
        return loaded.among(running())
                .flatMap(each -> Stream.ofNullable(each.placement()))
                .toList();
    }

    /** What this node can say of its heap to one that deploys. */
    public CodeRoom room() {
        return new CodeRoom(
                node.memory()
                        .roomForCodeBeside(
                                loaded.among(running()).mapToLong(Loaded::bytes).sum()),
                node.settings().codeShareBytes(),
                loadedPlacements().stream()
                        .map(each -> each.release().version())
                        .toList(),
                Stream.concat(
                                runningPlacements().stream()
                                        .map(each -> CodeGrowth.sizeOf(each.program(), latest().homes())),
                                deploying.stream())
                        .toList());
    }

    /** The jars that this node is deploying, which its deployers add and remove. */
    public List<JarSize> deploying() {
        owner.check();
        return deploying;
    }

    /** Unloads the releases that do not run, and returns the heap that a new one may take. */
    public long makeRoom() {
        unloadSpare(0);
        return node.memory().roomForCode();
    }

    private void unloadSpare(int fewest) {
        loaded.trim(Stream.concat(running().stream(), awaited.stream()).toList(), fewest);
        catalogs.values()
                .removeIf(catalog ->
                        !catalog.placements().stream().map(Placement::release).allMatch(loaded::has));
        madeFor.removeIf(row -> !catalogs.containsKey(row));
        forgetLastRowIfGone();
        chargeMemory();
    }

    /** Otherwise a lane would be told for ever that code is loaded, and never find it. */
    private void forgetLastRowIfGone() {
        if (ifLoaded(lastRow) == null) {
            lastRow = NO_ROW;
        }
    }
}
