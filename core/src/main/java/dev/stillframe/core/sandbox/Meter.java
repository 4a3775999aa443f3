package dev.stillframe.core.sandbox;

import dev.stillframe.api.Context;
import dev.stillframe.api.Outcome;
import dev.stillframe.core.base.thread.PlatformError;
import dev.stillframe.core.codec.HeapAccount;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Counts what the service method that one thread is running uses. Once {@link #halted} is set it stays set until the
 * run ends, and no method, loop or handler gets past it. Each thread has a meter of its own, for all applications, so
 * threads share nothing that a run changes.
 */
public final class Meter {
    /** The result of a run that was halted or ran out of something. */
    public static final Object HALTED = new Object();

    /** Frames in one run. */
    static final int MAX_FRAMES = 512;

    /** How often the JDK may call back into halted lambdas before an error ends its loop. */
    private static final int MAX_SKIPS = 1_000;

    private static final int CATCH_STEPS = 500;

    /** What a frame adds to a stack trace, with the JDK's frames that may lie under it. */
    private static final int TRACED_FRAME_STEPS = 16;

    private static final int TRACED_FRAME_BYTES = 96;

    @SuppressWarnings("StaticAssignmentOfThrowable") // It has no state, and must be there when memory is not.
    private static final Stop STOP = new Stop();

    private static final ThreadLocal<Meter> OF_OTHER_THREADS = ThreadLocal.withInitial(Meter::new);

    private static final AtomicInteger MADE = new AtomicInteger();

    /** Meters are numbered as they are made. */
    final int number = MADE.getAndIncrement();

    /** Read by service code after each call that can reach the platform. */
    public boolean halted;

    /** Frames left. Service code puts its caller's value back as it returns. */
    public int frames = Integer.MAX_VALUE;

    /** See {@link Balance#olderRules}. */
    public boolean olderRules;

    private NamesOfZones namesOfZones = NamesOfZones.PARSED;

    /** Whether a run has parsed with z or v since the platform cleared this. */
    public boolean hasParsedNamesOfZones;

    /** The most that {@link #couldPay} has been asked since the platform cleared this. */
    public long mostAsked;

    // Between runs nothing is limited, so that tests and tools can print and compare an application's values.
    private long steps = Long.MAX_VALUE;
    private long bytes = Long.MAX_VALUE;

    /** What the run may allocate beyond {@link #bytes}, once it has a place among the {@link LargeRuns}. */
    private long withheldBytes;

    volatile LargeRuns.Ticket ticket = LargeRuns.UNBOUNDED.new Ticket();
    private boolean running;
    private int skips;
    private @Nullable Resource exceeded;

    /**
     * Zero, or negative so that it joins the test of the counts. The only field that another thread writes. A volatile read would
     * have the JIT load everything again after each small method, so only what a loop repeats {@linkplain #refresh refreshes} it.
     */
    private int abandoned;

    /** What the JDK's functions were made from, which reflection cannot see. Kept only while static initializers run. */
    @Nullable
    IdentityHashMap<Object, List<Object>> compositions;

    /** Null unless static initializers are running. */
    @Nullable
    NarrowText narrowText;

    Meter() {}

    /** A metered method asks once, and keeps the answer in a local. */
    public static Meter current() {
        return Thread.currentThread() instanceof ServiceThread thread ? thread.meter : OF_OTHER_THREADS.get();
    }

    // What the platform calls

    /** Runs an entry on its own balance. A run that is under way is set aside until this one ends. */
    public @Nullable Object run(
            Entry entry,
            @Nullable Context cx,
            @Nullable Object argument,
            @Nullable Outcome<?> outcome,
            Balance balance) {
        long outerSteps = steps;
        long outerBytes = bytes;
        long outerWithheldBytes = withheldBytes;
        int outerFrames = frames;
        int outerSkips = skips;
        boolean outerHalted = halted;
        boolean outerRunning = running;
        boolean outerOlderRules = olderRules;
        NamesOfZones outerNames = namesOfZones;
        Resource outerExceeded = exceeded;
        HeapAccount outerAccount = HeapAccount.enter(balance.built);
        steps = Math.max(0, balance.steps);
        bytes = Math.clamp(balance.bytes, 0, ticket.smallBytes);
        withheldBytes = Math.max(0, balance.bytes) - bytes;
        frames = MAX_FRAMES;
        skips = 0;
        halted = false;
        running = true;
        olderRules = balance.olderRules;
        namesOfZones = balance.namesOfZones;
        exceeded = null;
        try {
            Object result = entry.invoke(cx, argument, outcome);
            return wasStopped() ? HALTED : result;
        } catch (VirtualMachineError error) {
            exceeded = halted ? exceeded : exhaustedBy(error);
            return HALTED;
        } catch (Throwable thrown) {
            // Not even a run that was stopped anyway may hide the platform's own.
            var _ = PlatformError.ruledOut(thrown);
            if (wasStopped()) {
                return HALTED;
            }
            throw thrown;
        } finally {
            balance.steps = Math.max(0, steps);
            balance.bytes = Math.max(0, bytes());
            balance.exceeded = exceeded;
            steps = outerSteps;
            bytes = outerBytes;
            withheldBytes = outerWithheldBytes;
            frames = outerFrames;
            skips = outerSkips;
            halted = outerHalted;
            running = outerRunning;
            olderRules = outerOlderRules;
            namesOfZones = outerNames;
            exceeded = outerExceeded;
            HeapAccount.enter(outerAccount);
            if (!outerRunning) {
                ticket.leave();
            }
        }
    }

    /** What the innermost run has left. */
    public long steps() {
        return steps;
    }

    public long bytes() {
        return bytes + withheldBytes;
    }

    /** Whether the run has so many steps left. Its course may then depend on steps that it never takes. */
    public boolean couldPay(long workSteps) {
        mostAsked = Math.max(mostAsked, workSteps);
        return workSteps <= steps;
    }

    /** Gives back what the platform's own work has taken since the run had this much left. */
    public void restore(long stepsLeft, long bytesLeft) {
        steps = stepsLeft;
        bytes = bytesLeft - withheldBytes;
    }

    /** Gives a callee that shares its caller's run a whole stack. Returns the {@link #frames} to put back afterwards. */
    public int freshStack() {
        int before = frames;
        frames = MAX_FRAMES;
        return before;
    }

    /** {@link #halt}, and the error that unwinds the run at once. */
    public Error abort() {
        halted = running;
        return STOP;
    }

    /** Ends the innermost run: it returns {@link #HALTED}, whatever its code does next. */
    public void halt() {
        proceed();
        halted = running;
    }

    void abandon() {
        abandoned = -1;
        VarHandle.fullFence();
        ticket.leave();
    }

    /** Hears how much heap the values take that the run has been given. */
    void wasGiven(long builtBytes) {
        if (running && builtBytes > ticket.smallBytes) {
            ticket.awaitPlace();
        }
    }

    boolean isAbandoned() {
        refresh();
        return abandoned < 0;
    }

    // What rewritten code calls

    /** Starts a method, and returns the value of {@link #frames} that it restores. */
    public int enter(int methodSteps, int methodBytes, int weight) {
        int before = frames;
        int left = before - weight;
        frames = left;
        spend(methodSteps, methodBytes, left);
        return before;
    }

    /** Starts a round of a loop. */
    public void loop(int roundSteps, int roundBytes) {
        refresh();
        spend(roundSteps, roundBytes, 0);
    }

    /** Pays for bytes that the platform has given the run. */
    public void take(int givenBytes) {
        spend(0, givenBytes, 0);
    }

    /** Pays for work whose size is known only at run time. Negative sizes are left for the JDK to refuse. */
    public static void charge(long workSteps, long workBytes) {
        Meter meter = current();
        meter.proceed();
        refresh();
        meter.spend(Math.max(0, workSteps), Math.max(0, workBytes), 0);
    }

    /** The same, for {@code count} characters that all come from one text. */
    public static void chargeText(long workSteps, long workBytes, CharSequence text, long count) {
        Meter meter = current();
        meter.proceed();
        if (meter.narrowText != null) {
            meter.bytes += meter.narrowText.note(text, count);
        }
        meter.spend(Math.max(0, workSteps), Math.max(0, workBytes), 0);
    }

    /** Pays for an array before it is made. */
    public static void array(int length, int elementBytes) {
        charge(length / 8, (long) length * elementBytes);
    }

    /** Pays for one dimension of an array, of which there are {@code count}, and returns the next one's count. */
    public static long dimension(long count, int length) {
        long elements = count * Math.max(0, length);
        charge(count + elements / 8, 16 * count + 8 * Math.min(elements, Long.MAX_VALUE / 16));
        return elements;
    }

    /** Whether a lambda should return at once. A short stream then runs dry, which is far cheaper than unwinding. */
    public boolean skips() {
        refresh();
        return halted && ++skips <= MAX_SKIPS;
    }

    /** Stops a halted constructor, which must not return half an object. */
    public void proceed() {
        if (halted) {
            throw STOP;
        }
    }

    /** Runs before each handler, outside every try block, and returns the exception that the handler sees. */
    public static Throwable caught(Throwable thrown, int framesOnEntry, int weight) {
        Meter meter = current();
        if (PlatformError.ruledOut(thrown) instanceof VirtualMachineError error) {
            throw meter.exceed(exhaustedBy(error));
        }
        // The count is still that of the method that threw.
        trace();
        meter.frames = framesOnEntry - weight;
        meter.loop(CATCH_STEPS, 0);
        return Faults.steady(thrown);
    }

    /** Pays for a stack trace as deep as the run is now. */
    public static void trace() {
        long depth = Math.max(0, MAX_FRAMES - (long) current().frames);
        charge(depth * TRACED_FRAME_STEPS, depth * TRACED_FRAME_BYTES);
    }

    public static void composed(@Nullable Object function, @Nullable Object part) {
        IdentityHashMap<Object, List<Object>> compositions = current().compositions;
        if (compositions != null) {
            compositions.computeIfAbsent(function, _ -> new ArrayList<>()).add(part);
        }
    }

    /** Comes before each parse with z or v. */
    public void admitNamesOfZones() {
        switch (namesOfZones) {
            case PARSED -> hasParsedNamesOfZones = true;
            case THROWN -> throw new IllegalArgumentException(NamesOfZones.ADVICE);
            case REFUSED -> throw exceed(Resource.NAMES_OF_ZONES);
        }
    }

    /** Halts the run for want of something, and returns the error that unwinds it. */
    public Error exceed(Resource resource) {
        if (running && !halted) {
            halted = true;
            exceeded = resource;
        }
        return STOP;
    }

    /** Keeps the JIT from moving the test of {@link #abandoned} out of a loop. */
    private static void refresh() {
        VarHandle.loadLoadFence();
    }

    private void spend(long workSteps, long workBytes, int framesLeft) {
        long stepsLeft = steps - workSteps;
        long bytesLeft = bytes - workBytes;
        steps = stepsLeft;
        bytes = bytesLeft;
        if (halted || (stepsLeft | bytesLeft | (framesLeft | abandoned)) < 0) {
            growOrStop(framesLeft);
        }
    }

    private void growOrStop(int framesLeft) {
        bytes += withheldBytes;
        withheldBytes = 0;
        if (halted || (steps | bytes | (framesLeft | abandoned)) < 0) {
            throw exceed(frames < 0 ? Resource.STACK : bytes < 0 ? Resource.ALLOCATION : Resource.STEPS);
        }
        ticket.awaitPlace();
    }

    private boolean wasStopped() {
        if (isAbandoned()) {
            halted = true;
            exceeded = Resource.STEPS;
        }
        return halted;
    }

    private static Resource exhaustedBy(VirtualMachineError error) {
        return error instanceof StackOverflowError ? Resource.STACK : Resource.ALLOCATION;
    }

    private static final class Stop extends Error {
        Stop() {
            super("service code was stopped", null, false, false);
        }
    }
}
