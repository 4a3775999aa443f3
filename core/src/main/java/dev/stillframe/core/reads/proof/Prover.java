package dev.stillframe.core.reads.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.reads.chain.Reading;
import dev.stillframe.core.reads.chain.Terms;
import dev.stillframe.core.reads.proof.Attested.Hindrance;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds proofs to the answers of reads that this node has run. */
final class Prover {
    private static final int MOST_OPEN = 256;
    private static final int HEAP_PER_HELD_BYTE = 32;
    private static final long MICROS_PER_RANGE = 15;

    /** So many bytes of rows cost a replica about as much as a range. */
    private static final int ROW_BYTES_PER_RANGE = 400;

    private static final long FIRST_PATIENCE_MICROS = 40_000;
    private static final long MOST_PATIENCE_MICROS = 320_000;

    /** An answer that waits for its proof. */
    private static final class Proving {
        final Proof.Call call;
        final Terms terms;
        final Answer answer;
        final long mark;
        final int width;
        final byte @Nullable [] trace;
        final int firstGroup;
        final @Nullable String shard;
        final Consumer<Response> done;
        final @Nullable Runnable runAgain;
        final TreeMap<Integer, SignatureCollector> missing = new TreeMap<>();
        final List<Evidence> found = new ArrayList<>();
        long patienceMicros = FIRST_PATIENCE_MICROS;
        long retryAt;
        long bytes;

        /** What its requests take on their way to the replicas. */
        long askingBytes;

        Proving(Proof.Call call, Proven read, int width, Consumer<Response> done) {
            this.call = call;
            this.terms = read.terms();
            this.answer = read.answer();
            this.mark = read.mark();
            this.width = width;
            this.trace = read.trace();
            this.firstGroup = read.firstGroup();
            this.shard = read.shard();
            this.runAgain = read.runAgain();
            this.done = done;
        }
    }

    private final Node node;
    private final Tokens tokens;
    private final Signer signer;
    private final Map<Long, Proving> open = new LinkedHashMap<>();

    /** By group, the replica that last sent rows. */
    private final int[] sources;

    /** The groups that had to be asked again, and have completed no proof's evidence since. */
    private final BitSet silent = new BitSet();

    private long nextId;

    Prover(Node node, Tokens tokens, Signer signer) {
        this.node = node;
        this.tokens = tokens;
        this.signer = signer;
        this.sources = new int[node.settings().groupRoom()];
        Arrays.fill(sources, node.settings().replica());
        // A late answer to an earlier run of this node must not match anything.
        this.nextId = node.host().random().nextLong();
    }

    void prove(Proven read, Consumer<Response> done) throws Refusal {
        int width = Math.max(
                Attest.widthOf(read.readings().stream().map(Reading::range).toList()),
                read.largeRowBytes() / ROW_BYTES_PER_RANGE);
        while (open.size() >= MOST_OPEN || heldBytes() > mostHeldBytes() || !hasTimeFor(width)) {
            end(stuckElsewhere(read.heights()).orElseThrow(() -> new Refusal(overloaded())), overloaded());
        }
        Proving proving = new Proving(callOf(read.request()), read, width, done);
        long id = nextId++;
        rangesOf(read).forEach((group, ranges) -> {
            Attest attest = Attest.of(id, read.terms().frame(), ranges);
            proving.missing.put(
                    group, new SignatureCollector(node, group, sources[group], attest, proving.terms.deadlineAt()));
            proving.askingBytes += attest.bytes() * node.topology().voting();
        });
        if (proving.askingBytes > node.memory().largeBytes()) {
            throw new Refusal(tooLarge("send its signers more keys than this node's heap has room for"));
        }
        if (!node.memory().mayGrow(0, proving.askingBytes)) {
            throw new Refusal(overloaded());
        }
        proving.missing.values().forEach(SignatureCollector::ask);
        open.put(id, proving);
        proving.retryAt = nextRetry(proving);
        recount();
    }

    private boolean hasTimeFor(int width) {
        return width <= Attest.NARROW_RANGES
                || wideRanges() == 0
                || wideRanges() + width <= Attest.MOST_RANGES_UNDER_WAY;
    }

    private int wideRanges() {
        return open.values().stream()
                .mapToInt(proving -> proving.width > Attest.NARROW_RANGES ? proving.width : 0)
                .sum();
    }

    /** To ask another replica while the first is still at work would have both do it. */
    private long nextRetry(Proving proving) {
        return node.now()
                + proving.patienceMicros
                + (proving.width > Attest.NARROW_RANGES ? MICROS_PER_RANGE * wideRanges() : 0);
    }

