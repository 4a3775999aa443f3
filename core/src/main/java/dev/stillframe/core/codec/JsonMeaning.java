package dev.stillframe.core.codec;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Says what in a part of a value's JSON belongs to the value, and what is only spelling. JSON alone cannot tell a map from a record. */
public final class JsonMeaning {
    /** For a text in which neither the order of members nor the scale of numbers counts. */
    public static final JsonMeaning LOOSE = new JsonMeaning(null);

    private final @Nullable Codec codec;

    public JsonMeaning(@Nullable Codec codec) {
        this.codec = codec instanceof OptionalCodec optional ? optional.content : codec;
    }

    /** For an object. */
    public boolean hasOrder() {
        return codec instanceof MapCodec map ? map.key instanceof Textual : codec instanceof DocumentCodec;
    }

    /** For a number. */
    public boolean hasScale() {
        return codec instanceof DocumentCodec || (codec != null && codec.type == BigDecimal.class);
    }

    /** For an array. A map that is written as one stands for each of its entries too. */
    public JsonMeaning ofItem() {
        return switch (codec) {
            case ListCodec list -> new JsonMeaning(list.item);
            case SetCodec set -> new JsonMeaning(set.members.item);
            case null, default -> this;
        };
    }

    /** For an object, whose member {@code type} has the text {@code subtype}. */
    public JsonMeaning ofMember(String name, @Nullable String subtype) {
        return switch (codec) {
            case MapCodec map ->
                new JsonMeaning(map.key instanceof Textual || !name.equals("key") ? map.value : map.key);
            case RecordCodec record -> {
                int place = record.fieldNames().indexOf(name);
                yield place < 0
                        ? LOOSE
                        : new JsonMeaning(record.fields().get(place).codec());
            }
            case SealedCodec sealed ->
                sealed.parts().stream()
                        .filter(variant -> variant.type.getSimpleName().equals(subtype))
                        .map(variant -> new JsonMeaning(variant).ofMember(name, null))
                        .findFirst()
                        .orElseThrow();
            case null, default -> this;
        };
    }
}
