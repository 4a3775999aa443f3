package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.group.state.WritableRows;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Puts the services that an earlier release of Stillframe has removed on record, from the last jar that had each. A group keeps
 * only a few jars, and the search ends at the first that is gone. It needs one at a time.
 */
public final class TypeRecovery {
    private final Function<Release, @Nullable Placement> load;
    private final Predicate<Release> isUnloadable;
    private final Set<String> tried = new HashSet<>();
    private final Set<String> recovered = new HashSet<>();

    /** {@code load} gives null until a release is loaded. */
    public TypeRecovery(Function<Release, @Nullable Placement> load, Predicate<Release> isUnloadable) {
        this.load = load;
        this.isUnloadable = isUnloadable;
    }

    /** Goes on with the search before a release is deployed, and returns whether it is over. {@code wrote} hears if the state must be kept. */
    public boolean advance(WritableRows state, Release next, long clusterVersion, Runnable wrote) {
        for (String version : PastReleases.of(state, next).reversed()) {
            var past = new Release(next.application(), version, next.spread());
            List<String> unrecorded = Leftovers.of(state).services().stream()
                    .filter(service -> !service.dropped())
                    .map(Leftovers.Service::name)
                    .filter(service -> !recovered.contains(service) && PastTypes.find(state, service) == null)
                    .toList();
            if (unrecorded.isEmpty() || Jars.find(state, past) == null || isUnloadable.test(past)) {
                return true;
            }
            if (!tried.contains(version)) {
                Placement code = load.apply(past);
                if (code == null) {
                    return false;
                }
                Program program = code.program();
                unrecorded.stream()
                        .filter(service -> program.service(service) != null)
                        .forEach(service -> {
                            PastTypes.note(state, program, service, List.of(), clusterVersion);
                            recovered.add(service);
                        });
                tried.add(version);
                wrote.run();
            }
        }
        return true;
    }

    /** For when what it has written is lost. */
    public void restart() {
        tried.clear();
        recovered.clear();
    }
}
