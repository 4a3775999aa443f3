package dev.stillframe.simulator.notes;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;

/** The first release. */
@Application(name = "notes", services = PlainNotes.class)
@Service(name = "notes", shards = 2)
public final class PlainNotes {
    static final Table<Integer, Note> NOTES =
            Table.of("notes", Integer.class, Note.class).shardedByKey();

    record Note(int version) {}

    @Exposed
    public static String edit(Update cx, Edit edit) {
        return edit.applyTo(cx, NOTES, new Note(edit.version()));
    }
}
