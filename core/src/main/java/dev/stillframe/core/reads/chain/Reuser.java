package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.reads.reuse.CallKey;
import dev.stillframe.core.reads.reuse.Charges;
import dev.stillframe.core.reads.reuse.Dependencies;
import dev.stillframe.core.reads.reuse.ExpectedResults;
import dev.stillframe.core.reads.reuse.Footprint;
import dev.stillframe.core.reads.reuse.Form;
import dev.stillframe.core.reads.reuse.Freshness;
import dev.stillframe.core.reads.reuse.Gains;
import dev.stillframe.core.reads.reuse.KeptResult;
import dev.stillframe.core.reads.reuse.Prices;
import dev.stillframe.core.reads.reuse.Reuse;
import dev.stillframe.core.reads.reuse.SeenCalls;
import dev.stillframe.core.reads.store.ChangeStamps;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.ResultReader;
import dev.stillframe.core.reads.store.ResultRing;
import dev.stillframe.core.reads.store.ResultRings;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.OwnCounts;
import dev.stillframe.core.sandbox.Meter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Spares one thread's compiled reads the calls whose results are kept, and keeps those that it has to run.
 *
 * <p>A result is reused only if running the call would succeed, read the same rows, and so return the same. The read is then
 * charged what that would have cost, and enters the same groups. In any doubt, the call runs.
 */
final class Reuser {
    /** No heavier value is encoded, since nothing counts these buffers. A weight can be thrice the length. */
    private static final long MOST_WEIGHT = 128 << 10;

    private final CompiledRun run;
    private final Spending spending;
    private final Source source;
    private final OwnCounts counters;
    private final ResultRings rings;
    private final ResultReader results;
    private final ResultReader answers;
    private final ExpectedResults expected;
    private final Dependencies dependencies;
    private final Freshness freshness;
    private final SeenCalls seen;

    private final Encoder entry = new Encoder();

    // The rest is of the read that is under way.

    /** The group of the update that has made the read, which must note what it reads of its own shard. */
    private int updatingGroup;
    /** The deepest call, and the bits of the methods, since the innermost call that may be kept began. */
    private int deepest;

    private int methods;
    private long reusedCalls;
    private long lentBefore;

    Reuser(CompiledRun run, ChainHost host, Reuse reuse, Cursor cursor) {
        this.run = run;
        this.spending = run.spending;
        this.source = host.source;
        this.counters = host.counters;
        this.seen = reuse.seen();
        this.rings = reuse.rings();
        this.results = new ResultReader(rings.values());
        this.answers = new ResultReader(rings.answers());
        this.expected = new ExpectedResults(results);
        this.dependencies = new Dependencies(reuse.stamps());
        this.freshness = new Freshness(reuse.stamps(), cursor);
    }

    /** Returns whether this read can reuse anything. */
    boolean begin(long frame, int updating) {
        freshness.moveTo(frame);
        dependencies.clear();
        expected.clear();
        updatingGroup = updating;
        reusedCalls = 0;
        return rings.values().hasRoom() || rings.answers().hasRoom();
    }

    /** Records all that the read which has just begun depends on. */
    Dependencies recordWhole() {
        lentBefore = source.lentLookups();
        dependencies.open();
        return dependencies;
    }

    /** Ends that record. Null if the store's feed would not tell of each change of what was read. */
    @Nullable
    Footprint footprint() {
        long[] marks = dependencies.closeWhole();
        return marks == null || lentBefore < source.lentLookups() ? null : new Footprint(marks, freshness.stops());
    }

    void succeeded() {
        if (reusedCalls > 0) {
            counters.add(Counter.CALLS_REUSED, reusedCalls);
        }
    }

    // Seeking ahead

    void expect(Encoder resultKey) {
        results.expect(ResultReader.hashOf(resultKey.buffer(), resultKey.size()));
    }

    void expect(long prefix, long keyWord, boolean endsOpen) {
        expected.expect(prefix, keyWord, endsOpen);
    }

    void prefetch() {
        results.prefetch();
    }

    /** Seeks the results of some calls of one method ahead, and returns those of the calls that have none. */
    Invocation[] withoutResults(Callee[] callees, Reusable reusable, Invocation[] calls) {
        long[] hashes = new long[calls.length];
        for (int i = 0; i < calls.length; i++) {
            if (!setKeyIfShort(callees[calls[i].shard().index()], reusable, calls[i].argument())) {
                return calls;
            }
            hashes[i] = reusable.key().hash();
            results.expect(hashes[i]);
        }
        results.prefetch();
        Invocation[] left = new Invocation[calls.length];
        int count = 0;
        for (int i = 0; i < calls.length; i++) {
            if (!results.mayHave(hashes[i])) {
                left[count++] = calls[i];
            }
        }
        return Arrays.copyOf(left, count);
    }

