package dev.stillframe.core.codec;

/**
 * Up to cluster version 5, a node took some texts for a value that they do not name, and scanned some ranges that mislead. A saved
 * proof says what the code computed then, so its read runs again by those rules.
 */
public final class Version5 {
    private static final ScopedValue<Boolean> RERUNNING = ScopedValue.newInstance();

    private Version5() {}

    public static <T, X extends Exception> T rerun(ScopedValue.CallableOp<T, X> read) throws X {
        return ScopedValue.where(RERUNNING, true).call(read);
    }

    /** They also apply wherever those of an earlier version do. */
    public static boolean rulesApply() {
        return RERUNNING.isBound() || Version4.rulesApply();
    }
}
