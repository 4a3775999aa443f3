package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.reads.reuse.Reuse;
import dev.stillframe.core.reads.store.Cursor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A store that has every row, of groups that all run one release. Reads are timed and compared on it, apart from any cluster.
 *
 * @param compiles whether reads may run as compiled code
 * @param reuse null if no result is to be reused
 */
public record StoreSource(
        Cursor rows,
        Catalog likelyCatalog,
        boolean compiles,
        @Nullable Reuse reuse) implements Source {
    @Override
    public GroupState stateOf(int group, long frame) {
        return new GroupState(rows.heightAt(group, frame), likelyCatalog);
    }

    @Override
    public @Nullable Decoder find(int group, byte[] key, int length, long frame) {
        return Source.rowOf(rows, rows.find(group, key, length, frame));
    }

    @Override
    public @Nullable Cursor cursor() {
        return compiles ? rows : null;
    }

    @Override
    public boolean scan(int group, Range range, long frame, long maxBytes, ScannedRows into) {
        return rows.scan(group, range, frame, maxBytes, into);
    }

    @Override
    public void expect(int group, byte[] key, int length) {
        rows.expect(group, key, length);
    }

    @Override
    public void expectScan(int group, byte[] key, int length) {
        rows.expectScan(group, key, length);
    }

    @Override
    public void prefetch() {
        rows.prefetch();
    }

    @Override
    public void fetch(Lookup lookup) {
        throw new IllegalStateException("the store lacks a row");
    }

    @Override
    public Catalog catalog(byte @Nullable [] deployment) {
        return likelyCatalog;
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
