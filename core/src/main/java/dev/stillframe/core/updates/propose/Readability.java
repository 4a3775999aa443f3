package dev.stillframe.core.updates.propose;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.RowOwner;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.runtime.call.Result;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tries rows and messages with a release that is to be deployed. What the deployed release cannot read either is no
 * obstacle, since that would keep out its fix. One thread at a time uses this.
 */
final class Readability {
    private static final int MOST_REASON_CHARS = 300;

    private final @Nullable Program deployed;
    private final Limits limits;
    private final Homes homes;
    private final Map<String, Shard> shards;
    private final Map<String, String> obstacles = new LinkedHashMap<>();
    private long steps;

    Readability(@Nullable Placement deployed, Placement next, Limits limits) {
        this(
                deployed == null ? null : deployed.program(),
                next.shards().collect(Collectors.toMap(Shard::name, shard -> shard)),
                next.homes(),
                limits);
    }

    private Readability(@Nullable Program deployed, Map<String, Shard> shards, Homes homes, Limits limits) {
        this.homes = homes;
        this.deployed = deployed;
        this.shards = shards;
        this.limits = limits;
    }

    /** One for the same releases, which has tried nothing. */
    Readability anew() {
        return new Readability(deployed, shards, homes, limits);
    }

    /** The first reason for each table and each method. */
    List<String> obstacles() {
        return List.copyOf(obstacles.values());
    }

    /** The work so far, in steps of service code. A value also counts for its length. */
    long steps() {
        return steps;
    }

    /** The release's shard of this name, or that into which it was merged. */
    @Nullable
    Shard shard(String name) {
        return shards.get(MergedQueues.heirOf(homes, shards::containsKey, name));
    }

    void tryRow(Shard shard, TableType table, Entry row) {
        judge(shard, table + ": cannot read a row", row.value().length, reader -> {
            TableType own = reader.rowsOf(table);
            if (own != null) {
                Object key = own.key().read(new Decoder(row.key(), Long.BYTES, row.key().length - Long.BYTES));
                own.value().fromBytes(row.value());
                RowOwner owner = own.owner();
                String misplaced = owner == null ? null : owner.whyNotIn(key, shard.index(), shard.count());
                if (misplaced != null) {
                    throw new IllegalArgumentException(
                            misplaced + ". Declare the right shard key, or first move such rows");
                }
            }
        });
    }

    /** Tries what its receiver will read, and what its sender's callback will be given back. */
    void tryLetter(Channel channel, Letter letter) {
        tryCall(shard(channel.to()), letter.method(), letter.kind(), letter.argument(), letter.reply());
        tryCall(shard(channel.from()), letter.callback(), ServiceMethod.Kind.CALLBACK, letter.context(), null);
    }

    private void tryCall(
            @Nullable Shard shard,
            @Nullable String name,
            ServiceMethod.Kind kind,
            byte[] argument,
            @Nullable Result reply) {
        if (shard == null || name == null) {
            return;
        }
        String what = shard.service() + "." + name;
        if (find(shard.service(), name, kind) == null) {
            ServiceType old = deployedAs(shard);
            if (old == null || find(old, name, kind) != null) {
                obstacles.put(what, what + ": was removed, but messages that need it are still waiting");
            }
            return;
        }
        judge(shard, what + ": cannot read a message", argument.length, reader -> {
            ServiceMethod method = find(reader, name, kind);
            if (method != null) {
                method.argument().fromBytes(argument);
                if (reply instanceof Result.Value(byte[] value)) {
                    method.reply().fromBytes(value);
                }
            }
        });
    }

    private static @Nullable ServiceMethod find(ServiceType service, String name, ServiceMethod.Kind kind) {
        ServiceMethod method = service.method(name);
        return method != null && method.kind() == kind ? method : null;
    }

    private @Nullable ServiceType deployedAs(Shard shard) {
        return deployed == null ? null : deployed.service(shard.service().name());
    }

    private void judge(Shard shard, String what, int bytes, Consumer<ServiceType> read) {
        steps += bytes;
        String reason = obstacles.containsKey(what) ? null : whyUnreadable(read, shard.service());
        if (reason == null) {
            return;
        }
        ServiceType old = deployedAs(shard);
        if (old == null || whyUnreadable(read, old) == null) {
            obstacles.put(what, what + " that is stored in " + shard.name() + ": " + reason);
        }
    }

    private @Nullable String whyUnreadable(Consumer<ServiceType> read, ServiceType reader) {
        Allowance allowance = Budget.of(limits).allowance();
        long before = allowance.steps();
        try {
            reader.program().metered(allowance, () -> {
                read.accept(reader);
                return true;
            });
            return null;
        } catch (RuntimeException | AssertionError e) {
            String reason = ServiceMethod.describe(e);
            return reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS));
        } finally {
            steps += before - allowance.steps();
        }
    }
}
