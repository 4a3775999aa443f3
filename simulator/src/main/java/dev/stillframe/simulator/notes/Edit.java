package dev.stillframe.simulator.notes;

import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;

/** Gives a note a version. Version 0 deletes it. */
public record Edit(@ShardKey int id, int version) {
    /** Returns what it did, so that a group's log tells that without any code. */
    <V> String applyTo(Update cx, Table<Integer, V> table, V value) {
        if (version == 0) {
            cx.delete(table, id);
        } else {
            cx.put(table, id, value);
        }
        return id + "=" + version;
    }
}
