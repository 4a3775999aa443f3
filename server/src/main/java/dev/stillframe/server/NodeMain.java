package dev.stillframe.server;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.server.logging.LineLoggerProvider;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes this process a node: its thread, its signals and its exit status. */
public final class NodeMain {
    private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

    /** The process must be gone within 10 s, and on saturated cores its exit can take most of a second. */
    private static final long STOP_PATIENCE_MS = 9_000;

    private NodeMain() {}

    /** Runs until a signal or a failure ends the process. */
    public static void run(Path path, NodeOptions options) throws InterruptedException {
        NodeFolder folder = NodeFolder.open(path);
        var started = new CompletableFuture<NodeLoop>();
        Runnable life = () -> {
            try {
                started.complete(new NodeLoop(folder, options));
            } catch (IOException | MalformedException | ClusterException e) {
                started.completeExceptionally(e);
                return;
            }
            started.join().run();
        };
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> Halt.because(failure));
        Standby.startThread(life);
        try {
            NodeLoop node = started.join();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "stop"));
            Director.calm();
            HugePages.start();
            node.stopped().await();
            if (node.wantsRestart()) {
                Restart.now(); // On this thread, which no launcher has tied to one core.
            }
        } catch (CompletionException e) {
            LineLoggerProvider.flush();
            throw ClusterException.of(folder.member().id() + " cannot start", e);
        }
    }

    /** Ends the process when its standard input closes, which the death of its parent causes. */
    public static void exitWithInput() {
        Thread.ofPlatform().name("input").daemon().start(() -> {
            try {
                System.in.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                LOG.warn("cannot read standard input", e);
            }
            LOG.info("stopping: standard input has closed");
            Halt.with(0);
        });
    }

    private static void stop(NodeLoop node) {
        node.stop();
        try {
            LOG.info(
                    node.stopped().await(STOP_PATIENCE_MS, TimeUnit.MILLISECONDS)
                            ? "stopped"
                            : "stopped with calls still under way");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        Halt.with(0); // Otherwise the status would be that of death by the signal.
    }
}
