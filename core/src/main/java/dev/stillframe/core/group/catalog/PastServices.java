package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The services and methods of those {@link PastReleases} whose jars a {@link TypeRecovery} has seen. It is one row for each application. */
final class PastServices {
    /** Stands among a version's names if they include its methods. One without it counts as unseen. */
    private static final String WITH_METHODS = ".";

    private PastServices() {}

    /** By version. */
    static SortedMap<String, List<String>> of(Rows state, Release release) {
        SortedMap<String, List<String>> all = new TreeMap<>();
        byte[] row = state.get(keyOf(release));
        if (row != null) {
            var in = new Decoder(row);
            for (int left = in.count(); left > 0; left--) {
                all.put(in.string(), in.list(Decoder::string));
            }
        }
        all.values().removeIf(names -> !names.contains(WITH_METHODS));
        return all;
    }

    static void note(WritableRows state, Placement past) {
        Release release = past.release();
        SortedMap<String, List<String>> all = of(state, release);
        all.keySet().retainAll(PastReleases.of(state, release));
        SortedSet<String> names = new TreeSet<>(List.of(WITH_METHODS));
        for (ServiceType service : past.program().services()) {
            names.add(service.name());
            service.methods().forEach(method -> names.add(nameOf(method)));
        }
        all.put(release.version(), List.copyOf(names));
        Encoder row = new Encoder()
                .list(
                        all.entrySet(),
                        (each, out) -> out.string(each.getKey()).list(each.getValue(), (name, _) -> out.string(name)));
        state.put(keyOf(release), row.toBytes());
    }

    static String nameOf(ServiceMethod method) {
        return method.service().name() + "." + method.name();
    }

    private static byte[] keyOf(Release release) {
        return PlatformRow.PAST_SERVICES.key(release.application()).toBytes();
    }
}
