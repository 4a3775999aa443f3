package dev.stillframe.examples.studio;

import dev.stillframe.api.Atomic;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;

/** A tree of folders, each with its editors. */
@Service(name = "studio_folders", shards = 4)
public final class Folders {
    /** The parent of a folder that is in no other. */
    public static final long TOP = 0;

    /** Where a folder is to lie. */
    public record Position(@ShardKey long folder, long parent) {}

    /** A member's leave to write in a folder. */
    public record Editor(@ShardKey long folder, long member) {}

    static final Table<Long, Long> PARENTS =
            Table.of("parents", Long.class, Long.class).shardedByKey();
    static final Table<Editor, Boolean> EDITORS =
            Table.of("editors", Editor.class, Boolean.class).shardedBy("folder");

    private Folders() {}

    /** No folder above the new parent can move until this has committed, so two moves cannot make a ring. */
    @Exposed
    @Atomic
    public static void move(Update cx, Position position) {
        for (long above = position.parent(); above != TOP; above = cx.call(Folders::parent, above)) {
            if (above == position.folder()) {
                throw new Rejected("a folder cannot lie inside itself");
            }
        }
        cx.put(PARENTS, position.folder(), position.parent());
    }

    @Exposed
    public static void grant(Update cx, Editor editor) {
        cx.put(EDITORS, editor, true);
    }

    /** This needs no mark. It waits for the atomic updates that have read the row, and later ones find it gone. */
    @Exposed
    public static void revoke(Update cx, Editor editor) {
        cx.delete(EDITORS, editor);
    }

    @Exposed
    public static long parent(Read cx, @ShardKey long folder) {
        return cx.get(PARENTS, folder).orElse(TOP);
    }

    public static boolean mayEdit(Read cx, Editor editor) {
        return cx.get(EDITORS, editor).isPresent();
    }
}