    // Calls

    /** Whether a client's call should go through {@link #call}, which must then be the next thing done. */
    boolean wantsAnswer(Callee callee, Reusable reusable, byte[] argument) {
        if (argument.length > CallKey.MOST_BYTES) {
            giveUpOn(reusable, 0);
            return false;
        }
        CallKey key = reusable.key();
        Gains gains = reusable.gains();
        key.setText(callee.resultPrefix, argument);
        if (!gains.wants((int) (key.hash() >>> Integer.SIZE), false)) {
            return false;
        }
        if (seen.seeAgain(key.hash()) || gains.keepsAtFirstSight()) {
            return true;
        }
        gains.missed(Prices.FIRST_SIGHT, 0);
        return false;
    }

    /** The same for a callee. {@code sifted} is as for {@link Gains#wants}. */
    boolean wants(Callee callee, Reusable reusable, @Nullable Object argument, boolean sifted) {
        return setKeyIfShort(callee, reusable, argument)
                && reusable.gains().wants((int) (reusable.key().hash() >>> Integer.SIZE), sifted);
    }

    /** Returns false if the argument is too large for its call's result to be kept. */
    private static boolean setKeyIfShort(Callee callee, Reusable reusable, @Nullable Object argument) {
        return reusable.key().setIfWord(callee.resultPrefix, argument) || setBytesIfShort(callee, reusable, argument);
    }

    private static boolean setBytesIfShort(Callee callee, Reusable reusable, @Nullable Object argument) {
        if (isLarge(callee.method().argument(), argument)) {
            giveUpOn(reusable, 0);
            return false;
        }
        reusable.key().set(callee.resultPrefix, argument);
        int length = reusable.key().bytes().size();
        if (length > CallKey.MOST_BYTES) {
            giveUpOn(reusable, length);
        }
        return length <= CallKey.MOST_BYTES;
    }

    /** Finds or makes a call that has been announced, or for {@link Form#JSON} a first call that has not. */
    @Nullable
    Object call(Callee callee, Reusable reusable, @Nullable Object argument, boolean byNumber) {
        CallKey key = reusable.key();
        if (key.isLikeARow()) {
            run.teach(callee, key);
            expected.seen(key.prefix(), key.word());
        }
        byte[] kept = (reusable.form() == Form.JSON ? answers : results).find(key.hash());
        if (kept != null && KeptResult.isOf(kept, reusable.scopeOf(byNumber), key) && adopt(kept, reusable)) {
            return reusable.form() == Form.JSON ? answerOf(kept) : decode(callee, kept);
        }
        return runAndKeep(callee, reusable, argument, byNumber);
    }

    /** Hears of each call while dependencies are being recorded. */
    void called(Callee callee, int depth) {
        dependencies.addGroup(callee.group);
        deepest = Math.max(deepest, depth);
        methods |= callee.method().recursive() ? 0 : callee.method().bit();
    }

    /** Does to the read all that running an entry's call would, or returns false and does nothing. */
    private boolean adopt(byte[] kept, Reusable reusable) {
        if (!KeptResult.holds(kept, freshness)) {
            counters.increment(Counter.RESULTS_OUTDATED);
            return false;
        }
        Charges charges = KeptResult.charges(kept);
        if (!run.hasRoomOnPath(charges.depth(), charges.methods())
                || (updatingGroup != Topology.NO_GROUP && enters(kept, updatingGroup))) {
            return false;
        }
        int marks = KeptResult.marks(kept);
        for (int i = 0; i < marks; i++) {
            run.enterForReused(ChangeStamps.groupOf(KeptResult.mark(kept, i)));
        }
        if (dependencies.isOpen()) {
            inherit(kept, charges.depth(), charges.methods());
        }
        long price = Prices.ofFinding(reusable.form(), marks, KeptResult.resultLength(kept));
        spending.spare(charges);
        spending.addWork(price);
        reusable.gains().found(charges.work() - price);
        reusedCalls += charges.calls() + (reusable.form() == Form.JSON ? 0 : 1);
        return true;
    }

    private static boolean enters(byte[] kept, int group) {
        for (int i = 0; i < KeptResult.marks(kept); i++) {
            if (ChangeStamps.groupOf(KeptResult.mark(kept, i)) == group) {
                return true;
            }
        }
        return false;
    }

    /** A caller that is being kept depends on all that a reused callee does. */
    private void inherit(byte[] kept, int depth, int bits) {
        for (int i = 0; i < KeptResult.marks(kept); i++) {
            dependencies.add(KeptResult.mark(kept, i));
        }
        deepest = Math.max(deepest, run.depth() + depth);
        methods |= bits;
    }

