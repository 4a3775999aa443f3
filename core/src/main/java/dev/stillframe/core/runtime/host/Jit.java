package dev.stillframe.core.runtime.host;

import java.util.function.BooleanSupplier;

/** The JVM's compilers. Nothing but speed depends on them. */
public interface Jit {
    /** For a host on which code takes no time. */
    Jit NONE = new Jit() {
        @Override
        public BooleanSupplier watch() {
            return () -> true;
        }

        @Override
        public void yieldToClients(boolean bulkToo) {}
    };

    /** Gives what tells whether they have rested lately. One thread may ask it. */
    BooleanSupplier watch();

    /**
     * From now on, where cores are short, compiling and rehearsing get little more than what clients' calls leave.
     *
     * @param bulkToo whether that also goes for the bulk worker, which loads jars, since it has no checkpoints to write
     */
    void yieldToClients(boolean bulkToo);
}
