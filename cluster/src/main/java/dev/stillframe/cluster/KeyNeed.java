package dev.stillframe.cluster;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.state.Rows;
import java.util.Objects;

/** Judges whether a cluster may have needed keys, from a backup that is too old to say so. */
final class KeyNeed {
    private KeyNeed() {}

    /** In doubt it has. */
    static boolean hasMethodsForUsers(Rows state) {
        for (Release release : Deployment.of(state.get(Deployment.key())).releases()) {
            try {
                if (Program.loadAccepted(Objects.requireNonNull(Jars.find(state, release)), release.spread())
                        .services()
                        .stream()
                        .flatMap(service -> service.methods().stream())
                        .anyMatch(ServiceMethod::forUsers)) {
                    return true;
                }
            } catch (InvalidApplication _) {
                return true;
            }
        }
        return false;
    }
}
