package dev.stillframe.core.across.message;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The counts of messages of shards that have been merged away. The other end of each channel goes on counting from there
 * if a split brings the name back. So they are kept as rows of the heir, which move with it, and such a split begins in
 * the heir's group.
 */
public final class MergedQueues {
    /** One end's row about a channel. {@code heir} is the shard that keeps it, if its own is gone. */
    private record Count(
            boolean sends,
            Channel channel,
            byte[] value,
            @Nullable String heir) {
        String shard() {
            return sends ? channel.from() : channel.to();
        }

        /** The same, once its service has so many shards. */
        Count among(String service, int shards) {
            int index = indexOf(service, shard());
            return new Count(sends, channel, value, index < shards ? null : Shard.nameOf(service, index % shards));
        }

        byte[] key() {
            return heir == null
                    ? channel.key(sends ? PlatformRow.CHANNELS : PlatformRow.RECEIVED)
                    : channel.write(PlatformRow.MERGED_QUEUES.key().string(heir).bool(sends))
                            .toBytes();
        }
    }

    private MergedQueues() {}

    /** The number of one of a service's shards, or -1 if the name is no such. */
    public static int indexOf(String service, String shard) {
        String index = shard.startsWith(service + "-") ? shard.substring(service.length() + 1) : "";
        return index.matches("\\d{1,9}") ? Integer.parseInt(index) : -1;
    }

    /** The shard into which one has been merged, or else that one. */
    public static String heirOf(Homes homes, Predicate<String> isShard, String shard) {
        String service = shard.substring(0, Math.max(0, shard.lastIndexOf('-')));
        Homes.Count count = homes.resharded().get(service);
        int index = count == null || isShard.test(shard) ? -1 : indexOf(service, shard);
        return count == null || index < 0 ? shard : Shard.nameOf(service, index % count.shards());
    }

    /** The same in a group's state. A removed service may have a name that only looks like a shard's. */
    public static String heirOf(Catalog catalog, Rows state, String shard) {
        return heirOf(
                catalog.homes(),
                name -> catalog.isShard(name) || Leftovers.of(state).serviceOf(name) != null,
                shard);
    }

    public static boolean isMergedAway(Catalog catalog, Rows state, String shard) {
        return !catalog.homes().resharded().isEmpty()
                && !heirOf(catalog, state, shard).equals(shard);
    }

    /** Follows a resharding, in the block that decides it. No message waits that is to or from a shard which it ends. */
    public static void settle(WritableRows state, String service, int before, int after) {
        for (Count count : passedOn(state, service, before, after).toList()) {
            state.delete(count.key());
            state.put(count.among(service, after).key(), count.value());
        }
    }

    /** About what {@link #settle} would write. */
    public static long bytesToSettle(Rows state, String service, int before, int after) {
        return passedOn(state, service, before, after)
                .mapToLong(count ->
                        count.key().length + count.among(service, after).key().length + count.value().length)
                .sum();
    }

    /** A split ends no shard, so it only gives back what heirs keep. */
    private static Stream<Count> passedOn(Rows state, String service, int before, int after) {
        Predicate<String> covered = shard -> indexOf(service, shard) >= 0 && indexOf(service, shard) < before;
        return (after < before ? counts(state) : counts(state, PlatformRow.MERGED_QUEUES))
                .filter(count -> covered.test(Objects.requireNonNullElse(count.heir(), count.shard()))
                        && !Objects.equals(count.among(service, after).heir(), count.heir()));
    }

    /** What this group's shards have ever sent on each channel, those that are gone included. */
    public static Map<Channel, Channel.Backlog> sent(Rows state) {
        return byChannel(state, true, Channel.Backlog::read);
    }

    /** What this group's shards have ever handled from each channel, those that are gone included. */
    public static Map<Channel, NameSet> received(Rows state) {
        return byChannel(state, false, Channel::readReceived);
    }

    private static <T> Map<Channel, T> byChannel(Rows state, boolean sends, Function<byte[], T> read) {
        Map<Channel, T> all = new LinkedHashMap<>();
        counts(state)
                .filter(count -> count.sends() == sends)
                .forEach(count -> all.put(count.channel(), read.apply(count.value())));
        return all;
    }

    private static Stream<Count> counts(Rows state) {
        return Stream.of(PlatformRow.CHANNELS, PlatformRow.RECEIVED, PlatformRow.MERGED_QUEUES)
                .flatMap(kind -> counts(state, kind));
    }

    private static Stream<Count> counts(Rows state, PlatformRow kind) {
        return StateKeys.allUnder(state, kind.key().toBytes())
                .map(row -> read(kind, row))
                .filter(count -> !Move.isPartial(state, Objects.requireNonNullElse(count.heir(), count.shard())));
    }

    private static Count read(PlatformRow kind, Entry row) {
        Decoder key = new Decoder(row.key());
        key.skip(kind.key().size());
        String heir = kind == PlatformRow.MERGED_QUEUES ? key.string() : null;
        boolean sends = heir == null ? kind == PlatformRow.CHANNELS : key.bool();
        return new Count(sends, Channel.read(key), row.value(), heir);
    }
}
