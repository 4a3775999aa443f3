package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Version;

/** Says that something is of a cluster version which only a later release knows. */
public final class UnknownVersionException extends ClusterException {
    public UnknownVersionException(String what, long version) {
        super(Version.whyUnknown(what, version));
    }

    /** Returns the version, unless this release does not know it. */
    static int check(String what, long version) {
        if (version > Version.NEWEST) {
            throw new UnknownVersionException(what, version);
        }
        return (int) version;
    }
}
