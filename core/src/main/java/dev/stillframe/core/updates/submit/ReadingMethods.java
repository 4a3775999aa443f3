package dev.stillframe.core.updates.submit;

import java.util.BitSet;

/** Which updates called reads when they last ran. It is a hint: two methods that share a slot cost only time. */
public final class ReadingMethods {
    private static final int SLOTS = 4096;

    private final BitSet slots = new BitSet(SLOTS);

    public boolean includes(Command command) {
        return command instanceof Command.Call call && slots.get(slotOf(call));
    }

    /** Learns from where an update ran. */
    public void note(Command command, Settled.Place place) {
        if (command instanceof Command.Call call) {
            slots.set(slotOf(call), place.reads() != null);
        }
    }

    private static int slotOf(Command.Call call) {
        return Math.floorMod(
                31 * call.request().service().hashCode()
                        + call.request().method().hashCode(),
                SLOTS);
    }
}
