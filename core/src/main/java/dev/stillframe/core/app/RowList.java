package dev.stillframe.core.app;

import dev.stillframe.api.ShardKey;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.KeptKey;
import dev.stillframe.core.codec.UnsupportedTypeException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The argument of a bulk load: a list of records that each have a shard key. */
public final class RowList {
    private final ServiceType service;
    private final Codec row;
    private final String keyField;

    private RowList(ServiceType service, Codec row, String keyField) {
        this.service = service;
        this.row = row;
        this.keyField = keyField;
    }

    /** Null for any other argument. */
    static @Nullable RowList of(ServiceType service, Type argument) throws UnsupportedTypeException {
        if (argument instanceof ParameterizedType list
                && list.getRawType() == List.class
                && list.getActualTypeArguments()[0] instanceof Class<?> row
                && row.isRecord()) {
            for (RecordComponent field : row.getRecordComponents()) {
                if (field.isAnnotationPresent(ShardKey.class)) {
                    return new RowList(service, service.program().codecs().of(row), field.getName());
                }
            }
        }
        return null;
    }

    KeptKey keptKey() {
        return KeptKey.of(row, keyField);
    }

    /** Which of so many shards each row picks. This runs the accessors of records. */
    public List<Integer> shardsOf(List<?> rows, int shards) {
        return rows.stream()
                .map(each -> service.shardOf(service.shardHash(keyOf(each)), shards))
                .toList();
    }

    private Object keyOf(@Nullable Object value) {
        Object key = value == null ? null : row.field(value, keyField);
        if (key == null) {
            throw new IllegalArgumentException("a row lacks its shard key, " + keyField);
        }
        return key;
    }
}
