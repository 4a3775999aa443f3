package dev.stillframe.server;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.UnknownVersionException;
import dev.stillframe.core.group.state.DamagedPage;
import dev.stillframe.server.logging.LineLoggerProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the process at once. A replica that has failed cannot know its own state, but a restart can recover it. */
final class Halt {
    private static final Logger LOG = LoggerFactory.getLogger(Halt.class);
    private static final int REFUSED = 1;
    private static final int SOFTWARE_ERROR = 70;
    private static final int IO_ERROR = 74;
    private static final int REPLACED = 78;

    private Halt() {}

    static void because(Throwable failure) {
        if (failure instanceof DamagedPage page && page.prepareRepair()) {
            LOG.error("restarting, to repair its state from a peer's: {}", page.getMessage());
            Restart.now();
        }
        boolean disk = failure instanceof DamagedPage
                || failure instanceof IOException
                || failure instanceof UncheckedIOException;
        try {
            LOG.error("stopping: {}{}", disk ? "the disk failed: " : "", ClusterException.reason(failure), failure);
        } finally {
            with(disk ? IO_ERROR : SOFTWARE_ERROR);
        }
    }

    static void replacedBy(Member successor) {
        LOG.error(
                "stopping for good: this machine was replaced, and {} is now on {}", successor.id(), successor.host());
        with(REPLACED);
    }

    static void removed() {
        LOG.info("stopping for good: this node was removed from the cluster");
        with(REPLACED);
    }

    static void outdated(UnknownVersionException why) {
        LOG.error("stopping: {}", why.getMessage());
        with(REFUSED);
    }

    static void with(int status) {
        try {
            LineLoggerProvider.flush();
        } finally {
            Runtime.getRuntime().halt(status);
        }
    }

    static void onFailure(Runnable work) {
        try {
            work.run();
        } catch (Throwable failure) {
            because(failure);
        }
    }
}
