package dev.stillframe.server.routes;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.core.base.keys.Keyring;
import dev.stillframe.core.runtime.host.KeyRights;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The client keys by their marks, as this node's leaders judge what other nodes have taken. Any thread may use it. */
public final class KnownKeys implements KeyRights {
    /** The mark of a call with no key. */
    static final long KEYLESS = 1;

    /** Of all keys that it has accepted since its start, or that the cluster has ever had. */
    private final Set<Long> heardOf = ConcurrentHashMap.newKeySet();

    private volatile Map<Long, ClientKey> accepted = Map.of();

    /** {@code needed} is whether every call needs a key. */
    public void replace(List<ClientKey> keys, boolean needed) {
        accepted =
                keys.stream().collect(Collectors.toUnmodifiableMap(ClientKey::mark, key -> key, (first, _) -> first));
        keys.forEach(key -> heardOf.add(key.mark()));
        if (needed) {
            heardOf.add(KEYLESS);
        }
    }

    /** Call it after {@link #replace}. */
    public void hear(Keyring known) {
        heardOf.addAll(known.marks());
    }

    /** It looks in the opposite order to {@link #replace}, so that a key which is being added never seems to be gone. */
    @Override
    public boolean allow(long mark, @Nullable String service) {
        boolean known = heardOf.contains(mark);
        ClientKey key = accepted.get(mark);
        if (key == null) {
            return !known;
        }
        return service == null ? key.admin() : key.mayUpdate() && key.mayCall(service);
    }
}
