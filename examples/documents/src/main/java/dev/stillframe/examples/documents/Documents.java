package dev.stillframe.examples.documents;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import dev.stillframe.examples.documents.Folders.Visit;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** The documents. Those of one folder share a shard, so that one scan lists them. */
@Service(name = "documents", shards = 4)
public final class Documents {
    public record Open(String user, @ShardKey String folder, String name) {
        public Open {
            Names.check(user);
            Names.checkPath(folder);
            Names.check(name);
        }
    }

    /** @param revision the one that the user edited, or 0 for a new document */
    public record Save(String user, @ShardKey String folder, String name, long revision, String text) {
        public Save {
            Names.check(user);
            Names.checkPath(folder);
            Names.check(name);
            Objects.requireNonNull(text, "the text is missing");
        }
    }

    public record Document(long revision, String text, String editor, Instant saved) {}

    public record Listing(List<String> folders, List<String> documents) {}

    record Place(String folder, String name) {}

    static final Table<Place, Document> DOCUMENTS =
            Table.of("documents", Place.class, Document.class).shardedBy("folder");

    /** Each document's place again, so that a listing reads no text. */
    static final Table<Place, Boolean> NAMES =
            Table.of("names", Place.class, Boolean.class).shardedBy("folder");

    private Documents() {}

    @Exposed
    public static Document open(Read cx, Open open) {
        Folders.require(cx, new Visit(open.user(), open.folder()), Role.VIEWER);
        return cx.get(DOCUMENTS, new Place(open.folder(), open.name()))
                .orElseThrow(() -> new Rejected(open.folder() + " has no document named " + open.name()));
    }

    @Exposed
    public static Listing list(Read cx, Visit visit) {
        Pending<List<String>> folders = cx.ask(Folders::children, visit.folder());
        Folders.require(cx, visit, Role.VIEWER);
        List<String> names = cx.scanPrefix(NAMES, Folders.MOST_LISTED, visit.folder()).stream()
                .map(row -> row.key().name())
                .toList();
        return new Listing(folders.get(), names);
    }

    /** Returns the new revision. Of two users who edited the same one, the second is rejected. */
    @Exposed
    public static long save(Update cx, Save save) {
        Folders.require(cx, new Visit(save.user(), save.folder()), Role.EDITOR);
        var place = new Place(save.folder(), save.name());
        long revision = cx.get(DOCUMENTS, place).map(Document::revision).orElse(0L);
        if (revision != save.revision()) {
            throw new Rejected(save.name() + " is at revision " + revision + ", not " + save.revision());
        }
        cx.put(DOCUMENTS, place, new Document(revision + 1, save.text(), save.user(), cx.now()));
        cx.put(NAMES, place, true);
        return revision + 1;
    }
}
