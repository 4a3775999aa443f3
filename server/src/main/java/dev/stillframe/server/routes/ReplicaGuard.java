package dev.stillframe.server.routes;

import dev.stillframe.core.replica.Replica;
import java.util.function.Consumer;

/** The way to the replica. Netty would swallow an exception out of it, which must stop the node instead. */
@FunctionalInterface
public interface ReplicaGuard {
    void run(Consumer<Replica> use);
}
