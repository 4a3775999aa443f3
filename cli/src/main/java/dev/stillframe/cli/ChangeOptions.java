package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code put} and {@code delete} have in common. */
final class ChangeOptions {
    @Parameters(index = "0", paramLabel = "SERVICE.TABLE", description = "Such as catalog.items.")
    String table = "";

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "KEY",
            description = "As JSON. A record may be an array of its fields.")
    @Nullable
    String key;

    @Option(names = "--if-was", paramLabel = "JSON", description = "Only if this is its value now.")
    @Nullable
    String was;

    // It saves naming the old value, which for a large row may not fit in a call. It is off since it overwrites
    // whatever was written meanwhile. Turn it on if the old value does not matter. See journal/rows.md.
    @Option(names = "--force", description = "Whatever its value is now. In a file, for the changes that expect none.")
    boolean force;

    @Option(names = "--shard", paramLabel = "NAME", description = "For a table that each shard keeps for itself.")
    @Nullable
    String shard;

    @Option(names = "--file", paramLabel = "FILE", description = "Changes as JSON, in place of KEY, or - for stdin.")
    @Nullable
    Path file;

    @Option(names = "--dry-run", description = "Say what would happen, and change nothing.")
    boolean dryRun;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    /** A change that names only its key, if one was given. */
    Map<String, byte[]> change() {
        Map<String, byte[]> change = new LinkedHashMap<>();
        TableCalls.addJson(change, "key", "the key", key);
        return change;
    }

    /** Returns the exit status. {@code typed} has what the command's own arguments say of the change. */
    int run(Map<String, byte[]> typed, boolean deletes) throws IOException {
        if (file == null ? !typed.containsKey("key") : !typed.isEmpty()) {
            throw new ClusterException("give either " + (deletes ? "a KEY" : "a KEY and a VALUE") + ", or --file");
        }
        if (file != null && Files.isDirectory(file)) {
            throw new ClusterException(file + " is a folder: name the file in it that has the changes");
        }
        try (InputStream in = file == null || file.toString().equals("-") ? System.in : Files.newInputStream(file);
                var calls = new TableCalls(cluster.current(), table)) {
            if (shard != null && !calls.isPerShard()) {
                throw new ClusterException("leave out --shard, since a key of " + table + " says where its row lies");
            }
            Iterator<ChangeRun.Line> lines = file == null
                    ? List.of(new ChangeRun.Line("", completed(withOptions(typed), deletes)))
                            .iterator()
                    : new ChangeFile(in, deletes, change -> completed(change, deletes));
            if (!lines.hasNext()) {
                throw new ClusterException("the file has no changes. Did the command that wrote it fail?");
            }
            return new ChangeRun(calls, dryRun).run(lines) ? 0 : 1;
        }
    }

    private Map<String, byte[]> withOptions(Map<String, byte[]> typed) {
        Map<String, byte[]> change = new LinkedHashMap<>(typed);
        TableCalls.addJson(change, "was", "--if-was", was);
        TableCalls.addText(change, "shard", shard);
        return change;
    }

    private Map<String, byte[]> completed(Map<String, byte[]> change, boolean deletes) {
        if (deletes) {
            TableCalls.addBare(change, "delete", true);
        }
        if (force && !change.containsKey("was")) {
            TableCalls.addBare(change, "force", true);
        }
        TableCalls.addText(change, "by", System.getProperty("user.name"));
        return change;
    }
}
