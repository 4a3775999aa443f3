package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.List;

/**
 * The releases, besides those that a group runs, which may have taken an update that can still be retried: those that it has
 * just replaced, and those that it has agreed to, which other groups may run. It is one row of the state.
 */
public final class RivalReleases {
    /** A block's stamp, and the time for which its group has run. */
    public record Moment(long stamp, long runningMicros) {
        private static final Moment NEVER = new Moment(Long.MAX_VALUE, 0);
    }

    /**
     * One of them.
     *
     * @param ended when it last could take a call
     * @param lifeMicros for how long after that its calls' idempotency keys are honoured
     * @param computing its methods that {@linkplain ServiceMethod#computesShardKey compute their shard keys}
     */
    public record Rival(Release release, Moment ended, long lifeMicros, List<String> computing) {
        private static Rival open(Placement code) {
            return new Rival(
                    code.release(),
                    Moment.NEVER,
                    0,
                    code.program().services().stream()
                            .flatMap(service -> service.methods().stream())
                            .filter(ServiceMethod::computesShardKey)
                            .map(ServiceMethod::toString)
                            .toList());
        }

        /** Another group may still run a call that it had cleared by then. */
        private Rival ending(Moment now, Limits limits) {
            long life = limits.micros(Limit.MAX_DEADLINE_MS) + limits.micros(Limit.IDEMPOTENCY_MS);
            return ended.equals(Moment.NEVER) ? new Rival(release, now, life, computing) : this;
        }

        /** Keys last by running time, which no leap of the stamps hurries. A group that is younger counts from its own start. */
        private boolean hasLapsed(Moment now) {
            long ran = now.runningMicros() - ended.runningMicros();
            return now.stamp() - ended.stamp() >= lifeMicros && (ran < 0 ? now.runningMicros() : ran) >= lifeMicros;
        }

        /** Whether it might pick another shard for a call than a running method does. */
        public boolean mayDifferOn(ServiceMethod method) {
            return method.computesShardKey() || computing.contains(method.toString());
        }
    }

    private RivalReleases() {}

    public static List<Rival> at(Rows state, Moment now) {
        byte[] row = state.get(key());
        List<Rival> all = new ArrayList<>();
        if (row != null) {
            all.addAll(new Decoder(row)
                    .list(in -> new Rival(
                            Release.read(in),
                            new Moment(in.varint(), in.varint()),
                            in.varint(),
                            in.list(Decoder::string))));
        }
        all.removeIf(rival -> rival.hasLapsed(now));
        return all;
    }

    /** Notes a release that the group has agreed to. It stays until the group next activates one of its application. */
    public static void offered(WritableRows state, Placement next, Moment now) {
        List<Rival> all = without(state, next.release(), now);
        all.add(Rival.open(next));
        store(state, all);
    }

    /** For an offer that has come to nothing. The release may still have run just before it. */
    public static void takenBack(WritableRows state, Release release, Moment now, Limits limits) {
        List<Rival> all = PastReleases.includes(state, release) ? at(state, now) : without(state, release, now);
        all.replaceAll(rival -> rival.release().equals(release) ? rival.ending(now, limits) : rival);
        store(state, all);
    }

    /** Notes that a release is replacing one, which may be itself. */
    public static void replaced(WritableRows state, Placement deployed, Release next, Moment now, Limits limits) {
        List<Rival> all = without(state, deployed.release(), now);
        all.add(Rival.open(deployed));
        all.removeIf(rival -> rival.release().equals(next));
        all.replaceAll(
                rival -> rival.release().application().equals(next.application()) ? rival.ending(now, limits) : rival);
        store(state, all);
    }

    private static List<Rival> without(Rows state, Release release, Moment now) {
        List<Rival> all = at(state, now);
        all.removeIf(rival -> rival.release().equals(release));
        return all;
    }

    private static void store(WritableRows state, List<Rival> all) {
        if (!all.isEmpty()) {
            Encoder row = new Encoder().list(all, (rival, out) -> {
                rival.release().write(out);
                out.varint(rival.ended().stamp())
                        .varint(rival.ended().runningMicros())
                        .varint(rival.lifeMicros())
                        .list(rival.computing(), (method, _) -> out.string(method));
            });
            state.put(key(), row.toBytes());
        } else if (state.get(key()) != null) {
            state.delete(key());
        }
    }

    /** No application or service has the empty name. */
    private static byte[] key() {
        return PlatformRow.RIVAL_RELEASES.key().toBytes();
    }
}
