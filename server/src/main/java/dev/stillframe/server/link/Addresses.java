package dev.stillframe.server.link;

import dev.stillframe.cluster.Member;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Looks peers' hosts up. While a name does not resolve, or is slow to, its last address is used. If another machine has that
 * by now, the handshake fails. For the links' thread.
 */
final class Addresses {
    private static final long PATIENCE_MS = 50;

    private final Executor resolver;
    private final ScheduledExecutorService loop;
    private final Map<String, InetAddress> known = new HashMap<>();

    /** Who waits for each host that is being looked up. One look-up that hangs takes only one of the resolver's threads. */
    private final Map<String, List<Runnable>> waiting = new HashMap<>();

    /** {@code resolver} runs the look-ups, which block. */
    Addresses(Executor resolver, ScheduledExecutorService loop) {
        this.resolver = resolver;
        this.loop = loop;
    }

    /** Calls back once, and never before it returns. The address is unresolved if the name has never resolved. */
    void find(Member member, Consumer<InetSocketAddress> found) {
        String host = member.host();
        Runnable answer = () -> found.accept(
                known.containsKey(host)
                        ? new InetSocketAddress(known.get(host), member.linkPort())
                        : InetSocketAddress.createUnresolved(host, member.linkPort()));
        List<Runnable> answers = lookUp(host);
        answers.add(answer);
        if (known.containsKey(host)) {
            var _ = loop.schedule(
                    () -> {
                        if (answers.remove(answer)) {
                            answer.run();
                        }
                    },
                    PATIENCE_MS,
                    TimeUnit.MILLISECONDS);
        }
    }

    /** Learns an address before it is needed. */
    void prepare(Member member) {
        if (!known.containsKey(member.host())) {
            lookUp(member.host());
        }
    }

    private List<Runnable> lookUp(String host) {
        List<Runnable> answers = waiting.get(host);
        if (answers == null) {
            answers = new ArrayList<>();
            waiting.put(host, answers);
            try {
                resolver.execute(() -> {
                    var address = new InetSocketAddress(host, 0);
                    loop.execute(() -> ended(host, address));
                });
            } catch (OutOfMemoryError _) {
                // So the JVM says that it can start no thread. The next look-up may find one.
                loop.execute(() -> ended(host, InetSocketAddress.createUnresolved(host, 0)));
            }
        }
        return answers;
    }

    private void ended(String host, InetSocketAddress address) {
        if (!address.isUnresolved()) {
            known.put(host, address.getAddress());
        }
        List<Runnable> answers = waiting.remove(host);
        while (answers != null && !answers.isEmpty()) {
            answers.removeFirst().run();
        }
    }
}
