package dev.stillframe.core.updates.propose;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.FailedMessages;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Result;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a group's rows and messages with a release that is to be deployed. They may have been written by any version,
 * and a constructor may refuse anything, so only the data can tell. What the deployed release cannot read either is no
 * obstacle, since that would keep out its fix. One thread at a time uses this.
 */
final class Reread {
    private static final int PAGE_ROWS = 1000;
    private static final int PAGE_BYTES = 1 << 20;
    private static final int MOST_REASON_CHARS = 300;

    /** A turn's work, in steps of service code. A value counts for some more, and for its length. */
    private static final long SLICE_STEPS = 5_000_000;

    private static final int VALUE_STEPS = 50;

    /** One stored value, and how any version of its service would read it. */
    private record Stored(Shard shard, String what, int bytes, Consumer<ServiceType> read) {}

    private final Rows state;
    private final @Nullable Program deployed;
    private final Limits limits;
    private final Map<String, Shard> shards = new HashMap<>();
    private final Deque<Supplier<Stream<Stored>>> sources = new ArrayDeque<>();
    private final Map<String, String> obstacles = new LinkedHashMap<>();
    private Iterator<Stored> current = Collections.emptyIterator();
    private long steps;

    Reread(Rows state, @Nullable Placement deployed, Placement next, Limits limits) {
        this.state = state;
        this.deployed = deployed == null ? null : deployed.program();
        this.limits = limits;
        next.shards().forEach(shard -> shards.put(shard.name(), shard));
        for (ServiceType service : next.program().services()) {
            for (TableType table : service.tables()) {
                if (table.mayRefuseRowsOf(this.deployed)) {
                    next.shardsOf(service).forEach(shard -> sources.add(() -> rows(shard, table)));
                }
            }
        }
        if (next.program().mayRefuseMessagesOf(this.deployed)) {
            addMessages();
        }
    }

    /** Reads some more, and returns whether all has been read. */
    boolean advance() {
        for (steps = 0; steps < SLICE_STEPS; steps += VALUE_STEPS) {
            if (current.hasNext()) {
                judge(current.next());
            } else if (sources.isEmpty()) {
                return true;
            } else {
                current = sources.removeFirst().get().iterator();
            }
        }
        return false;
    }

    /** The first reason for each table and each method. */
    List<String> obstacles() {
        return List.copyOf(obstacles.values());
    }

    private void judge(Stored stored) {
        String reason = obstacles.containsKey(stored.what())
                ? null
                : whyUnreadable(stored, stored.shard().service());
        if (reason == null) {
            return;
        }
        ServiceType old = deployed == null
                ? null
                : deployed.service(stored.shard().service().name());
        if (old == null || whyUnreadable(stored, old) == null) {
            obstacles.put(stored.what(), stored.what() + " in " + stored.shard().name() + ": " + reason);
        }
    }

    private @Nullable String whyUnreadable(Stored stored, ServiceType reader) {
        Allowance allowance = Budget.of(limits).allowance();
        long before = allowance.steps();
        try {
            reader.program().metered(allowance, () -> {
                stored.read().accept(reader);
                return true;
            });
            return null;
        } catch (RuntimeException | AssertionError e) {
            String reason = ServiceMethod.describe(e);
            return reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS));
        } finally {
            steps += before - allowance.steps() + stored.bytes();
        }
    }

    private Stream<Stored> rows(Shard shard, TableType table) {
        byte[] first = new Encoder().i64(shard.prefixOf(table)).toBytes();
        Function<byte[], List<Entry>> page =
                from -> state.scan(from, StateKeys.after(first), PAGE_ROWS, PAGE_BYTES, false);
        String what = table + ": cannot read a row that is stored";
        return Stream.iterate(page.apply(first), rows -> !rows.isEmpty(), rows -> page.apply(keyAfter(rows.getLast())))
                .flatMap(List::stream)
                .map(row -> new Stored(shard, what, row.value().length, reader -> read(row, reader.rowsOf(table))));
    }

    private static byte[] keyAfter(Entry row) {
        return Arrays.copyOf(row.key(), row.key().length + 1);
    }

    private static void read(Entry row, @Nullable TableType table) {
        if (table != null) {
            table.key().read(new Decoder(row.key(), Long.BYTES, row.key().length - Long.BYTES));
            table.value().fromBytes(row.value());
        }
    }

    private void addMessages() {
        for (Channel channel : Channel.all(state)) {
            sources.add(() -> channel.waiting(state).stream().flatMap(letter -> parts(channel, letter)));
        }
        for (String shard : Timer.shards(state)) {
            sources.add(() -> Timer.all(state, shard).flatMap(timer -> parts(timer.channel(), timer.letter())));
        }
        sources.add(() -> FailedMessages.all(state)
                .flatMap(failed ->
                        parts(failed.message().channel(), failed.message().letter())));
    }

    /** What its receiver will read, and what its sender's callback will be given back. */
    private Stream<Stored> parts(Channel channel, Letter letter) {
        return Stream.concat(
                part(channel.to(), letter.method(), letter.argument(), letter.reply()),
                part(channel.from(), letter.callback(), letter.context(), null));
    }

    private Stream<Stored> part(String shardName, @Nullable String name, byte[] argument, @Nullable Result reply) {
        Shard shard = shards.get(shardName);
        if (shard == null || name == null) {
            return Stream.empty();
        }
        String what = shard.service() + "." + name + ": cannot read a message that is stored";
        return Stream.of(new Stored(shard, what, argument.length, reader -> {
            ServiceMethod method = reader.method(name);
            if (method != null) {
                method.argument().fromBytes(argument);
                if (reply instanceof Result.Value(byte[] value)) {
                    method.reply().fromBytes(value);
                }
            }
        }));
    }
}
