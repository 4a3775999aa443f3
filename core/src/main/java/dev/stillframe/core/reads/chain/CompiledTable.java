package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Row;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.codec.Template;
import dev.stillframe.core.reads.store.TableHandle;
import java.lang.invoke.MethodHandles;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One table's own code for being read: a copy of {@link TableTemplate}. */
abstract class CompiledTable {
    private static final Template<CompiledTable> TEMPLATE =
            new Template<>(MethodHandles.lookup(), CompiledTable.class, TableTemplate.class);

    /** As {@link CompiledMethod#of}. */
    static CompiledTable of(TableType table) {
        return table.compiled instanceof CompiledTable known ? known : compile(table);
    }

    private static CompiledTable compile(TableType table) {
        synchronized (TEMPLATE) {
            if (!(table.compiled instanceof CompiledTable)) {
                table.compiled = TEMPLATE.copyFor(table);
            }
            return (CompiledTable) Objects.requireNonNull(table.compiled);
        }
    }

    /** A row's value, or null if there is none. */
    abstract @Nullable Object get(Callee reader, TableHandle table, Object key);

    /** Decodes a row whose whole key and value lie one after the other. */
    abstract Row<Object, Object> decode(byte[] bytes, int keyStart, int valueStart, int end);
}
