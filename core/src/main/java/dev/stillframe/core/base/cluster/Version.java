package dev.stillframe.core.base.cluster;

/**
 * This release of Stillframe, and the cluster versions that it can run under. A cluster version stands for all formats
 * and behaviour that nodes share. A release that changes any takes the next number, keeps to the old ways until {@link
 * Topology#version} has reached that, and can run under the number before it.
 */
public final class Version {
    /** The first that a cluster records. Release 0.1.0 recorded none, and its data opens under this one. */
    public static final int FIRST = 2;

    /** The formats and rules that came after release 0.2.0. */
    public static final int THIRD = 3;

    private Version() {}

    public static String release() {
        return "0.3.0";
    }

    public static int oldest() {
        return 2;
    }

    public static int newest() {
        return 3;
    }

    public static boolean runsUnder(int clusterVersion) {
        return clusterVersion >= oldest() && clusterVersion <= newest();
    }
}
