package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TypeHistory;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the shard keys of methods that an earlier release of Stillframe has removed on record, from the jars that a group still keeps.
 * It loads only jars that such a release replaced, each once, and only for a release that seems to bring a new keyed method.
 */
public final class KeyRecovery {
    private static final int HASH_CHARS_KEPT = 12;

    private final Function<Release, @Nullable Placement> load;
    private final Predicate<Release> isUnloadable;
    private boolean inDoubt;

    /** {@code load} gives null until a release is loaded. */
    public KeyRecovery(Function<Release, @Nullable Placement> load, Predicate<Release> isUnloadable) {
        this.load = load;
        this.isUnloadable = isUnloadable;
    }

    /** Goes on with the search, and returns whether it is over. {@code wrote} hears if the state must be kept. */
    public boolean advance(WritableRows state, @Nullable Placement running, Release next, Runnable wrote) {
        if (running == null) {
            return true;
        }
        for (String version : PastReleases.of(state, next).reversed()) {
            var past = new Release(next.application(), version, next.spread());
            if (version.equals(running.release().version())
                    || noted(state, next).contains(shortOf(version))) {
                continue;
            }
            if (Jars.find(state, past) == null || isUnloadable.test(past)) {
                return true;
            }
            if (!inDoubt) {
                Placement code = load.apply(next);
                if (code == null) {
                    return isUnloadable.test(next);
                }
                inDoubt = hasUnrecordedKey(state, running.program(), code.program());
                if (!inDoubt) {
                    return true;
                }
            }
            Placement code = load.apply(past);
            if (code == null) {
                return false;
            }
            code.program().services().stream()
                    .filter(service -> service.isSharded() && running.program().service(service.name()) != null)
                    .forEach(service -> PastTypes.noteRemovedKeys(state, running.program(), service));
            note(state, past);
            wrote.run();
        }
        return true;
    }

    /** Notes that a release's shard keys are on record. */
    public static void note(WritableRows state, Release release) {
        List<String> kept = Stream.concat(
                        PastReleases.of(state, release).stream()
                                .map(KeyRecovery::shortOf)
                                .filter(noted(state, release)::contains),
                        Stream.of(shortOf(release.version())))
                .distinct()
                .toList();
        state.put(
                keyOf(release),
                new Encoder().list(kept, (version, out) -> out.string(version)).toBytes());
    }

    private static boolean hasUnrecordedKey(Rows state, Program running, Program next) {
        return next.services().stream()
                .filter(ServiceType::isSharded)
                .filter(service -> running.service(service.name()) != null)
                .filter(service -> service.tables().stream().anyMatch(table -> table.owner() == null))
                .anyMatch(service -> {
                    TypeHistory history = PastTypes.of(state, next.name(), service.name(), running);
                    return service.methods().stream().anyMatch(method -> history.lacksShardKeyOf(method));
                });
    }

    private static List<String> noted(Rows state, Release release) {
        byte[] row = state.get(keyOf(release));
        return row == null ? List.of() : new Decoder(row).list(Decoder::string);
    }

    private static String shortOf(String version) {
        return version.substring(0, HASH_CHARS_KEPT);
    }

    private static byte[] keyOf(Release release) {
        return StateKeys.Space.PAST_RELEASES
                .key()
                .string(release.application())
                .u8(17)
                .toBytes();
    }
}
