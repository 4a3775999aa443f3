package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.reads.proof.Attested.Hindrance;
import dev.stillframe.core.reads.proof.ExtractWriter.Written;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Attests this replica's certified heights and rows. If it cannot, the asker goes elsewhere, or to a later frame. It gives
 * the worker one small batch at a time, so that those that wait pin no state, and can still be refused.
 */
final class Notary {
    private static final int MOST_TAKEN = 256;

    /** A trip to the worker takes two turns, which on a busy node is far longer than a small request's work. */
    private static final int MOST_IN_BATCH = 32;

    /** A batch cannot be refused, so it holds what the last one's pace would do in this time. */
    private static final long BATCH_MICROS = 20_000;

    private static final long LONGEST_WAIT_MICROS = 100_000;
    private static final int RANGE_HEAP_BYTES = 96;

    /** Larger extracts are measured first, and written once there is room for them. */
    private static final int SMALL_EXTRACT_BYTES = 256 << 10;

    /** Tells a request that is new from one that its sender has repeated. */
    private record Key(int from, long id, boolean rows) {}

    private record Taken(Key key, Attest attest, long atMicros, int width, long heapBytes) {}

    private record Job(Taken request, long height, Snapshot state) {}

    /** @param unkept whether the rows were wanted, and too many to keep at this try */
    private record Done(Attested attested, int bytes, boolean unkept) {}

    private final Node node;
    private final Ledger ledger;
    private final Signer signer;
    private final BooleanSupplier serving;
    private final Map<Key, Taken> taken = new HashMap<>();

    /** For the worker, or for a frame that this replica may seal in a moment. */
    private final List<Taken> waiting = new ArrayList<>();

    private boolean working;
    private long batchRoom = 1;

    Notary(Node node, Ledger ledger, Signer signer, BooleanSupplier serving) {
        this.node = node;
        this.ledger = ledger;
        this.signer = signer;
        this.serving = serving;
    }

    void receive(int from, Attest attest) {
        Key key = new Key(from, attest.id(), attest.withRows());
        if (taken.containsKey(key)) {
            return;
        }
        int width = Attest.widthOf(attest.ranges());
        long heapBytes =
                attest.bytes() + (long) RANGE_HEAP_BYTES * attest.ranges().size();
        if (taken.size() >= MOST_TAKEN || (width > Attest.NARROW_RANGES && isBusy()) || !reserve(heapBytes)) {
            sayBusy(key);
            return;
        }
        Taken request = new Taken(key, attest, node.now(), width, heapBytes);
        taken.put(key, request);
        waiting.add(request);
    }

    /** Whether a wide proof would be over before its turn. */
    private boolean isBusy() {
        return taken.values().stream().mapToInt(Taken::width).sum() > Attest.MOST_RANGES_UNDER_WAY;
    }

    void turn() {
        List<Job> batch = new ArrayList<>();
        for (Iterator<Taken> each = waiting.iterator(); each.hasNext(); ) {
            Taken request = each.next();
            if (!ledger.hasSealed(request.attest().frame())) {
                if (node.timers().isDue(request.atMicros() + LONGEST_WAIT_MICROS)) {
                    each.remove();
                    forget(request);
                }
            } else if (!working && (batch.isEmpty() || fits(request, batch))) {
                each.remove();
                add(request, batch);
            } else if (refuseIfLate(request)) {
                each.remove();
            }
        }
        if (!batch.isEmpty()) {
            submit(batch, 0);
        }
    }

    private boolean fits(Taken request, List<Job> batch) {
        return request.width() <= Attest.NARROW_RANGES && batch.size() < batchRoom;
    }

    /** A queue as long as the deadline would have the worker serve only proofs that have ended. */
    private boolean refuseIfLate(Taken request) {
        boolean late = node.timers().isDue(request.atMicros() + request.attest().leftMicros() / 2);
        if (late) {
            forget(request);
            sayBusy(request.key());
        }
        return late;
    }

