package dev.stillframe.server.routes;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.server.http.Reply;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes replies away from the node's thread, where reading files and loading libraries would hold up calls. */
final class Aside {
    private static final Logger LOG = LoggerFactory.getLogger(Aside.class);
    private static final int MAX_PENDING = 64;

    /** Give a lambda: a method reference would load its class on the node's thread. */
    interface Work {
        Reply run() throws IOException;
    }

    private final Executor worker;
    private final Executor loop;
    private int pending;

    Aside(Executor worker, Executor loop) {
        this.worker = worker;
        this.loop = loop;
    }

    /** Refuses if there is no room. Ask this before gathering anything for a report. */
    boolean admits(Consumer<Reply> done) {
        if (pending >= MAX_PENDING) {
            done.accept(Reply.of(Overload.OPERATORS.failure(MAX_PENDING + " reports are already being made")));
            return false;
        }
        return true;
    }

    void reply(Work work, Consumer<Reply> done) {
        if (!admits(done)) {
            return;
        }
        pending++;
        worker.execute(() -> {
            Reply reply = run(work);
            loop.execute(() -> {
                pending--;
                done.accept(reply);
            });
        });
    }

    private static Reply run(Work work) {
        try {
            return work.run();
        } catch (IOException | RuntimeException e) {
            LOG.error("cannot make a report", e);
            return Reply.failure(Code.UNAVAILABLE, "cannot make the report: " + e);
        }
    }
}
