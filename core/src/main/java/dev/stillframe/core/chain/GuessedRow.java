package dev.stillframe.core.chain;

import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.catalog.Shard;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.run.Tables;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row that a call, or one below it, is likely to read: the one under that call's shard key. Guessing runs no service code. */
public record GuessedRow(int group, byte[] key, int hash) {
    /** Whether a key of a table, in the call's release, is the call's shard key. A record's {@code equals} is service code. */
    static boolean isUnderShardKey(Call call, TableType table, @Nullable Object key) {
        Object shardKey = shardKeyOf(call);
        try {
            return shardKey != null
                    && key != null
                    && shardKey.getClass() == key.getClass()
                    && isOfRelease(call, table)
                    && Arrays.equals(table.key().toBytes(shardKey), table.key().toBytes(key));
        } catch (BadValueException _) {
            return false;
        }
    }

    /** The tables are of one release. During an upgrade, a call may run another, and then nothing is guessed. */
    static void addUnderShardKey(Call call, List<TableType> tables, List<GuessedRow> rows) {
        Object key = shardKeyOf(call);
        if (key == null || tables.isEmpty() || !isOfRelease(call, tables.getFirst())) {
            return;
        }
        try {
            for (TableType table : tables) {
                ServiceType service = table.service();
                Shard shard =
                        call.invocation.shard().placement().shardsOf(service).get(service.shardOf(table.key(), key));
                byte[] bytes = Tables.keyOf(shard, table, key);
                rows.add(new GuessedRow(shard.group(), bytes, StateKeys.hash(bytes)));
            }
        } catch (BadValueException | IllegalArgumentException _) {
            // The shard key makes no key of a table. A callee will be told so if it tries.
        }
    }

    private static boolean isOfRelease(Call call, TableType table) {
        return call.invocation.shard().program() == table.service().program();
    }

    private static @Nullable Object shardKeyOf(Call call) {
        return call.invocation.method().shardKeyField(call.invocation.argument());
    }
}
