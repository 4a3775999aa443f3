package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.state.Witness;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Attests this replica's certified heights and rows. If it cannot, the asker goes elsewhere, or to a later frame. */
final class Notary {
    private static final int MOST_TAKEN = 256;
    private static final long LONGEST_WAIT_MICROS = 100_000;

    /** Tells a request that is new from one that its sender has repeated. */
    private record Key(int from, long id, boolean rows) {}

    /** A request for a frame that this replica may seal in a moment. */
    private record Waiting(Key key, Attest attest, long untilMicros) {}

    private final Node node;
    private final Ledger ledger;
    private final Signer signer;
    private final BooleanSupplier serving;

    /** With the number of each one's ranges. */
    private final Map<Key, Integer> taken = new HashMap<>();

    private final List<Waiting> waiting = new ArrayList<>();

    Notary(Node node, Ledger ledger, Signer signer, BooleanSupplier serving) {
        this.node = node;
        this.ledger = ledger;
        this.signer = signer;
        this.serving = serving;
    }

    void receive(int from, Attest attest) {
        int ranges = attest.ranges().size();
        Key key = new Key(from, attest.id(), ranges > 0);
        if (ranges > Attest.NARROW_RANGES && !taken.containsKey(key) && isBusy()) {
            // Its proof would be over before its turn. The asker seeks the rows elsewhere.
            receive(from, new Attest(attest.id(), attest.frame(), List.of()));
        } else if (taken.size() < MOST_TAKEN && taken.putIfAbsent(key, ranges) == null) {
            waiting.add(new Waiting(key, attest, node.now() + LONGEST_WAIT_MICROS));
        }
    }

    private boolean isBusy() {
        return taken.values().stream().mapToInt(ranges -> ranges).sum() > Attest.MOST_RANGES_UNDER_WAY;
    }

    void turn() {
        waiting.removeIf(request -> {
            boolean due =
                    ledger.hasSealed(request.attest().frame()) || node.timers().isDue(request.untilMicros());
            if (due) {
                serve(request.key(), request.attest());
            }
            return due;
        });
    }

    private void serve(Key key, Attest attest) {
        AppliedBlock block = serving.getAsBoolean() ? ledger.atFrame(attest.frame()) : null;
        if (block == null) {
            taken.remove(key);
            if (attest.frame() < ledger.oldest().stamp() && node.topology().version() >= Version.THIRD) {
                node.send(key.from(), Attested.tooOld(attest.id()));
            }
            return;
        }
        // The frame is sealed, so a height stamped before it has a certified successor.
        List<Header> headers = block.stamp() == attest.frame()
                ? List.of(block.header())
                : List.of(
                        block.header(),
                        Objects.requireNonNull(ledger.atHeight(block.height() + 1))
                                .header());
        Snapshot state = block.state();
        node.host().proofWorker().submit(() -> attest(attest, headers, state), attested -> {
            taken.remove(key);
            node.send(key.from(), attested);
        });
    }

    private Attested attest(Attest attest, List<Header> headers, Snapshot state) {
        boolean asked = !attest.ranges().isEmpty();
        byte[] rows = asked ? witness(attest.ranges(), state) : null;
        return new Attested(
                attest.id(),
                headers.getLast().digest(),
                signer.certify(headers.getLast()),
                rows == null ? null : new Excerpt(headers, rows),
                asked && rows == null);
    }

    /** Null if it would be too large. */
    private static byte @Nullable [] witness(List<Range> ranges, Snapshot state) {
        Witness witness = new Witness(state);
        long left = Proof.MOST_BYTES;
        for (Range range : ranges) {
            left -= Range.bytesOf(range.scan(witness, left));
            if (left < 0) {
                return null;
            }
        }
        byte[] rows = witness.toBytes();
        return rows.length > Proof.MOST_BYTES ? null : rows;
    }
}
