package dev.stillframe.core.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One group's tables by their ids. It never changes, so any thread may read it. */
final class Tables {
    static final Tables NONE = new Tables(List.of());

    private final List<Table> all;
    private final @Nullable Table[] slots;

    private Tables(List<Table> all) {
        this.all = all;
        this.slots = new Table[4 * Integer.highestOneBit(all.size() | 1)];
        for (Table table : all) {
            slots[slotOf(table.id())] = table;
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
        for (Table table = slots[slot]; table != null && table.id() != id; table = slots[slot]) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
