package dev.stillframe.core.runtime.host;

import java.util.random.RandomGenerator;

/** A host that is only a monotonic clock, which the test sets. */
public final class StillHost implements Host {
    public long micros = 1;

    @Override
    public long monotonicMicros() {
        return micros;
    }

    @Override
    public long wallMicros() {
        throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator random() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void send(int node, byte[] batch, int length) {}

    @Override
    public Disk disk() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Worker logWorker() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Worker bulkWorker() {
        throw new UnsupportedOperationException();
    }
}
