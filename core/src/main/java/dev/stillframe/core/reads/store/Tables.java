package dev.stillframe.core.reads.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One group's tables by their ids. It never changes, so any thread may read it. */
final class Tables {
    static final Tables NONE = new Tables(List.of());

    private final List<Table> all;
    private final @Nullable Table[] slots;
    private final long[] ids;

    private Tables(List<Table> all) {
        this.all = all;
        this.slots = new Table[8 * Integer.highestOneBit(all.size() | 1)];
        this.ids = new long[slots.length];
        for (Table table : all) {
            int slot = slotOf(table.id());
            slots[slot] = table;
            ids[slot] = table.id();
        }
    }

    @Nullable
    Table get(long id) {
        return slots[slotOf(id)];
    }

    List<Table> all() {
        return all;
    }

    Tables with(Table table) {
        List<Table> next = new ArrayList<>(all);
        next.add(table);
        return new Tables(List.copyOf(next));
    }

    Tables without(Table table) {
        return new Tables(all.stream().filter(other -> other != table).toList());
    }

    /** Ids are hashes already. */
    private int slotOf(long id) {
        int slot = (int) id & (slots.length - 1);
        while (ids[slot] != id && ids[slot] != Table.NONE) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