    private void add(Taken request, List<Job> batch) {
        Attest attest = request.attest();
        AppliedBlock block = serving.getAsBoolean() ? ledger.atFrame(attest.frame()) : null;
        if (block == null) {
            forget(request);
            if (attest.frame() < ledger.oldest().stamp()) {
                node.send(request.key().from(), Attested.hindered(attest.id(), Hindrance.TOO_OLD));
            }
            return;
        }
        batch.add(new Job(request, block.height(), block.state()));
    }

    /** {@code knownBytes} is the size of a lone job's rows once they have been measured, and room for them is reserved. */
    private void submit(List<Job> batch, int knownBytes) {
        working = true;
        long beganAt = node.now();
        int mostKept = Math.max(knownBytes, SMALL_EXTRACT_BYTES);
        node.host().proofWorker().submit(() -> extractSome(batch, mostKept), results -> {
            working = false;
            batchRoom = Math.min(
                    MOST_IN_BATCH,
                    results.size() * BATCH_MICROS / Math.max(1, node.host().monotonicMicros() - beganAt));
            if (knownBytes > 0) {
                hold(-HeapBytes.of(knownBytes));
            }
            for (int i = 0; i < results.size(); i++) {
                finish(batch.get(i), results.get(i));
            }
            for (Job left : batch.subList(results.size(), batch.size()).reversed()) {
                if (!refuseIfLate(left.request())) {
                    waiting.addFirst(left.request());
                }
            }
            node.timers().wakeIn(0);
        });
    }

    private void finish(Job job, Done done) {
        if (done.unkept() && reserve(HeapBytes.of(done.bytes()))) {
            submit(List.of(job), done.bytes());
            return;
        }
        Key key = job.request().key();
        forget(job.request());
        node.send(key.from(), done.attested());
        if (done.unkept()) {
            node.send(key.from(), Attested.hindered(key.id(), Hindrance.BUSY));
        }
    }

    /** It says nothing while it is at work on the same proof. */
    private void sayBusy(Key key) {
        if (!taken.containsKey(new Key(key.from(), key.id(), !key.rows()))) {
            node.send(key.from(), Attested.hindered(key.id(), Hindrance.BUSY));
        }
    }

    private void forget(Taken request) {
        taken.remove(request.key());
        hold(-request.heapBytes());
    }

    private boolean reserve(long bytes) {
        return node.memory().reserve(Memory.Holder.ATTESTATIONS, bytes);
    }

    private void hold(long moreBytes) {
        node.memory().add(Memory.Holder.ATTESTATIONS, moreBytes);
    }

    /** Narrow requests can have large rows, so it stops once it has seen many. Only the last result can be unkept. */
    private List<Done> extractSome(List<Job> batch, int mostKept) {
        List<Done> results = new ArrayList<>();
        long bytes = 0;
        for (Job job : batch) {
            Done done = extract(job.request().attest(), job.height(), job.state(), mostKept);
            results.add(done);
            bytes += done.bytes();
            if (done.unkept() || bytes >= SMALL_EXTRACT_BYTES) {
                break;
            }
        }
        return results;
    }

    private Done extract(Attest attest, long height, Snapshot state, int mostKept) {
        Topology under = node.topology();
        if (!under.votersOf(node.group()).contains(node.self())) {
            // Its signature would name an epoch in which it has no vote.
            return new Done(Attested.hindered(attest.id(), Hindrance.NO_VOTE), 0, false);
        }
        Written written = ExtractWriter.write(state, attest.ranges(), mostKept);
        if (written == null) {
            return new Done(Attested.hindered(attest.id(), Hindrance.TOO_LARGE), Proof.MOST_BYTES, false);
        }
        byte[] digest = Extract.digest(attest.frame(), height, written.hash());
        byte[] rows = attest.withRows() ? written.rows() : null;
        Extract extract = rows == null ? null : new Extract(height, rows);
        byte[] signature = signer.certify(under.epoch(), digest);
        return new Done(
                new Attested(attest.id(), under.epoch(), under.majority(), digest, signature, extract, Hindrance.NONE),
                written.size(),
                attest.withRows() && rows == null);
    }
}
