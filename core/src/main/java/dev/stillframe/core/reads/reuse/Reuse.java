package dev.stillframe.core.reads.reuse;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.reads.store.ChangeStamps;
import dev.stillframe.core.reads.store.ResultRings;
import dev.stillframe.core.reads.store.Store;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What a node's lanes share in order to reuse results. Any thread may use it. */
public final class Reuse {
    private static final int CALLS_PER_REPORT = 256;

    /** The largest ring goes with several seconds of a busy reader's calls. */
    private static final int RING_BYTES_PER_SEEN_CALL = 1024;

    /**
     * One placement's part. A result holds only in the scope that made it, since code and shards may differ in any other.
     *
     * @param number tells it from the node's other scopes
     */
    public record Scope(int number, int callsPerReport, Map<Integer, Payoff> payoffs) {
        /** One thread's way to learn whether a method's results repay keeping in a form. */
        public Gains gainsOf(ServiceMethod method, Form form, Runnable changed) {
            return new Gains(
                    payoffs.computeIfAbsent(2 * method.number() + form.ordinal(), _ -> new Payoff(callsPerReport)),
                    callsPerReport,
                    changed);
        }
    }

    private final Store store;
    private final ResultRings rings;
    private final int callsPerReport;
    /** A scope refers to no code, so a release that was replaced can be unloaded. */
    private final Map<Placement, Scope> scopes = new WeakHashMap<>();

    private int scopesMade;
    private @Nullable SeenCalls seen;

    public Reuse(Store store) {
        this(store, CALLS_PER_REPORT);
    }

    /** All the periods of its learning are multiples of {@code callsPerReport}. */
    public Reuse(Store store, int callsPerReport) {
        this(store, store.results(), callsPerReport);
    }

    /** One whose results lie apart from the store's own. */
    public Reuse(Store store, ResultRings rings) {
        this(store, rings, CALLS_PER_REPORT);
    }

    private Reuse(Store store, ResultRings rings, int callsPerReport) {
        this.store = store;
        this.rings = rings;
        this.callsPerReport = callsPerReport;
    }

    public ChangeStamps stamps() {
        return store.stamps();
    }

    public ResultRings rings() {
        return rings;
    }

    /** Code that is linked from now on finds no result that is kept already, and learns anew which repay keeping. */
    public synchronized void forget() {
        scopes.clear();
    }

    public synchronized SeenCalls seen() {
        if (seen == null) {
            seen = new SeenCalls((int) (rings.answers().mostBytes() / RING_BYTES_PER_SEEN_CALL));
        }
        return seen;
    }

    public synchronized Scope scopeOf(Placement placement) {
        return scopes.computeIfAbsent(
                placement, _ -> new Scope(++scopesMade, callsPerReport, new ConcurrentHashMap<>()));
    }
}
