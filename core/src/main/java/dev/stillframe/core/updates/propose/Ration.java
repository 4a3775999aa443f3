package dev.stillframe.core.updates.propose;

/** An amount that refills at a steady pace. */
final class Ration {
    private final double most;
    private final double perMicro;
    private double left;
    private long filledAt;

    Ration(long most, long refillMicros, long now) {
        this.most = most;
        this.perMicro = this.most / refillMicros;
        this.left = most;
        this.filledAt = now;
    }

    /** Takes nothing unless there is enough. */
    boolean take(long amount, long now) {
        left = Math.min(most, left + (now - filledAt) * perMicro);
        filledAt = now;
        if (left < amount) {
            return false;
        }
        left -= amount;
        return true;
    }
}
