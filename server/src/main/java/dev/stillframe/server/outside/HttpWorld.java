package dev.stillframe.server.outside;

import dev.stillframe.cluster.EndpointSecrets;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideRequest;
import dev.stillframe.core.runtime.host.OutsideWorld;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's way to the outside world. It has no thread until an endpoint needs one. The node's thread owns it. */
public final class HttpWorld implements OutsideWorld {
    private final EndpointSecrets secrets;
    private final Executor loop;
    private @Nullable Lookups lookups;
    private @Nullable OutsideClient client;

    /** {@code loop} runs the callbacks. */
    public HttpWorld(EndpointSecrets secrets, Executor loop) {
        this.secrets = secrets;
        this.loop = loop;
    }

    @Override
    public void send(OutsideRequest request, Consumer<OutsideReply> done) {
        if (client == null) {
            client = new OutsideClient(lookups(), PublicAddresses::contain);
        }
        client.send(request, reply -> loop.execute(() -> done.accept(reply)));
    }

    @Override
    public @Nullable String troubleWithSecret(String name, boolean signs) {
        return lookups().troubleWith(name, signs);
    }

    private Lookups lookups() {
        if (lookups == null) {
            lookups = new Lookups(secrets, HttpWorld::resolve);
        }
        return lookups;
    }

    private static List<InetAddress> resolve(String host) {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException _) {
            return List.of();
        }
    }
}
