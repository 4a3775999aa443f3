package dev.stillframe.core.group.catalog;

import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;

/**
 * Which releases a new group may still be given from an older one. Once a deployment has reached the group itself, what
 * another group runs may be older. A row for each such application says so until the group is confirmed.
 */
public final class Equipment {
    private Equipment() {}

    /** Whether the group may have missed the deployment of a release. */
    public static boolean lacks(Rows state, Release release) {
        Deployment own = Deployment.of(state.get(Deployment.key()));
        return own.unconfirmed()
                ? !own.releases().contains(release) && state.get(key(release)) == null
                : own.releases().stream().noneMatch(each -> each.application().equals(release.application()));
    }

    /** Notes that a deployment has activated a release here. */
    public static void deployed(WritableRows state, Release release) {
        if (Deployment.of(state.get(Deployment.key())).unconfirmed()) {
            state.put(key(release), new byte[] {1});
        }
    }

    /** Ends the group's doubt. */
    public static void confirm(WritableRows state) {
        Deployment own = Deployment.of(state.get(Deployment.key()));
        if (own.unconfirmed()) {
            own.releases().forEach(release -> state.delete(key(release)));
            state.put(Deployment.key(), own.unconfirmed(false).toBytes());
        }
    }

    private static byte[] key(Release release) {
        return StateKeys.Space.DEPLOYED_HERE.key().string(release.application()).toBytes();
    }
}
