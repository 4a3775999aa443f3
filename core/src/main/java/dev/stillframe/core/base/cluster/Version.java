package dev.stillframe.core.base.cluster;

/**
 * This release of Stillframe, and the one cluster version that it runs under. A cluster version stands for all formats and
 * behaviour that nodes share. A release that changes any takes the next number, and is taken by one restart of the whole cluster.
 */
public final class Version {
    public static final int CURRENT = 4;

    /** The first that a cluster records. Release 0.1.0 recorded none, and its data opens under this one. */
    public static final int FIRST = 2;

    /** The formats and rules that came after release 0.2.0. */
    public static final int THIRD = 3;

    private Version() {}

    public static String release() {
        return "0.4.0";
    }

    public static int newest() {
        return CURRENT;
    }
}
