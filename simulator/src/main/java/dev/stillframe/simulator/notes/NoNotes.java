package dev.stillframe.simulator.notes;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Service;
import dev.stillframe.api.Update;

/** Has the service, and not the table. */
@Application(name = "notes", services = NoNotes.class)
@Service(name = "notes", shards = 2)
public final class NoNotes {
    @Exposed
    public static String edit(Update cx, Edit edit) {
        return "";
    }
}
