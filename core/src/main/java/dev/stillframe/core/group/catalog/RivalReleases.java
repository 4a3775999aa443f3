package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.List;

/**
 * The releases, besides those that a group runs, which may have taken an update that can still be retried: those that it has
 * just replaced, and those that it has agreed to, which other groups may run. It is one row of the state.
 */
public final class RivalReleases {
    /**
     * One of them.
     *
     * @param untilStamp from then on, no idempotency key of its calls need be honoured
     * @param computing its methods that {@linkplain ServiceMethod#computesShardKey compute their shard keys}
     */
    public record Rival(Release release, long untilStamp, List<String> computing) {
        private static Rival open(Placement code) {
            return new Rival(
                    code.release(),
                    Long.MAX_VALUE,
                    code.program().services().stream()
                            .flatMap(service -> service.methods().stream())
                            .filter(ServiceMethod::computesShardKey)
                            .map(ServiceMethod::toString)
                            .toList());
        }

        /** Another group may still run a call that it had cleared by then. */
        private Rival ending(long stamp, Limits limits) {
            long until = stamp + limits.micros(Limit.MAX_DEADLINE_MS) + limits.micros(Limit.IDEMPOTENCY_MS);
            return new Rival(release, Math.min(untilStamp, until), computing);
        }

        /** Whether it might pick another shard for a call than a running method does. */
        public boolean mayDifferOn(ServiceMethod method) {
            return method.computesShardKey() || computing.contains(method.toString());
        }
    }

    private RivalReleases() {}

    public static List<Rival> at(Rows state, long stamp) {
        byte[] row = state.get(key());
        List<Rival> all = new ArrayList<>();
        if (row != null) {
            all.addAll(new Decoder(row).list(in -> new Rival(Release.read(in), in.varint(), in.list(Decoder::string))));
        }
        all.removeIf(rival -> rival.untilStamp() <= stamp);
        return all;
    }

    /** Notes a release that the group has agreed to. It stays until the group next activates one of its application. */
    public static void offered(WritableRows state, Placement next, long stamp) {
        List<Rival> all = without(state, next.release(), stamp);
        all.add(Rival.open(next));
        store(state, all);
    }

    /** For an offer that has come to nothing. The release may still have run just before it. */
    public static void takenBack(WritableRows state, Release release, long stamp, Limits limits) {
        List<Rival> all = PastReleases.includes(state, release) ? at(state, stamp) : without(state, release, stamp);
        all.replaceAll(rival -> rival.release().equals(release) ? rival.ending(stamp, limits) : rival);
        store(state, all);
    }

    /** Notes that a release is replacing one, which may be itself. */
    public static void replaced(WritableRows state, Placement deployed, Release next, long stamp, Limits limits) {
        List<Rival> all = without(state, deployed.release(), stamp);
        all.add(Rival.open(deployed));
        all.removeIf(rival -> rival.release().equals(next));
        all.replaceAll(rival ->
                rival.release().application().equals(next.application()) ? rival.ending(stamp, limits) : rival);
        store(state, all);
    }

    private static List<Rival> without(Rows state, Release release, long stamp) {
        List<Rival> all = at(state, stamp);
        all.removeIf(rival -> rival.release().equals(release));
        return all;
    }

    private static void store(WritableRows state, List<Rival> all) {
        if (!all.isEmpty()) {
            Encoder row = new Encoder().list(all, (rival, out) -> {
                rival.release().write(out);
                out.varint(rival.untilStamp()).list(rival.computing(), (method, _) -> out.string(method));
            });
            state.put(key(), row.toBytes());
        } else if (state.get(key()) != null) {
            state.delete(key());
        }
    }

    /** No application or service has the empty name. */
    private static byte[] key() {
        return StateKeys.Space.PAST_RELEASES.key().string("").string("").toBytes();
    }
}
