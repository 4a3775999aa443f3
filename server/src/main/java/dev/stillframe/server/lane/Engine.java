package dev.stillframe.server.lane;

import dev.stillframe.core.reads.read.Lane;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Parsed;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What runs one thread's reads: a {@link Lane}, which describes each method, or a test's stand-in that can hang. */
public interface Engine {
    void submit(Request request, long waitedMicros, Consumer<Response> done);

    long turn();

    /** Null if the update is to be parsed, and perhaps refused, elsewhere. */
    @Nullable
    Parsed parse(Request update);

    int count();

    @Nullable
    Request running();

    void retire();

    void close();

    /** The replica's own. */
    record Real(Replica replica, Lane lane) implements Engine {
        @Override
        public void submit(Request request, long waitedMicros, Consumer<Response> done) {
            lane.submit(request, waitedMicros, done);
        }

        @Override
        public long turn() {
            return lane.turn();
        }

        @Override
        public @Nullable Parsed parse(Request update) {
            return replica.tryToParse(update);
        }

        @Override
        public int count() {
            return lane.count();
        }

        @Override
        public @Nullable Request running() {
            return lane.running();
        }

        @Override
        public void retire() {
            lane.retire();
        }

        @Override
        public void close() {
            lane.close();
        }
    }
}
