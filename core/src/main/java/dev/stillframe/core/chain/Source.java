package dev.stillframe.core.chain;

import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.wire.Decoder;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where a frame's rows come from: a running cluster, or a proof. */
public interface Source {
    /** The most that a scan may return to a node outside its group. */
    long REMOTE_SCAN_BYTES = 256 << 10;

    /** Fills or fails a lookup, at once or later, and sets the height of its group before it fills the first. */
    void lookUp(Lookup lookup);

    /**
     * A row that is at hand, as {@link Decoder#optionalBytes} would read it, or null if it must be looked up. The bytes
     * last until the next call.
     */
    default @Nullable Decoder cached(GroupView group, byte[] key, int hash) {
        return null;
    }

    /** Makes it quicker to find rows that are on this node, by seeking them all at once. */
    default void ready(List<GuessedRow> rows, long frame) {}

    /** The stamp of the last change that has been heard of a table, which is named by its slot. */
    default long changedAt(int group, int table) {
        return Long.MAX_VALUE;
    }

    /** Whether every change of a group up to a frame has been heard. */
    default boolean hasFollowed(int group, long frame) {
        return false;
    }

    /** The code that a deployment's row names, or null until it is loaded. */
    @Nullable
    Catalog catalog(byte @Nullable [] deployment);

    /** The code that a group most likely runs. */
    Catalog likelyCatalog();

    /** Whether there are replicas for a call to move to. */
    boolean movesCalls();

    /** Has a call run by a replica of its own group. */
    void move(int group, Question question, Terms terms, Extras extras, Consumer<Conclusion> done);

    /** Why a group is not answering, if it is not. */
    @Nullable
    String trouble(int group);

    /** Whether a group's trouble has lasted for longer than a silent group is waited for. */
    boolean isSilent(int group);
}
