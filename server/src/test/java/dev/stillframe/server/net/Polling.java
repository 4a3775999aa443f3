package dev.stillframe.server.net;

import static org.assertj.core.api.Assertions.fail;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Lets a test's own thread play the node's. */
public final class Polling {
    private Polling() {}

    public static void until(Transport transport, BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                fail("gave up waiting");
            }
            transport.loop().run(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    /** Closes every socket. */
    public static void close(Transport transport) {
        transport.loop().shutdown();
    }
}
