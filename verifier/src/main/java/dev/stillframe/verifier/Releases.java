package dev.stillframe.verifier;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The jars that a verifier was given. Each is loaded once a certified deployment has named it. */
final class Releases {
    private final int groups;
    private final Map<String, byte[]> jars = new HashMap<>();
    private final Map<Release, Placement> loaded = new HashMap<>();

    Releases(int groups, List<byte[]> jars) {
        this.groups = groups;
        jars.forEach(jar -> this.jars.put(Release.versionOf(jar), jar.clone()));
    }

    boolean has(Release release) {
        return jars.containsKey(release.version());
    }

    /** As much of a deployment as there are jars for. A read that needs the rest is refused. */
    Catalog catalogOf(Deployment deployment) throws InvalidProof {
        List<Placement> placements = new ArrayList<>();
        for (Release release : deployment.releases()) {
            byte[] jar = jars.get(release.version());
            if (jar != null) {
                placements.add(placement(release, jar));
            }
        }
        return new Catalog(placements, deployment.homes());
    }

    private Placement placement(Release release, byte[] jar) throws InvalidProof {
        Placement placement = loaded.get(release);
        if (placement == null) {
            try {
                placement = new Placement(release, Program.loadAccepted(jar, release.spread()), groups);
            } catch (InvalidApplication e) {
                throw new InvalidProof(release.application() + " cannot be loaded: " + e.getMessage());
            }
            loaded.put(release, placement);
        }
        return placement;
    }
}
