package dev.stillframe.bench.stages;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.reads.chain.Conclusion;
import dev.stillframe.core.reads.chain.Extras;
import dev.stillframe.core.reads.chain.GroupState;
import dev.stillframe.core.reads.chain.Lookup;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.reads.chain.ScannedRows;
import dev.stillframe.core.reads.chain.Source;
import dev.stillframe.core.reads.chain.Terms;
import dev.stillframe.core.reads.store.Cursor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store that has every row, of groups that are all at one height and run one release. */
record StoreSource(Cursor cursor, GroupState state) implements Source {
    @Override
    public GroupState stateOf(int group, long frame) {
        return state;
    }

    @Override
    public @Nullable Decoder find(int group, byte[] key, int length, long frame) {
        return switch (cursor.find(group, key, length, frame)) {
            case FOUND -> new Decoder(cursor.buffer(), cursor.offset(), cursor.length());
            case ABSENT -> NO_ROW;
            case UNKNOWN -> null;
        };
    }

    @Override
    public boolean scan(int group, Range range, long frame, long maxBytes, ScannedRows into) {
        return cursor.scan(group, range, frame, maxBytes, into);
    }

    @Override
    public void expect(int group, byte[] key, int length) {
        cursor.expect(group, key, length);
    }

    @Override
    public void expectScan(int group, byte[] key, int length) {
        cursor.expectScan(group, key, length);
    }

    @Override
    public void prefetch() {
        cursor.prefetch();
    }

    @Override
    public void fetch(Lookup lookup) {
        throw new IllegalStateException("the store lacks a row");
    }

    @Override
    public Catalog likelyCatalog() {
        return state.catalog();
    }

    @Override
    public Catalog catalog(byte @Nullable [] deployment) {
        return state.catalog();
    }

    @Override
    public void load(byte @Nullable [] deployment, long deadlineAt, Runnable lacking, Runnable loaded) {
        loaded.run();
    }

    @Override
    public void move(int group, Question question, Terms terms, Extras extras, Consumer<Conclusion> done) {
        throw new IllegalStateException("a call has waited for rows");
    }

    @Override
    public @Nullable String trouble(int group) {
        return null;
    }
}
