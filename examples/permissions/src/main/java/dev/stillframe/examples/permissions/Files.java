package dev.stillframe.examples.permissions;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;

/** Files, which only their viewers may open. */
@Service(name = "files", shards = 4)
public final class Files {
    public record File(@ShardKey String name, String text) {}

    public record Opening(@ShardKey String name, String user) {}

    static final Table<String, String> TEXTS =
            Table.of("texts", String.class, String.class).shardedByKey();

    private Files() {}

    @Exposed
    public static void save(Update cx, File file) {
        cx.put(TEXTS, file.name(), file.text());
    }

    @Exposed
    public static void load(Update cx, List<File> files) {
        files.forEach(each -> save(cx, each));
    }

    /** The text and the permission are of one frame, so a user never sees what was saved after they lost it. */
    @Exposed
    public static String open(Read cx, Opening opening) {
        if (!cx.call(Relations::check, new Relations.Question("file:" + opening.name() + "#viewer", opening.user()))) {
            throw new Rejected(opening.user() + " may not view " + opening.name());
        }
        return cx.get(TEXTS, opening.name()).orElseThrow(() -> new Rejected("there is no file " + opening.name()));
    }
}
