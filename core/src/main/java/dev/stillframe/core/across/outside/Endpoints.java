package dev.stillframe.core.across.outside;

import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.host.OutsideWorld;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's row of the operator's endpoints. It stays once it is written, and a group without it does no work on outside calls.
 *
 * @param paused the names of those to which nothing is sent
 * @param restoredFrame that of the last restore, or 0
 */
public record Endpoints(List<Endpoint> all, List<String> paused, long restoredFrame) {
    public static final int MOST = 256;

    private static final Endpoints NONE = new Endpoints(List.of(), List.of(), 0);
    private static final byte[] KEY = PlatformRow.ENDPOINTS.key().toBytes();

    public static boolean wereEverSet(Rows state) {
        return state.get(KEY) != null;
    }

    public static Endpoints of(Rows state) {
        byte[] row = state.get(KEY);
        if (row == null) {
            return NONE;
        }
        Decoder in = new Decoder(row);
        return new Endpoints(in.list(Endpoint::read), in.list(Decoder::string), in.varint());
    }

    /** The cluster that was backed up may still run, and may have finished the calls that its backup holds. */
    public static void pauseForRestore(WritableRows state, long frame) {
        // Even a group with no endpoint needs the frame, since a shard may bring it calls.
        Endpoints saved = of(state);
        new Endpoints(saved.all, saved.names(), frame).store(state);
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
        Encoder row = new Encoder().list(all, Endpoint::write).list(paused, (name, out) -> out.string(name));
        state.put(KEY, row.varint(restoredFrame).toBytes());
    }

    public @Nullable Endpoint find(String name) {
        return all.stream().filter(each -> each.name().equals(name)).findAny().orElse(null);
    }

    public List<String> names() {
        return all.stream().map(Endpoint::name).toList();
    }

    /** One that is paused stays so. */
    public Endpoints with(Endpoint endpoint) {
        return new Endpoints(
                Stream.concat(without(endpoint.name()).all.stream(), Stream.of(endpoint))
                        .sorted(Comparator.comparing(Endpoint::name))
                        .toList(),
                paused,
                restoredFrame);
    }

    public Endpoints without(String name) {
        return new Endpoints(
                all.stream().filter(each -> !each.name().equals(name)).toList(),
                paused.stream().filter(each -> !each.equals(name)).toList(),
                restoredFrame);
    }

    /** An empty name stands for all. */
    public Endpoints pausing(String name, boolean pauses) {
        List<String> after = names().stream()
                .filter(each -> (name.isEmpty() || name.equals(each)) ? pauses : paused.contains(each))
                .toList();
        return new Endpoints(all, after, restoredFrame);
    }

    public Stream<String> lackedSecrets(OutsideWorld world) {
        return all.stream()
                .flatMap(endpoint -> Stream.of(endpoint.secret(), endpoint.signingSecret())
                        .filter(secret -> !secret.isEmpty() && world.lacksSecret(secret))
                        .map(secret -> "it lacks the secret " + secret + ", so it cannot call the endpoint "
                                + endpoint.name() + " while it leads"));
    }
}
