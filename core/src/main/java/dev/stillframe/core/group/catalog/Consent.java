package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;

/**
 * What an operator lets one deployment destroy. It is refused if it would destroy anything else.
 *
 * @param erased the stored fields that the jar lacks, and whose data is to be deleted, such as {@code User.credit}
 * @param expiring the tables whose stored rows may expire sooner than they would have, such as {@code audit.events}
 */
public record Consent(List<String> erased, List<String> expiring) {
    public static final Consent NONE = new Consent(List.of(), List.of());

    public Consent {
        erased = erased.stream().distinct().sorted().toList();
        expiring = expiring.stream().distinct().sorted().toList();
    }

    public static Consent toErase(String... fields) {
        return new Consent(List.of(fields), List.of());
    }

    public static Consent toExpire(String... tables) {
        return new Consent(List.of(), List.of(tables));
    }

    public static Consent read(Decoder in) {
        return new Consent(in.list(Decoder::string), in.list(Decoder::string));
    }

    public void write(Encoder out) {
        out.list(erased, (name, _) -> out.string(name)).list(expiring, (name, _) -> out.string(name));
    }
}
