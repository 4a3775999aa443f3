package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.app.TypeHistory;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TypeHistory} of each service, up to the last release that a group has replaced. Each is a row of its state. One that
 * was written under cluster version 2 may lack later releases, since a leader of 0.2.0 adds none.
 */
public final class PastTypes {
    private PastTypes() {}

    /** Notes a release that is being replaced, and the {@link Offers} that were made while it ran. */
    public static void note(WritableRows state, Program retired) {
        SortedSet<String> services = new TreeSet<>();
        retired.services().forEach(service -> services.add(service.name()));
        List<Offers.Offer> offers = Offers.of(state, retired.name());
        offers.forEach(offer -> services.addAll(offer.types().keySet()));
        services.forEach(service -> note(state, retired, service, offers));
    }

    static void note(WritableRows state, Program retired, String service, List<Offers.Offer> offers) {
        byte[] key = keyOf(service);
        byte[] row = of(state, retired.name(), service, retired, offers)
                .write(new Encoder().bool(true))
                .toBytes();
        if (!Arrays.equals(row, state.get(key))) {
            state.put(key, row);
        }
    }

    /** A service that returns after a drop has no rows, so no shard key binds it. */
    public static void forgetShardKeys(WritableRows state, String service) {
        TypeHistory history = read(state, service, true);
        if (history != null) {
            history.forgetShardKeys();
            state.put(
                    keyOf(service),
                    history.write(new Encoder().bool(find(state, service) != null))
                            .toBytes());
        }
    }

    /** The history of an application's service, which ends with the running version if that has it. */
    public static TypeHistory of(Rows state, String application, String service, @Nullable Program running) {
        return of(state, application, service, running, Offers.of(state, application));
    }

    private static TypeHistory of(
            Rows state, String application, String service, @Nullable Program running, List<Offers.Offer> offers) {
        TypeHistory stored = read(state, service, true);
        TypeHistory history =
                stored != null && stored.application().equals(application) ? stored : new TypeHistory(application);
        offers.stream()
                .flatMap(offer -> Stream.ofNullable(offer.types().get(service)))
                .forEach(history::add);
        ServiceType now = running == null ? null : running.service(service);
        if (now != null) {
            history.add(now);
        }
        return history;
    }

    /** Every service that a version of an application has had, as far as this group knows. Some may be another application's. */
    static SortedSet<String> services(Rows state, String application, @Nullable Program running) {
        SortedSet<String> services = new TreeSet<>();
        byte[] prefix = PlatformRow.PAST_TYPES.key().toBytes();
        for (Entry row : StateKeys.under(state, prefix, Integer.MAX_VALUE)) {
            // Other rows lie at the prefix itself, and at the empty name.
            if (row.key().length > keyOf("").length) {
                services.add(new Decoder(row.key(), prefix.length, row.key().length - prefix.length).string());
            }
        }
        Offers.of(state, application)
                .forEach(offer -> services.addAll(offer.types().keySet()));
        if (running != null) {
            running.services().forEach(service -> services.add(service.name()));
        }
        return services;
    }

    /** The prefixes in one shard of all the tables that a service is known to have had. It needs none of that service's code. */
    public static List<Long> tablePrefixes(Rows state, String service, String shard) {
        long generation = Homes.of(state).generationOf(service);
        return tableSlots(state, service)
                .map(slot -> Shard.prefixOf(shard, generation, slot))
                .toList();
    }

    public static boolean hasTable(Rows state, Leftovers.Table table) {
        return tableSlots(state, table.service()).map(StoredType::nameIn).anyMatch(table.name()::equals);
    }

    private static Stream<String> tableSlots(Rows state, String service) {
        return Stream.ofNullable(read(state, service, true))
                .flatMap(TypeHistory::slots)
                .filter(StoredType::isOfTable);
    }

    /** Null unless it is known to end with the last version that was replaced. */
    public static @Nullable TypeHistory find(Rows state, String service) {
        return read(state, service, false);
    }

    private static @Nullable TypeHistory read(Rows state, String service, boolean evenIfBehind) {
        byte[] row = state.get(keyOf(service));
        if (row == null) {
            return null;
        }
        var in = new Decoder(row);
        return in.bool() || evenIfBehind ? TypeHistory.read(in) : null;
    }

    /** No application has the empty name. */
    private static byte[] keyOf(String service) {
        return PlatformRow.PAST_TYPES.key().string(service).toBytes();
    }
}
