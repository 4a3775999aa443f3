package dev.stillframe.simulator.market;

import java.util.List;

/** All that a deal saw and did, step by step. Its time is 0 if it did not ask. */
public record Deed(Deal deal, List<Seen> seen, long timeMs) {
    /** An item. {@code dueMs} is 0 unless it expires. */
    public record Found(Items.Place place, int writer, int version, int shelf, int code, long dueMs, int mark) {
        /** The mark of an item that a scan of an index has found, if the scanning code has no such field. */
        public static final int NO_FIELD = -1;

        public Found withMark(int other) {
            return new Found(place, writer, version, shelf, code, dueMs, other);
        }
    }

    /** What a step found, what it put, and the id that it drew or 0. A put of a code that is taken has put nothing. */
    public record Seen(List<Found> found, List<Found> put, long id) {}
}
