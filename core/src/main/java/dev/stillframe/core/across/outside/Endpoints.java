package dev.stillframe.core.across.outside;

import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.host.OutsideWorld;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's copy of the operator's endpoints. It stays once it is written, and a group without it does no work on outside calls.
 *
 * <p>From cluster version 7, only the first group changes them, and gives each change a higher revision. The others take its whole
 * list, and no group ever goes back to a lower revision.
 *
 * @param paused the names of those to which nothing is sent
 * @param restoredFrame that of the last restore, or 0
 * @param revision 0 until a change has been numbered
 * @param births by name, the revision that added an endpoint. It tells one from an earlier one of that name, which was removed
 */
public record Endpoints(
        List<Endpoint> all, List<String> paused, long restoredFrame, long revision, Map<String, Long> births) {
    public static final int MOST = 256;

    public static final Endpoints NONE = new Endpoints(List.of(), List.of(), 0, 0, Map.of());

    private static final byte[] KEY = PlatformRow.ENDPOINTS.key().toBytes();

    /** What is to become of the calls in a queue. */
    public enum Fate {
        /** Each is tried, or forgotten, when it is due. */
        OPEN,
        /** Their endpoint is paused, or this group has yet to hear of it. */
        HELD,
        /** Their endpoint was removed, so they fail, due or not. */
        CALLED_OFF
    }

    public static boolean wereEverSet(Rows state) {
        return state.get(KEY) != null;
    }

    public static Endpoints of(Rows state) {
        byte[] row = state.get(KEY);
        return row == null ? NONE : read(row);
    }

    /** Those among the rows with which a new group is equipped. */
    public static Endpoints among(List<Entry> rows) {
        return rows.stream()
                .filter(row -> Arrays.equals(row.key(), KEY))
                .map(row -> read(row.value()))
                .findAny()
                .orElse(NONE);
    }

    public static Endpoints read(byte[] row) {
        Decoder in = new Decoder(row);
        List<Endpoint> all = in.list(Endpoint::read);
        List<String> paused = in.list(Decoder::string);
        long restoredFrame = in.varint();
        long revision = in.remaining() == 0 ? 0 : in.varint();
        Map<String, Long> births = new HashMap<>();
        all.forEach(endpoint -> births.put(endpoint.name(), revision == 0 ? 0 : in.varint()));
        return new Endpoints(all, paused, restoredFrame, revision, Map.copyOf(births));
    }

    public byte[] toBytes() {
        Encoder row = new Encoder().list(all, Endpoint::write).list(paused, (name, out) -> out.string(name));
        row.varint(restoredFrame);
        if (revision > 0) {
            row.varint(revision);
            all.forEach(endpoint -> row.varint(birthOf(endpoint.name())));
        }
        return row.toBytes();
    }

    /** The cluster that was backed up may still run, and may have finished the calls that its backup holds. */
    public static void pauseForRestore(WritableRows state, long frame) {
        // Even a group with no endpoint needs the frame, since a shard may bring it calls.
        Endpoints saved = of(state);
        new Endpoints(saved.all, saved.names(), frame, saved.revision, saved.births).store(state);
    }

    /**
     * Names the history that a state is of. It is the same in all groups, and changes with each restore and with any group's loss of
     * updates. So a call that was made in another may have been tried in blocks that are gone, wherever its shard has moved since.
     */
    public static long historyOf(Rows state) {
        return Deployment.of(state.get(Deployment.key())).lost().stream()
                .mapToLong(LostTime::until)
                .reduce(of(state).restoredFrame, Math::max);
    }

    public void store(WritableRows state) {
        if (revision < of(state).revision) {
            throw new IllegalStateException("the endpoints would go back to the revision " + revision);
        }
        state.put(KEY, toBytes());
    }

    /** Gives these to a group, unless it has some that are as new. */
    public void offerTo(WritableRows state) {
        Endpoints own = of(state);
        if (revision > own.revision || (!wereEverSet(state) && !equals(NONE))) {
            new Endpoints(all, paused, Math.max(restoredFrame, own.restoredFrame), revision, births).store(state);
        }
    }

    /** These as the revision that follows some others. It is at least a block's stamp, so that a group which lost updates repeats none. */
    public Endpoints numberedAfter(Endpoints before, long stamp) {
        long next = Math.max(before.revision + 1, stamp);
        Map<String, Long> born = names().stream()
                .collect(Collectors.toUnmodifiableMap(
                        name -> name, name -> before.find(name) == null ? next : before.birthOf(name)));
        return new Endpoints(all, paused, restoredFrame, next, born);
    }

    /** 0 if it is older than the first revision, or is not among these. */
    public long birthOf(String name) {
        return births.getOrDefault(name, 0L);
    }

    /** @param queue an {@link OutsideCall#queue} */
    public Fate fateOf(String queue) {
        if (queue.equals(OutsideCall.FAILED_QUEUE)) {
            return Fate.OPEN;
        }
        String name = OutsideCall.endpointOf(queue);
        long birth = OutsideCall.birthOf(queue);
        if (birth > revision) {
            return Fate.HELD;
        }
        if (find(name) == null || birthOf(name) != birth) {
            return Fate.CALLED_OFF;
        }
        return paused.contains(name) ? Fate.HELD : Fate.OPEN;
    }

    public @Nullable Endpoint find(String name) {
        return all.stream().filter(each -> each.name().equals(name)).findAny().orElse(null);
    }

    public List<String> names() {
        return all.stream().map(Endpoint::name).toList();
    }

    /** One that is paused stays so. */
    public Endpoints with(Endpoint endpoint) {
        return holding(
                Stream.concat(without(endpoint.name()).all.stream(), Stream.of(endpoint))
                        .sorted(Comparator.comparing(Endpoint::name))
                        .toList(),
                paused);
    }

    public Endpoints without(String name) {
        return holding(
                all.stream().filter(each -> !each.name().equals(name)).toList(),
                paused.stream().filter(each -> !each.equals(name)).toList());
    }

    /** An empty name stands for all. */
    public Endpoints pausing(String name, boolean pauses) {
        List<String> after = names().stream()
                .filter(each -> (name.isEmpty() || name.equals(each)) ? pauses : paused.contains(each))
                .toList();
        return holding(all, after);
    }

    private Endpoints holding(List<Endpoint> others, List<String> othersPaused) {
        return new Endpoints(others, othersPaused, restoredFrame, revision, births);
    }

    public Stream<String> lackedSecrets(OutsideWorld world) {
        return all.stream()
                .flatMap(endpoint -> Stream.concat(
                                troubleWith(world, endpoint.secret(), false),
                                troubleWith(world, endpoint.signingSecret(), true))
                        .map(trouble -> "it " + trouble + ", so it cannot call the endpoint " + endpoint.name()
                                + " while it leads"));
    }

    private static Stream<String> troubleWith(OutsideWorld world, String secret, boolean signs) {
        return Stream.ofNullable(secret.isEmpty() ? null : world.troubleWithSecret(secret, signs));
    }
}
