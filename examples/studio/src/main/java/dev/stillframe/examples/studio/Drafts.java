package dev.stillframe.examples.studio;

import dev.stillframe.api.Atomic;
import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Index;
import dev.stillframe.api.IndexPage;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.Optional;

/** Texts that only their folder's editors may write. */
@Service(name = "drafts", shards = 12)
public final class Drafts {
    /** A text, in the folder where it was begun. */
    public record Draft(@ShardKey long id, long folder, long author, String text) {}

    /** A member's new text for a draft. */
    public record Edit(@ShardKey long draft, long member, String text) {}

    /** A page of an author's drafts: the first, or the one after a page with this {@code next}. */
    public record Listing(@ShardKey long author, Optional<String> after) {}

    private static final int PAGE_DRAFTS = 50;

    static final Table<Long, Draft> DRAFTS =
            Table.of("drafts", Long.class, Draft.class).shardedByKey();
    static final Index<Long, Long, Draft> BY_AUTHOR = DRAFTS.index("by_author", Long.class, Draft::author);

    private Drafts() {}

    /** Whoever sees the draft also finds it in its author's list. */
    @Exposed
    @Atomic
    public static void begin(Update cx, Draft draft) {
        requireEditor(cx, draft.folder(), draft.author());
        if (cx.get(DRAFTS, draft.id()).isPresent()) {
            throw new Rejected("there is a draft " + draft.id() + " already");
        }
        cx.put(DRAFTS, draft.id(), draft);
    }

    @Exposed
    @Atomic
    public static void edit(Update cx, Edit edit) {
        Draft draft = draftOf(cx, edit.draft());
        requireEditor(cx, draft.folder(), edit.member());
        cx.put(DRAFTS, draft.id(), new Draft(draft.id(), draft.folder(), draft.author(), edit.text()));
    }

    @Exposed
    public static String text(Read cx, @ShardKey long draft) {
        return draftOf(cx, draft).text();
    }

    @Exposed
    public static IndexPage<Long, Draft> byAuthor(Read cx, Listing listing) {
        return cx.scan(BY_AUTHOR.at(listing.author()).after(listing.after().orElse(null)), PAGE_DRAFTS);
    }

    private static Draft draftOf(Context cx, long id) {
        return cx.get(DRAFTS, id).orElseThrow(() -> new Rejected("there is no draft " + id));
    }

    private static void requireEditor(Update cx, long folder, long member) {
        if (!cx.call(Folders::mayEdit, new Folders.Editor(folder, member))) {
            throw new Rejected(member + " may not write in folder " + folder);
        }
    }
}
