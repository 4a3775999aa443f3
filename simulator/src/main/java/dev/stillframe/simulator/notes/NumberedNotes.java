package dev.stillframe.simulator.notes;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;

/** Has another table under the same name. */
@Application(name = "notes", services = NumberedNotes.class)
@Service(name = "notes", shards = 2)
public final class NumberedNotes {
    static final Table<Integer, Integer> NOTES =
            Table.of("notes", Integer.class, Integer.class).shardedByKey();

    @Exposed
    public static String edit(Update cx, Edit edit) {
        return edit.applyTo(cx, NOTES, edit.version());
    }
}
