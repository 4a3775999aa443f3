package dev.stillframe.core.codec;

import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Derives and caches the codecs of one loaded application. They may be used from any thread. */
public final class Codecs {
    private final Map<ClosedType, Codec> known = new HashMap<>();
    private final Map<Class<?>, KeyCodec> keys = new ConcurrentHashMap<>();

    public synchronized Codec of(Type type) throws UnsupportedTypeException {
        Derivation derivation = new Derivation(known);
        Codec codec = derivation.of(ClosedType.of(type, Map.of(), ""), "");
        known.putAll(derivation.finish());
        return codec;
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
