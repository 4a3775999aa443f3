package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.reads.reuse.CallKey;
import java.util.Objects;

/** What a plan seeks by keys: a table's rows, or the results that are kept of a method. */
sealed interface Sought {
    ServiceType service();

    KeyCodec key();

    /** What its keys start with in a shard. */
    long prefixIn(Shard shard);

    record Rows(TableType table) implements Sought {
        @Override
        public ServiceType service() {
            return table.service();
        }

        @Override
        public KeyCodec key() {
            return table.key();
        }

        @Override
        public long prefixIn(Shard shard) {
            return shard.prefixOf(table);
        }
    }

    record Results(ServiceMethod method) implements Sought {
        @Override
        public ServiceType service() {
            return method.service();
        }

        @Override
        public KeyCodec key() {
            return Objects.requireNonNull(method.argument().asKey());
        }

        @Override
        public long prefixIn(Shard shard) {
            return CallKey.prefixOf(method, shard);
        }
    }
}