    private @Nullable Object answerOf(byte[] kept) {
        int start = KeptResult.resultStart(kept);
        run.answer = new KeptAnswer.Found(Arrays.copyOfRange(kept, start, start + KeptResult.resultLength(kept)));
        return null;
    }

    /** The constructors that this runs have been paid for once already. */
    private @Nullable Object decode(Callee callee, byte[] kept) {
        Meter meter = run.meter;
        long steps = meter.steps();
        long bytes = meter.bytes();
        Object result;
        try {
            result = callee.compiled.readResult(kept, KeptResult.resultStart(kept), KeptResult.resultLength(kept));
        } catch (Throwable _) {
            throw run.giveUp(Fallback.EXCEPTION);
        }
        meter.proceed();
        meter.restore(steps, bytes);
        return result;
    }

    private @Nullable Object runAndKeep(Callee callee, Reusable reusable, @Nullable Object argument, boolean byNumber) {
        Meter meter = run.meter;
        Charges before = spending.soFar(deepest, methods);
        long lent = source.lentLookups();
        deepest = run.depth();
        methods = 0;
        meter.mostAsked = 0;
        dependencies.open();
        run.recording = dependencies;
        long outerCalls = run.callsBeforeRecord;
        run.callsBeforeRecord = before.calls();

        Object result = reusable.form() == Form.JSON
                ? run.seekAndCall(callee, argument, byNumber)
                : reusable.gains().keepsAll()
                        ? run.seekAndInvoke(callee, argument, byNumber)
                        : callee.compiled.invoke(callee, argument, byNumber);

        if (source.lentLookups() != lent) {
            dependencies.spoil();
        }
        int marks = dependencies.close();
        run.recording = dependencies.isOpen() ? dependencies : null;
        run.callsBeforeRecord = outerCalls;
        Charges own = spending.soFar(deepest - run.depth(), methods).since(before);
        deepest = Math.max(deepest, before.depth());
        methods |= before.methods();
        meter.mostAsked = Math.max(meter.mostAsked, before.mostAsked());

        if (result instanceof Failure
                || marks == Dependencies.UNKNOWN
                || !KeptResult.fits(own)
                || !freshness.isUnbroken()
                || (reusable.form() == Form.VALUE && isLarge(callee.method().result(), result))) {
            giveUpOn(reusable, 0);
            return result;
        }
        CallKey key = reusable.key();
        if (reusable.form() == Form.JSON) {
            Encoder head = new Encoder(rings.answers().mostEntryBytes() / 32);
            long at = key.hash();
            KeptResult.begin(head, reusable.scopeOf(byNumber), key, freshness, own, dependencies, marks);
            run.answer = new KeptAnswer.Unfinished(head, whole -> keep(reusable, at, head, whole));
        } else {
            // Its callees have had the buffer since.
            key.set(callee.resultPrefix, argument);
            KeptResult.begin(entry, reusable.scopeOf(byNumber), key, freshness, own, dependencies, marks);
            callee.method().result().packing().write(result, entry);
            keep(reusable, key.hash(), entry, true);
        }
        return result;
    }

    private void keep(Reusable reusable, long at, Encoder written, boolean whole) {
        ResultRing ring = reusable.form() == Form.JSON ? rings.answers() : rings.values();
        if (!whole || written.size() > ring.mostEntryBytes()) {
            giveUpOn(reusable, written.size());
            return;
        }
        KeptResult.end(written);
        byte[] kept = written.buffer();
        if (ring.add(at, kept, written.size())) {
            counters.increment(Counter.RESULTS_KEPT);
        }
        int marks = KeptResult.marks(kept);
        int length = KeptResult.resultLength(kept);
        long gainIfFound = KeptResult.charges(kept).work() - Prices.ofFinding(reusable.form(), marks, length);
        reusable.gains().missed(Prices.MISS + Prices.ofKeeping(reusable.form(), marks, length), gainIfFound);
        if (reusable.gains().keepsAll()) {
            // Next time its caller will find it, and so gains only that much less by being kept itself.
            spending.addWork(-gainIfFound);
        }
    }

    private static boolean isLarge(Codec codec, @Nullable Object value) {
        try {
            return !codec.passesAsItIs(value, MOST_WEIGHT) && codec.weigh(value) > MOST_WEIGHT;
        } catch (BadValueException _) {
            // A first call's argument was parsed, and never admitted.
            return true;
        }
    }

    private static void giveUpOn(Reusable reusable, long writtenBytes) {
        reusable.gains().missed(Prices.MISS + writtenBytes, -Prices.MISS - writtenBytes);
    }
}
