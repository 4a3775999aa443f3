package dev.stillframe.core.app;

import dev.stillframe.core.sandbox.Balance;
import dev.stillframe.core.sandbox.Meter;
import dev.stillframe.core.sandbox.NamesOfZones;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What a run of service code may use, and afterwards what is left. The counts are the same on every JVM. */
public final class Allowance {
    /** What a run had too little of. */
    public enum Exceeded {
        STEPS,
        ALLOCATION,
        /** The heap for the values that were decoded or copied for it. */
        HEAP,
        STACK,
        NAMES_OF_ZONES
    }

    final Balance balance;

    public Allowance(long steps, long bytes) {
        this.balance = new Balance(steps, bytes);
    }

    /** {@code room} reserves the heap for all the values that a run has been given, or returns false, which ends it. */
    public Allowance(long steps, long bytes, LongPredicate room) {
        this.balance = new Balance(steps, bytes, room);
    }

    /** Has another method run on what the innermost run has left, which then pays for all that it used. */
    public static <T extends @Nullable Object> T lend(long heapBytes, Function<Allowance, T> run) {
        Meter meter = Meter.current();
        Allowance lent = withHeap(meter.steps(), meter.bytes(), heapBytes);
        T result = run.apply(lent);
        if (lent.exceeded() == null) {
            Meter.charge(meter.steps() - lent.steps(), meter.bytes() - lent.bytes());
        }
        return result;
    }

    /** One whose values may take so much of the heap, if that is more than they otherwise may. */
    public static Allowance withHeap(long steps, long bytes, long heapBytes) {
        long most = Math.max(heapBytes, Math.max(bytes, Balance.LEAST_BUILT_BYTES));
        return new Allowance(steps, bytes, builtBytes -> builtBytes <= most);
    }

    /** Also ends the run once {@code room} denies the heap that its values take. */
    public Allowance within(BooleanSupplier room) {
        long most = Math.max(bytes(), Balance.LEAST_BUILT_BYTES);
        return new Allowance(steps(), bytes(), builtBytes -> builtBytes <= most && room.getAsBoolean());
    }

    /** For the replay of a log of commands. See {@link Balance#olderRules}. */
    public Allowance underOlderRules(boolean older) {
        balance.olderRules = older;
        return this;
    }

    public void treat(NamesOfZones names) {
        balance.namesOfZones = names;
    }

    /** About the heap that the codecs have built for the run. It is no part of {@link #bytes}. */
    public long builtBytes() {
        return balance.built.bytes();
    }

    public void reset(long steps, long bytes) {
        balance.built.clear();
        balance.steps = steps;
        balance.bytes = bytes;
        balance.exceeded = null;
    }

    public long steps() {
        return balance.steps;
    }

    public long bytes() {
        return balance.bytes;
    }

    /** What stopped the last run, or null if it ended by itself or was halted by the platform. */
    public @Nullable Exceeded exceeded() {
        if (balance.exceeded == null) {
            return null;
        }
        return switch (balance.exceeded) {
            case STEPS -> Exceeded.STEPS;
            case ALLOCATION -> Exceeded.ALLOCATION;
            case HEAP -> Exceeded.HEAP;
            case STACK -> Exceeded.STACK;
            case NAMES_OF_ZONES -> Exceeded.NAMES_OF_ZONES;
        };
    }
}