    /** The oldest proof that waits for a silent group outside these, which must not take others' room. */
    private Optional<Long> stuckElsewhere(Heights groups) {
        return open.entrySet().stream()
                .filter(each -> each.getValue().missing.keySet().stream()
                        .filter(group -> silent.get(group) || each.getValue().patienceMicros > FIRST_PATIENCE_MICROS)
                        .anyMatch(group -> groups.next(group) != group))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    void receive(int from, Attested attested) {
        int group = node.topology().groupOf(from);
        Proving proving = open.get(attested.id());
        SignatureCollector canvass = proving == null ? null : proving.missing.get(group);
        if (proving == null || canvass == null) {
            return;
        }
        int bytes = canvass.receive(from, attested);
        proving.bytes += bytes;
        recount();
        sources[group] = bytes > 0 ? node.topology().replicaOf(from) : sources[group];
        Evidence evidence = canvass.evidence();
        if (attested.hindrance() == Hindrance.TOO_LARGE || proving.bytes > Proof.MOST_BYTES) {
            end(attested.id(), tooLarge("hold more than " + Proof.MOST_BYTES + " bytes of rows"));
        } else if (bytes > 0
                && (heldBytes() > mostHeldBytes() + Proof.MOST_BYTES
                        || !node.memory().mayGrow(proving.bytes, 0))) {
            end(attested.id(), overloaded());
        } else if (evidence != null) {
            silent.clear(group);
            proving.missing.remove(group);
            proving.found.add(evidence);
            if (proving.missing.isEmpty()) {
                sign(attested.id(), proving);
            }
        } else if (canvass.isRefused()) {
            end(attested.id(), signersBusy());
        }
    }

    void turn() {
        List<Long> late = new ArrayList<>();
        Map<Long, Runnable> outrun = new LinkedHashMap<>();
        open.forEach((id, proving) -> {
            if (node.timers().isDue(proving.terms.deadlineAt())) {
                late.add(id);
            } else if (proving.runAgain != null
                    && node.timers().isDue(proving.retryAt)
                    && proving.missing.values().stream().anyMatch(SignatureCollector::isTooOld)) {
                outrun.put(id, proving.runAgain);
            } else if (node.timers().isDue(proving.retryAt)) {
                proving.missing.keySet().forEach(silent::set);
                proving.missing.values().forEach(SignatureCollector::retry);
                proving.patienceMicros = Math.min(2 * proving.patienceMicros, MOST_PATIENCE_MICROS);
                proving.retryAt = nextRetry(proving);
                node.timers().wakeAt(proving.retryAt);
            }
        });
        late.forEach(id -> end(id, lateness(Objects.requireNonNull(open.get(id)))));
        outrun.forEach((id, runAgain) -> {
            open.remove(id);
            recount();
            runAgain.run();
        });
    }

    private void sign(long id, Proving proving) {
        long frame = proving.terms.frame();
        String token = tokens.issue(frame, proving.mark);
        proving.found.sort(Comparator.comparingInt(Evidence::group));
        node.host()
                .proofWorker()
                .submit(
                        () -> {
                            Proof proof = new Proof(
                                    Proof.FORMAT,
                                    signer.cluster(),
                                    node.self(),
                                    proving.call,
                                    proving.found,
                                    proving.shard);
                            byte[] signature =
                                    signer.sign(proof.statement(frame, token, proving.trace, proving.firstGroup));
                            return withProof(proving.answer, proof.toJson(node.topology(), signature));
                        },
                        answer -> end(id, answer));
    }

    private void end(long id, Response response) {
        Proving proving = open.remove(id);
        if (proving != null) {
            recount();
            node.counters().add(Counter.PROOFS, response instanceof Answer ? 1 : 0);
            proving.done.accept(response);
        }
    }

    /** A proof is copied several times on its way into an answer. */
    private long mostHeldBytes() {
        return Math.min(2L * Proof.MOST_BYTES, node.settings().heapBytes() / HEAP_PER_HELD_BYTE);
    }

    private void recount() {
        long askingBytes =
                open.values().stream().mapToLong(proving -> proving.askingBytes).sum();
        node.memory().holds(Memory.Holder.PROOFS, heldBytes() + askingBytes);
    }

    private long heldBytes() {
        return open.values().stream()
                .mapToLong(proving -> HeapBytes.of(proving.bytes) + HeapBytes.of(proving.answer.json().length))
                .sum();
    }

    private static Proof.Call callOf(Request request) throws Refusal {
        String argument = new String(request.argument(), UTF_8);
        if (!Arrays.equals(argument.getBytes(UTF_8), request.argument())) {
            throw new Refusal(Code.BAD_REQUEST, "a proof quotes the argument, so it must be well-formed UTF-8");
        }
        return new Proof.Call(request.service(), request.method(), argument, request.caller());
    }

    /** What the chain read in each group that it touched. That includes the row which names the group's code. */
    private static Map<Integer, List<Range>> rangesOf(Proven read) {
        Map<Integer, List<Range>> ranges = new TreeMap<>();
        Heights heights = read.heights();
        for (int group = heights.next(0); group >= 0; group = heights.next(group + 1)) {
            ranges.put(group, new ArrayList<>(List.of(Range.of(Deployment.key()))));
        }
        for (Reading reading : read.readings()) {
            Objects.requireNonNull(ranges.get(reading.group())).add(reading.range());
        }
        return ranges;
    }

    /** Adds a last field to the answer's object. */
    private static Answer withProof(Answer answer, byte[] proof) {
        return new Answer(new Encoder(answer.json().length + proof.length + 16)
                .raw(answer.json(), 0, answer.json().length - 1)
                .raw(",\"proof\":".getBytes(UTF_8))
                .raw(proof)
                .u8('}')
                .toBytes());
    }

    private static Failure lateness(Proving proving) {
        if (proving.missing.values().stream().anyMatch(SignatureCollector::isHeldUp)) {
            return signersBusy();
        }
        return proving.missing.isEmpty()
                ? new Failure(Code.DEADLINE, "the proof was not signed by the deadline")
                : new Failure(
                        Code.UNAVAILABLE,
                        "the proof ran out of time: "
                                + proving.missing.firstEntry().getValue().shortfall());
    }

    private static Failure tooLarge(String how) {
        return new Failure(Code.OVER_BUDGET, "the proof would " + how + ": read less at a time, or ask for no proof");
    }

    private static Failure signersBusy() {
        return Overload.PROOFS.failure("the replicas that must sign have too many proofs under way");
    }

    private static Failure overloaded() {
        return Overload.PROOFS.failure("this node has too many proofs under way");
    }
}
