package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.reads.reuse.Reuse;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.PageSet;
import dev.stillframe.core.sandbox.NamesOfZones;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a frame's rows come from: a running cluster, or a proof. One thread uses it, and hears every answer on that
 * thread.
 */
public interface Source {
    /** What {@link #find} returns for a row that is known not to exist. */
    Decoder NO_ROW = new Decoder(new byte[0]);

    /** The most that a scan brings from another node, before its call would rather go there. */
    long REMOTE_SCAN_BYTES = 256 << 10;

    /** What a cursor has just found, as {@link #find} returns it. */
    static @Nullable Decoder rowOf(Cursor cursor, Cursor.Found found) {
        return found == Cursor.Found.FOUND
                ? new Decoder(cursor.buffer(), cursor.offset(), cursor.length())
                : found == Cursor.Found.ABSENT ? NO_ROW : null;
    }

    /** A group's height and code in a frame, or null if they are not at hand. */
    @Nullable
    GroupState stateOf(int group, long frame);

    /** A row's value, which lasts until the next call, or {@link #NO_ROW}, or null if it is not at hand. */
    @Nullable
    Decoder find(int group, byte[] key, int length, long frame);

    /** Gives what {@link Range#scan} would return, or returns false if that is not at hand. */
    boolean scan(int group, Range range, long frame, long maxBytes, ScannedRows into);

    /** The store in which {@link #find} and {@link #scan} look first. Without one, no read runs as compiled code. */
    default @Nullable Cursor cursor() {
        return null;
    }

    /** Where compiled code keeps results that it has made from that store's rows, if anywhere. */
    default @Nullable Reuse reuse() {
        return null;
    }

    /** How many finds and scans it has answered from elsewhere than that store. No result that rests on one is kept. */
    default long lentLookups() {
        return 0;
    }

    /** Whether the store lacks a group at a chain's frame, and its feed is worth waiting for. */
    default boolean awaitsFeed(int group, Terms terms) {
        return false;
    }

    /** Names a row that is likely to be read soon. */
    default void expect(int group, byte[] key, int length) {}

    /** Names the key at which a scan is likely to start soon. */
    default void expectScan(int group, byte[] key, int length) {}

    /** Makes the rows that are expected quicker to find, by seeking them all at once. */
    default void prefetch() {}

    /** Reads the pages that a set of the {@link #cursor}'s lacks, or else returns false. {@code done} hears whether they came in time. */
    default boolean readDisk(PageSet pages, Consumer<Boolean> done) {
        return false;
    }

    /** Fills or fails a lookup, later. */
    void fetch(Lookup lookup);

    /** The code that a group most likely runs. */
    Catalog likelyCatalog();

    /** The code that a deployment's row names, or null if it is not loaded. */
    @Nullable
    Catalog catalog(byte @Nullable [] deployment);

    /** Loads that code, and calls back unless the deadline comes first. {@code lacking} hears that a jar is not here. */
    void load(byte @Nullable [] deployment, long deadlineAt, Runnable lacking, Runnable loaded);

    /** Has a call run by a replica of a group. */
    void move(int group, Question question, Terms terms, Extras extras, Consumer<Conclusion> done);

    /**
     * Whether a call is refused if it looks for another shard's rows, or is passed a field that its code lacks. Only the
     * check of an answer that was given without those refusals goes without them.
     */
    default boolean isStrict() {
        return true;
    }

    /** Only the check of an answer that an earlier release may have given parses them. */
    default NamesOfZones namesOfZones() {
        return NamesOfZones.REFUSED;
    }

    /** Why a group is not answering, if it is not. */
    @Nullable
    String trouble(int group);
}
