package dev.stillframe.cluster;

import dev.stillframe.core.group.catalog.Shard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Notes in the cluster's folder which splits are to be followed by a merge, since no group knows that. Only {@code status} reads them. */
public final class HalfReshardings {
    private static final String PREFIX = ".reshard-";

    private HalfReshardings() {}

    /** A folder that is only for reading can still reshard. */
    static void note(ClusterFolder folder, String service, int multiple, int wanted) {
        if (Files.isWritable(folder.path())) {
            PrivateFile.write(folder.path().resolve(PREFIX + service), multiple + " " + wanted);
        }
    }

    static void forget(ClusterFolder folder, String service) {
        try {
            if (Files.isWritable(folder.path())) {
                Files.deleteIfExists(folder.path().resolve(PREFIX + service));
            }
        } catch (IOException e) {
            throw ClusterException.of("cannot change " + folder.path(), e);
        }
    }

    /** A line of advice for each service that still has the shards of its split. Another copy of the folder may have finished it. */
    public static List<String> of(ClusterFolder folder, List<NodeStatus> nodes) {
        Set<String> shards = nodes.stream()
                .filter(NodeStatus::isLeader)
                .flatMap(node -> node.json().path("services").propertyStream())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        try (Stream<Path> files = Files.list(folder.path())) {
            return files.filter(file -> file.getFileName().toString().startsWith(PREFIX) && Files.isReadable(file))
                    .sorted()
                    .flatMap(file -> advice(file, shards))
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }

    private static Stream<String> advice(Path file, Set<String> shards) {
        String service = file.getFileName().toString().substring(PREFIX.length());
        String note = PrivateFile.read(file);
        if (!note.matches("\\d{1,9} \\d{1,9}")) {
            return Stream.empty();
        }
        String[] counts = note.split(" ", 2);
        int multiple = Integer.parseInt(counts[0]);
        return shards.contains(Shard.nameOf(service, multiple - 1)) && !shards.contains(Shard.nameOf(service, multiple))
                ? Stream.of(Changes.adviceToRepeat("reshard " + service + " " + counts[1]))
                : Stream.empty();
    }
}
