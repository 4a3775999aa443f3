package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;

/** How far each group had come at {@code upgrade --check}. Releases before 0.6.0 have no witnesses, so nothing else shows an old disk. */
final class CheckedHeights {
    static final String NAME = "checked-heights.toml";

    private CheckedHeights() {}

    static void save(ClusterFolder folder, Map<Integer, Long> heights) {
        PrivateFile.write(
                folder.path().resolve(NAME),
                heights.entrySet().stream()
                        .map(group -> Topology.groupName(group.getKey()) + " = " + group.getValue() + "\n")
                        .collect(Collectors.joining(
                                "", "# `stillframe upgrade` refuses disks that are older than this.\n", "")));
    }

    /** @param reached by group, the end of its longest log */
    static Optional<String> whyOlder(ClusterFolder folder, IntToLongFunction reached) {
        Path file = folder.path().resolve(NAME);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        try {
            Fields saved = ClusterFile.fields(Files.readString(file));
            for (int group : folder.config().topology().groupNumbers()) {
                String name = Topology.groupName(group);
                long checked = saved.has(name) ? saved.number(name, 0, Long.MAX_VALUE) : 0;
                if (reached.applyAsLong(group) < checked) {
                    return Optional.of("the disks of " + name + " are old copies. They end at height "
                            + reached.applyAsLong(group) + ", and `stillframe upgrade --check` saw " + checked
                            + ". Start its nodes on the latest disks. To give up the later updates, delete " + file);
                }
            }
            return Optional.empty();
        } catch (IOException | ClusterException e) {
            throw ClusterException.of("cannot read " + file, e);
        }
    }
}
