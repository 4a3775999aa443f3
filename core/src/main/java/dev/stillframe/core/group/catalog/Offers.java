package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TypeHistory;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The releases of an application that a group has agreed to since its last activation, oldest first. If a deployment was cut
 * short, other groups have run one, and what it stored can come here. So each counts as one that has run.
 */
public final class Offers {
    private static final int MOST = 16;

    /**
     * One of them.
     *
     * @param first whether only one try of a deployment has offered it
     * @param types by service
     */
    record Offer(String version, boolean first, SortedMap<String, TypeHistory> types) {}

    private Offers() {}

    public static void note(WritableRows state, Placement next) {
        Release release = next.release();
        SortedMap<String, TypeHistory> types = new TreeMap<>();
        for (ServiceType service : next.program().services()) {
            types.computeIfAbsent(service.name(), _ -> new TypeHistory(release.application()))
                    .add(service);
        }
        List<Offer> all = of(state, release.application());
        boolean known = all.removeIf(offer -> offer.version().equals(release.version()));
        all.add(new Offer(release.version(), !known, types));
        store(state, release, all.subList(Math.max(0, all.size() - MOST), all.size()));
    }

    /** For a try that will have no second round. Returns whether it was the only one, so that the offer has come to nothing. */
    public static boolean takeBack(WritableRows state, Release release) {
        List<Offer> all = of(state, release.application());
        boolean only = all.removeIf(offer -> offer.first() && offer.version().equals(release.version()));
        store(state, release, all);
        return only;
    }

    /** For an activation, once {@link PastTypes} has their types. The other releases become past ones. */
    public static void close(WritableRows state, Release activated) {
        for (Offer offer : of(state, activated.application())) {
            if (!offer.version().equals(activated.version())) {
                PastReleases.add(state, activated, List.of(offer.version()));
            }
        }
        store(state, activated, List.of());
    }

    /** Whether other groups may run a release that this one has yet to activate. */
    public static boolean areOpen(Rows state, String application) {
        return state.get(keyOf(application)) != null;
    }

    static List<Offer> of(Rows state, String application) {
        byte[] row = state.get(keyOf(application));
        return new ArrayList<>(row == null ? List.of() : new Decoder(row).list(Offers::read));
    }

    private static Offer read(Decoder in) {
        var offer = new Offer(in.string(), in.bool(), new TreeMap<>());
        for (int left = in.count(); left > 0; left--) {
            offer.types().put(in.string(), TypeHistory.read(in));
        }
        return offer;
    }

    private static void store(WritableRows state, Release release, List<Offer> all) {
        byte[] key = keyOf(release.application());
        if (!all.isEmpty()) {
            Encoder row = new Encoder()
                    .list(
                            all,
                            (offer, out) -> out.string(offer.version())
                                    .bool(offer.first())
                                    .list(
                                            offer.types().entrySet(),
                                            (types, _) -> types.getValue().write(out.string(types.getKey()))));
            state.put(key, row.toBytes());
        } else if (state.get(key) != null) {
            state.delete(key);
        }
    }

    private static byte[] keyOf(String application) {
        return PlatformRow.OFFERS.key(application).toBytes();
    }
}
