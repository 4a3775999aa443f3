package dev.stillframe.core.updates.loan;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The block that a leader is filling, as its loans use it. */
public interface LoanBlock {
    long stamp();

    Catalog catalog();

    /** Whether it may have had no room to attempt every update. */
    boolean isFull();

    /** The state so far. */
    WritableRows state();

    /** Scans that state. If the rows lie on disk it returns null, and calls back on another thread once they are loaded. */
    @Nullable
    List<Entry> read(Range range, long maxBytes, Runnable loaded);

    /** Sets or deletes a service's row, as an update would. */
    void write(byte[] key, byte @Nullable [] value);

    /** Whether a shard of this group is being handed over or resharded, or the group has stopped. */
    boolean isFrozen(Shard shard);

    /** Why an update may add nothing to a table of this group, or null if it may. */
    LoanNote.@Nullable Full whyFull(Shard shard, TableType table);

    /** The names of the deployments whose code must be able to read all that this block's updates write. */
    List<String> fences();

    /** Sends a note to a group's leader, whatever becomes of this block. */
    void send(int group, LoanNote note);

    /** Sends it once a reply of this block could go out, and otherwise never. */
    void sendWhenReleased(int group, LoanNote note);

    /** Does something between blocks, if this one comes to nothing. */
    void whenDiscarded(Runnable action);
}
