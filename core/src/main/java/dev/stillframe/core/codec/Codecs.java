package dev.stillframe.core.codec;

import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Derives and caches the codecs of one loaded application. They may be used from any thread. */
public final class Codecs {
    private final Map<ClosedType, Codec> known = new HashMap<>();
    private final Map<Class<?>, KeyCodec> keys = new ConcurrentHashMap<>();
    private final @Nullable ServiceCode code;

    /** For the values of plain Java, outside any sandbox. */
    public Codecs() {
        this.code = null;
    }

    public Codecs(ServiceCode code) {
        this.code = code;
    }

    public Codec of(Type type) throws UnsupportedTypeException {
        return derive(ClosedType.of(type, Map.of(), ""));
    }

    /** For a type with the marks that it has where it is declared. */
    public Codec ofDeclared(AnnotatedType type) throws UnsupportedTypeException {
        return derive(ClosedType.of(type.getType(), Map.of(), "").markedAs(type));
    }

    /** For a class as if it were marked {@code @WasInt}. */
    public Codec ofFormerInt(Class<?> type) throws UnsupportedTypeException {
        return derive(new ClosedType(type, List.of(), true));
    }

    private synchronized Codec derive(ClosedType type) throws UnsupportedTypeException {
        Derivation derivation = new Derivation(known, code);
        Codec codec = derivation.of(type, "");
        known.putAll(derivation.finish());
        return codec;
    }

    /** The same type as a key. */
    public static KeyCodec keyOf(Codec value) throws UnsupportedTypeException {
        return KeyCodec.of(value, "", 0);
    }

    /** Takes no lock for a type that it has met. */
    public KeyCodec keyOf(Class<?> type) throws UnsupportedTypeException {
        KeyCodec key = keys.get(type);
        if (key == null) {
            key = KeyCodec.of(of(type), "", 0);
            keys.put(type, key);
        }
        return key;
    }
}
