package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.checkpoint.ManualHost;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Nodes that run only their registers, whose messages a test delivers by hand. Each is the one replica of its group. */
final class Bench {
    private record Batch(int from, int to, byte[] bytes) {}

    /** One run of a node. */
    final class Run extends ManualHost {
        final Node node;
        final Horizon horizon;

        private Run(int self) {
            super(null, ++starts);
            node = Node.of(new Settings(topology, self, Limits.DEFAULTS, new byte[1], new byte[1], 1 << 20), this);
            horizon = new Horizon(node, new Leaders(node.settings()));
        }

        @Override
        public void send(int to, byte[] batch, int length) {
            flying.add(new Batch(node.self(), to, Arrays.copyOf(batch, length)));
        }

        void pass(long millis) {
            nowMicros += millis * 1_000;
            node.timers().refresh();
        }
    }

    final List<Confirmation> confirmations = new ArrayList<>();

    private final Topology topology;
    private final List<Run> processes = new ArrayList<>();
    private final ArrayDeque<Batch> flying = new ArrayDeque<>();
    private int starts;

    Bench(int nodes) {
        this(new Topology(nodes, 1));
    }

    Bench(Topology topology) {
        this.topology = topology;
        IntStream.range(0, topology.groupCount()).forEach(node -> processes.add(new Run(node)));
    }

    Run get(int node) {
        return processes.get(node);
    }

    void restart(int node) {
        processes.set(node, new Run(node));
    }

    Era eraOf(long number, int... keepers) {
        Canvass canvass = get(0).horizon.register().canvass();
        IntStream.of(keepers).forEach(canvass::ask);
        deliver();
        return new Era(number, number, canvass.pick(), 0);
    }

    /** Delivers messages until there are none. Those for the absent nodes are lost. */
    void deliver(int... absent) {
        for (flush(); !flying.isEmpty(); flush()) {
            Batch batch = flying.remove();
            if (IntStream.of(absent).noneMatch(node -> node == batch.to())) {
                open(batch);
            }
        }
    }

    /** Begins the rounds that have been asked for. */
    void flush() {
        for (Run process : processes) {
            process.horizon.register().turn();
            process.node.outbox().flush();
            for (byte[] own; (own = process.node.outbox().pollOwn()) != null; ) {
                process.send(process.node.self(), own, own.length);
            }
        }
    }

    private void open(Batch batch) {
        Register register = get(batch.to()).horizon.register();
        Decoder in = new Decoder(batch.bytes(), Long.BYTES, batch.bytes().length - Long.BYTES);
        while (in.remaining() > 0) {
            Tag tag = in.oneOf(Tag.values());
            Decoder body = new Decoder(in.bytes());
            if (tag == Tag.RAISE) {
                register.receive(batch.from(), Raise.read(body));
            } else if (tag == Tag.RAISED) {
                register.receive(batch.from(), Raised.read(body));
            } else if (tag == Tag.CONFIRMATION) {
                confirmations.add(Confirmation.read(body));
            }
        }
    }
}
