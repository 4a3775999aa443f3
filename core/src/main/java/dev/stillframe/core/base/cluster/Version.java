package dev.stillframe.core.base.cluster;

/**
 * This release of Stillframe, and the one cluster version that it runs under. A cluster version stands for all formats and
 * behaviour that nodes share. A release that changes any takes the next number, and is taken by one restart of the whole cluster.
 */
public final class Version {
    public static final int CURRENT = 6;

    private Version() {}

    public static String release() {
        return "0.6.0";
    }
}
