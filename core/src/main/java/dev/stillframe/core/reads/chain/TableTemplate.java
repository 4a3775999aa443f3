package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Row;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.codec.FlatReader;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.codec.Template;
import dev.stillframe.core.reads.store.HashedRow;
import dev.stillframe.core.reads.store.TableHandle;
import java.lang.invoke.MethodHandles;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@link Template} of every {@link CompiledTable}. */
final class TableTemplate extends CompiledTable {
    private static final TableType TABLE = Template.subject(MethodHandles.lookup(), TableType.class);
    private static final KeyCodec KEY = TABLE.key();
    private static final boolean BY_INTEGER = KEY.asValue().shortcuts().type() == Integer.class;
    private static final FlatReader VALUE = TABLE.value().flatReader();

    private static final boolean LENDS_ROWS = TABLE.service().lendsRows();

    @Override
    @Nullable
    Object get(Callee reader, TableHandle table, Object key) {
        CompiledRun run = reader.run;
        long word = BY_INTEGER && key instanceof Integer number ? KeyWord.of(number) : KEY.word(key);
        HashedRow found = LENDS_ROWS ? run.findUnlent(table, word) : run.find(table, word);
        if (found != null) {
            return VALUE.fromBytes(found.buffer(), found.offset(), found.length());
        }
        return getByBytes(reader, key);
    }

    private static @Nullable Object getByBytes(Callee reader, Object key) {
        Decoder row = reader.rowByBytes(TABLE, key);
        return row == Source.NO_ROW ? null : VALUE.fromBytes(row.buffer(), row.position(), row.remaining());
    }

    @Override
    Row<Object, Object> decode(byte[] bytes, int keyStart, int valueStart, int end) {
        Object key = KEY.read(new Decoder(bytes, keyStart + Long.BYTES, valueStart - keyStart - Long.BYTES));
        return new Row<>(key, Objects.requireNonNull(VALUE.fromBytes(bytes, valueStart, end - valueStart)));
    }
}
