package dev.stillframe.core.codec;

/**
 * Up to cluster version 4, a value could change on its way, and a routed scan could give a part of its rows. A saved proof says what the
 * code computed then, so its read runs again by those rules.
 */
public final class Version4 {
    private static final ScopedValue<Boolean> RERUNNING = ScopedValue.newInstance();

    private Version4() {}

    public static <T, X extends Exception> T rerun(ScopedValue.CallableOp<T, X> read) throws X {
        return ScopedValue.where(RERUNNING, true).call(read);
    }

    /** They also apply in the replay of a still older log. */
    public static boolean rulesApply() {
        return RERUNNING.isBound() || Version1.isReplaying();
    }
}
