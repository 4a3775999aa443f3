package dev.stillframe.simulator.notes;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;

/** Has the rows of {@link PlainNotes}, and shows one more field of each. */
@Application(name = "notes", services = StarredNotes.class)
@Service(name = "notes", shards = 2)
public final class StarredNotes {
    static final Table<Integer, Note> NOTES =
            Table.of("notes", Integer.class, Note.class).shardedByKey();

    record Note(int version, int stars) {}

    @Exposed
    public static String edit(Update cx, Edit edit) {
        return edit.applyTo(cx, NOTES, new Note(edit.version(), 0));
    }
}
