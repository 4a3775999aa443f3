package dev.stillframe.server.routes;

import dev.stillframe.server.http.Route;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The way from a lane to the replica's thread and back. Only the first task wakes a thread that sleeps, so calls cross in
 * batches under load, and wait for nothing otherwise.
 */
record Crossing(Executor lane, Executor replicaThread) {
    /** Runs {@code question} on the replica's thread, and {@code done} with its answer on the lane's. */
    <T> void ask(Consumer<Consumer<T>> question, Consumer<T> done) {
        replicaThread.execute(() -> question.accept(answer -> lane.execute(() -> done.accept(answer))));
    }

    Route onReplica(Route route) {
        return route.handledBy((body, done) -> ask(reply -> route.handler().handle(body, reply), done));
    }
}
