package dev.stillframe.core.base.cluster;

/**
 * This release of Stillframe, and the cluster versions that it runs under. A cluster version stands for all formats and behaviour
 * that nodes share. A release may add to those only under the next number, and uses nothing new until the cluster has that number.
 * So it runs beside the release before it. "Adding to a format" in core/FORMATS.md has the rules.
 */
public final class Version {
    /** A cluster that is older than this comes to it by one restart of all its nodes. */
    public static final int OLDEST = 6;

    /** A new cluster has this one, and {@code stillframe upgrade} raises a running cluster to it. */
    public static final int NEWEST = 7;

    /** What this version added is used only once the cluster has it. */
    public static final int SEVEN = 7;

    private Version() {}

    public static String release() {
        return "0.7.0";
    }

    /** The refusal of something, such as "this data", whose version is above {@link #NEWEST}. */
    public static String whyUnknown(String what, long version) {
        return what + " is at version " + version + ", and Stillframe " + release() + " knows none above " + NEWEST
                + ". Use the later release that `stillframe upgrade` took the cluster to";
    }
}
