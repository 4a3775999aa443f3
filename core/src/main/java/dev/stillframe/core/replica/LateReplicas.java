package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.runtime.link.Bundles;
import dev.stillframe.core.runtime.time.Timers;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * A fault on request: holds back what some replicas send to the seats outside their groups. Groups that share nodes share their
 * links too, so no fault of a link can make one of them late. Each replica's batches stay in order.
 */
public final class LateReplicas implements Bundles.Receiver {
    private record Held(long dueAt, int to, byte[] batch) {}

    private final Settings settings;
    private final Timers timers;
    private final Bundles.Receiver receiver;
    private final Map<Integer, ArrayDeque<Held>> held = new TreeMap<>();
    private Map<Integer, Long> delayMicros = Map.of();
    private long roomBytes;
    private long heldBytes;

    LateReplicas(Settings settings, Timers timers, Bundles.Receiver receiver) {
        this.settings = settings;
        this.timers = timers;
        this.receiver = receiver;
    }

    /** Replaces the delays, which are by sender. Batches beyond {@code roomBytes} are lost, as on a full link. */
    public void delay(Map<Integer, Long> delayMicros, long roomBytes) {
        this.delayMicros = Map.copyOf(delayMicros);
        this.roomBytes = roomBytes;
    }

    @Override
    public void receive(int from, int to, byte[] batch, int offset, int length) {
        if (!isLate(from, to)) {
            receiver.receive(from, to, batch, offset, length);
        } else if (heldBytes + length <= roomBytes) {
            long dueAt = timers.now() + delayMicros.getOrDefault(from, 0L);
            held.computeIfAbsent(from, _ -> new ArrayDeque<>())
                    .add(new Held(dueAt, to, Arrays.copyOfRange(batch, offset, offset + length)));
            heldBytes += length;
            timers.wakeAt(dueAt);
        }
    }

    private boolean isLate(int from, int to) {
        return !(delayMicros.isEmpty() && held.isEmpty())
                && (delayMicros.containsKey(from) || held.containsKey(from))
                && settings.topology().hasNode(to)
                && !settings.topology().areSiblings(from, to);
    }

    /** Hands over what is due. */
    void turn() {
        if (held.isEmpty()) {
            return;
        }
        held.forEach((from, queue) -> {
            while (!queue.isEmpty() && timers.isDue(queue.element().dueAt())) {
                Held next = queue.remove();
                heldBytes -= next.batch().length;
                receiver.receive(from, next.to(), next.batch(), 0, next.batch().length);
            }
        });
        held.values().removeIf(ArrayDeque::isEmpty);
    }
}
