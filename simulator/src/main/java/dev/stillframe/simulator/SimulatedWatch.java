package dev.stillframe.simulator;

import dev.stillframe.core.reads.watch.WatchEvent;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.reads.watch.WatchStream;
import dev.stillframe.core.reads.watch.Watcher;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's connection for a stream of watches. The client hears each event as the node sends it, and so at its freshest. */
public final class SimulatedWatch {
    /** Where a node takes watches. */
    @FunctionalInterface
    interface Door {
        @Nullable
        WatchStream watch(WatchRequest request, Watcher watcher);
    }

    private final WatchRequest request;
    private final Watcher client;
    private Runnable hangUp = () -> {};
    private boolean closed;

    private SimulatedWatch(WatchRequest request, Watcher client) {
        this.request = request;
        this.client = client;
    }

    /** If the node is down or dies, the stream ends with {@link Machine#REFUSED} or {@link Machine#LOST}. */
    public static SimulatedWatch open(SimulatedCluster cluster, int node, WatchRequest request, Watcher client) {
        var watch = new SimulatedWatch(request, client);
        cluster.reach(node, (machine, reply) -> machine.watch(watch, reply), watch::ended);
        return watch;
    }

    /** The client hears no more. */
    public void close() {
        closed = true;
        hangUp.run();
    }

    /** On the thread that has the door. {@code onThatThread} runs something there later. */
    void enter(Door door, Consumer<Runnable> onThatThread, Consumer<Response> reply) {
        WatchStream stream = closed
                ? null
                : door.watch(request, new Watcher() {
                    @Override
                    public boolean isReady() {
                        return client.isReady();
                    }

                    @Override
                    public void show(WatchEvent event) {
                        if (!closed) {
                            client.show(event);
                        }
                    }

                    @Override
                    public void end(Failure why) {
                        reply.accept(why);
                    }
                });
        if (stream != null) {
            hangUp = () -> onThatThread.accept(stream::close);
        }
    }

    private void ended(Response why) {
        if (!closed) {
            closed = true;
            client.end((Failure) why);
        }
    }
}
