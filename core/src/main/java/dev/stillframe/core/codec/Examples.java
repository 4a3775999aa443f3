package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Made-up values of any type, in a few flavours, of which a constructor that checks them may accept one. */
final class Examples {
    static final int FLAVOURS = 3;

    private static final List<String> NUMBERS = List.of("1", "20", "100");
    private static final List<String> TEXTS = List.of("\"a\"", "\"USD\"", "\"ann@example.com\"");

    /** A type may hold itself, many times over. */
    private static final int MOST_RECORDS = 200;

    private static final int DEEPEST = 6;

    private final int flavour;
    private int records;

    private Examples(int flavour) {
        this.flavour = flavour;
    }

    /** Null if a constructor refused. */
    static @Nullable Object of(Codec codec, int flavour) {
        return new Examples(flavour).make(codec, 0);
    }

    static @Nullable Object[] components(RecordCodec record, int flavour) {
        return new Examples(flavour).fill(record, 0);
    }

    private @Nullable Object[] fill(RecordCodec record, int depth) {
        return record.fields().stream()
                .map(field -> make(field.codec(), depth + 1))
                .toArray();
    }

    private @Nullable Object make(Codec codec, int depth) {
        try {
            return depth > DEEPEST && !(codec instanceof ScalarCodec) ? codec.absent() : build(codec, depth);
        } catch (Throwable thrown) {
            var _ = asRefusal(thrown);
            return codec.absent();
        }
    }

    /** Whatever a constructor throws is its refusal. An exhausted stack or heap goes on to the meter. */
    static Throwable asRefusal(Throwable thrown) {
        if (thrown instanceof VirtualMachineError error) {
            throw error;
        }
        return thrown;
    }

    @SuppressWarnings("NullAway") // A collection refuses a null, which leaves it empty.
    private @Nullable Object build(Codec codec, int depth) {
        return switch (codec) {
            case RecordCodec record -> ++records > MOST_RECORDS ? null : record.access.make(fill(record, depth));
            case SealedCodec sealed -> make(sealed.parts().getFirst(), depth);
            case OptionalCodec optional ->
                Optional.ofNullable(make(optional.parts().getFirst(), depth));
            case ListCodec list -> List.of(make(list.item, depth));
            case SetCodec set -> Set.of(make(set.members.item, depth));
            case MapCodec map -> Map.of(make(map.key, depth), make(map.value, depth));
            case EnumCodec constants -> constants.constant(0);
            case TupleCodec tuple -> tuple.fromText(tuple.tuple.example);
            case BytesCodec _ -> new byte[] {1};
            case BooleanCodec _ -> true;
            case StringCodec _ -> codec.fromJson(TEXTS.get(flavour).getBytes(UTF_8));
            default -> codec.fromJson(NUMBERS.get(flavour).getBytes(UTF_8));
        };
    }
}
