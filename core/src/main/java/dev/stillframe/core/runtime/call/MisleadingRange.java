package dev.stillframe.core.runtime.call;

/** The failure of a scan whose bounds were written for another order of keys. It quotes no data, so any caller may see it. */
public final class MisleadingRange {
    /** Whatever a service throws comes after that service's name, which has no space. So none can begin a message so. */
    private static final String OPENING = "misleading range: ";

    private MisleadingRange() {}

    public static Failure of(String method, String scanned, String advice) {
        return new Failure(
                Code.SERVICE_ERROR,
                OPENING + "the bounds of " + method + "'s scan of " + scanned
                        + " would give other rows than they seem to. " + advice);
    }

    public static boolean isIt(Failure failure) {
        return failure.message().startsWith(OPENING);
    }
}
