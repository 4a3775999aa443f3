package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a stored field which kind it had, where no record says so. Its bytes show how its containers can be nested, and
 * every kind that is nested so is tried against its tag. One thread at a time uses this.
 */
public final class FieldKinds {
    /** Each map has many kinds of key. With more, some kind would match any tag by chance, so one is taken to. */
    private static final int MOST_MAPS = 3;

    private static final int MOST_DEPTH = 8;

    private static final List<String> PRIMITIVES =
            List.of("boolean", "byte", "short", "int", "long", "float", "double", "char");

    private static final List<String> KEYS = Stream.concat(
                    Stream.of("Boolean", "Byte", "Short", "Integer", "Long", "String", "enum", "record"),
                    Arrays.stream(Tuple.values())
                            .filter(tuple -> tuple.canBeKey)
                            .map(tuple -> tuple.type.getSimpleName()))
            .toList();

    /** The kinds that hold no list, map or {@code Optional}. */
    private static final List<String> INNERMOST = Stream.of(
                    KEYS.stream(),
                    KEYS.stream().map(key -> "Set<" + key + ">"),
                    Stream.of("Float", "Double", "BigInteger", "BigDecimal", "byte[]", "sealed"),
                    Arrays.stream(Tuple.values())
                            .filter(tuple -> !tuple.canBeKey)
                            .map(tuple -> tuple.type.getSimpleName()))
            .flatMap(kinds -> kinds)
            .toList();

    private enum Container {
        OPTIONAL,
        LIST,
        MAP;

        private Stream<String> around(String kind) {
            return switch (this) {
                case OPTIONAL -> Stream.of("Optional<" + kind + ">");
                case LIST -> Stream.of("List<" + kind + ">");
                case MAP -> KEYS.stream().map(key -> "Map<" + key + ", " + kind + ">");
            };
        }

        /** The bodies in these that are not empty. Null unless each of these could be such a container. */
        private @Nullable List<Body> contentsOf(List<Body> bodies) {
            List<Body> contents = new ArrayList<>();
            try {
                for (Body body : bodies) {
                    Decoder in = new Decoder(body.buffer(), body.start(), body.length());
                    if (this == MAP) {
                        in.skip(Math.max(0, Codec.decodeLength(in)));
                        if (Codec.decodeLength(in) != in.remaining()) {
                            return null;
                        }
                    }
                    for (int left = this == OPTIONAL ? 1 : in.count(); left > 0; left--) {
                        Body.next(in).ifPresent(contents::add);
                    }
                    if (in.remaining() > 0) {
                        return null;
                    }
                }
            } catch (MalformedException _) {
                return null;
            }
            return contents;
        }
    }

    private record Body(byte[] buffer, int start, int length) {
        /** Steps over a value. */
        static Optional<Body> next(Decoder in) {
            int length = Math.max(0, Codec.decodeLength(in));
            var body = new Body(in.buffer(), in.position(), length);
            in.skip(length);
            return length == 0 ? Optional.empty() : Optional.of(body);
        }
    }

    private record Question(String name, int tag, List<Container> nesting) {}

    private final Map<Question, Optional<String>> answers = new HashMap<>();

    /** The kind that gives a field of this name this tag, if one does. The value is next in {@code at}, which stays there. */
    @Nullable
    String of(String name, int tag, Decoder at) {
        List<Body> value = Body.next(new Decoder(at.buffer(), at.position(), at.remaining())).stream()
                .toList();
        return find(name, tag, List.of(), value);
    }

    /** Empty values show no more, and may be one more container. */
    private @Nullable String find(String name, int tag, List<Container> nesting, List<Body> inside) {
        if (nesting.size() > MOST_DEPTH || mapsIn(nesting) > MOST_MAPS) {
            return "what may be a collection that is nested too deep to tell";
        }
        String kind = match(name, tag, nesting);
        for (Container next : Container.values()) {
            List<Body> contents = kind == null ? next.contentsOf(inside) : null;
            if (contents != null) {
                List<Container> deeper =
                        Stream.concat(nesting.stream(), Stream.of(next)).toList();
                kind = !inside.isEmpty()
                        ? find(name, tag, deeper, contents)
                        : mapsIn(deeper) > MOST_MAPS ? null : match(name, tag, deeper);
            }
        }
        return kind;
    }

    private @Nullable String match(String name, int tag, List<Container> nesting) {
        return answers.computeIfAbsent(new Question(name, tag, nesting), _ -> {
                    Stream<String> kinds =
                            Stream.concat(nesting.isEmpty() ? PRIMITIVES.stream() : Stream.empty(), INNERMOST.stream());
                    for (Container container : nesting.reversed()) {
                        kinds = kinds.flatMap(container::around);
                    }
                    return kinds.filter(kind -> Component.tagOf(name, kind) == tag)
                            .findFirst();
                })
                .orElse(null);
    }

    private static long mapsIn(List<Container> nesting) {
        return nesting.stream().filter(Container.MAP::equals).count();
    }
}
