package dev.stillframe.core.updates.block;

import dev.stillframe.api.Caller;
import dev.stillframe.api.IndexPage;
import dev.stillframe.api.IndexRange;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Read;
import dev.stillframe.api.ReadMethod;
import dev.stillframe.api.Row;
import dev.stillframe.api.Table;
import dev.stillframe.core.app.GapRead;
import dev.stillframe.core.app.TableType;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The {@link Read} of a read that an atomic update calls. No cast gets an {@link Update} out of it. */
final class ReadWithin implements Read, GapRead.Scanner {
    private final UpdateRun run;

    ReadWithin(UpdateRun run) {
        this.run = run;
    }

    @Override
    public boolean hasRows(TableType table, byte[] from, byte[] to) {
        return run.hasRows(table, from, to);
    }

    @Override
    public <K, V> Optional<V> get(Table<K, V> table, K key) {
        return run.get(table, key);
    }

    @Override
    public <K, V> List<Row<K, V>> scan(Table<K, V> table, @Nullable K from, @Nullable K to, int limit) {
        return run.scan(table, from, to, limit);
    }

    @Override
    public <K, V> List<Row<K, V>> scanBackward(Table<K, V> table, @Nullable K from, @Nullable K to, int limit) {
        return run.scanBackward(table, from, to, limit);
    }

    @Override
    public <K, V> List<Row<K, V>> scanPrefix(Table<K, V> table, int limit, Object... components) {
        return run.scanPrefix(table, limit, components);
    }

    @Override
    public <K, V> IndexPage<K, V> scan(IndexRange<K, V> range, int limit) {
        return run.scan(range, limit);
    }

    @Override
    public <A, R> Pending<R> ask(ReadMethod<A, R> method, A argument) {
        return run.ask(method, argument);
    }

    @Override
    public <A, R> Pending<R> askShard(int shard, ReadMethod<A, R> method, A argument) {
        return run.askShard(shard, method, argument);
    }

    @Override
    public <A, R> Pending<List<R>> askEach(ReadMethod<A, R> method, List<? extends A> arguments) {
        return run.askEach(method, arguments);
    }

    @Override
    public <A, R> Pending<List<R>> askAll(ReadMethod<A, R> method, A argument) {
        return run.askAll(method, argument);
    }

    @Override
    public <A, R> R call(ReadMethod<A, R> method, A argument) {
        return run.call(method, argument);
    }

    @Override
    public Instant now() {
        return run.now();
    }

    @Override
    public Caller caller() {
        return run.caller();
    }

    @Override
    public int shard() {
        return run.shard();
    }

    @Override
    public int shards(Class<?> service) {
        return run.shards(service);
    }

    @Override
    public int shardOf(Class<?> service, Object key) {
        return run.shardOf(service, key);
    }

    @Override
    public void log(String line) {
        run.log(line);
    }
}
