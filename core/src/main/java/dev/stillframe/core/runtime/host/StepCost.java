package dev.stillframe.core.runtime.host;

/** What one step of a read takes in a simulation. On a busy core, more time passes than it uses. */
public record StepCost(long cpuMicros, long elapsedMicros) {
    public static final StepCost FREE = new StepCost(0, 0);

    /** The processor time that it has used so long after it began. */
    public long cpuMicrosAfter(long micros) {
        return micros >= elapsedMicros ? cpuMicros : cpuMicros * micros / elapsedMicros;
    }
}
