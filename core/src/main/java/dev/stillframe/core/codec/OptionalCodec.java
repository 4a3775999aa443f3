package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** An empty body, or the value. In JSON it is null or the value. */
final class OptionalCodec extends Codec {
    final Codec content;

    OptionalCodec(Codec content) {
        super(Optional.class, "Optional<" + content.kind + ">");
        this.content = content;
    }

    @Override
    Object visitBody(Object value, int depth, Walk walk) {
        Object held = ((Optional<?>) value).orElse(null);
        Object visited = content.visit(held, depth, walk);
        return visited == held ? value : Optional.ofNullable(visited);
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        ((Optional<?>) value).ifPresent(held -> content.encode(held, out));
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        return length == 0 ? Optional.empty() : Optional.ofNullable(content.decode(in, depth));
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        content.print(((Optional<?>) value).orElse(null), out);
    }

    @Override
    Object parse(JsonInput in, int depth) throws IOException {
        return parseBody(in, depth);
    }

    @Override
    Object parseBody(JsonInput in, int depth) throws IOException {
        return Optional.ofNullable(content.parse(in, depth));
    }

    @Override
    Object absent() {
        return Optional.empty();
    }

    @Override
    List<Codec> parts() {
        return List.of(content);
    }

    @Override
    void compare(Codec writer, String path, Comparison comparison) {
        comparison.check(content, ((OptionalCodec) writer).content, path);
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        named.describeOrNull(content, out);
    }
}
