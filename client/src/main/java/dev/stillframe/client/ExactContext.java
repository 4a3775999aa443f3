package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.ObjectCodec;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.InjectableValues;
import com.fasterxml.jackson.databind.cfg.CacheProvider;
import com.fasterxml.jackson.databind.deser.BeanDeserializerFactory;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.DeserializerFactory;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import org.jspecify.annotations.Nullable;

/** Jackson reads some fields again from a buffer, such as those of {@code @JsonUnwrapped}. Here those parsers are {@link ExactNumbers} too. */
final class ExactContext extends DefaultDeserializationContext {
    ExactContext() {
        super(BeanDeserializerFactory.instance, null);
    }

    private ExactContext(ExactContext from, DeserializerFactory factory) {
        super(from, factory);
    }

    private ExactContext(ExactContext from, CacheProvider caches) {
        super(from, caches);
    }

    private ExactContext(
            ExactContext from,
            DeserializationConfig config,
            @Nullable JsonParser in,
            @Nullable InjectableValues values) {
        super(from, config, in, values);
    }

    @Override
    public DefaultDeserializationContext with(DeserializerFactory factory) {
        return new ExactContext(this, factory);
    }

    @Override
    public DefaultDeserializationContext withCaches(CacheProvider caches) {
        return new ExactContext(this, caches);
    }

    @Override
    public DefaultDeserializationContext createInstance(
            DeserializationConfig config, @Nullable JsonParser in, @Nullable InjectableValues values) {
        return new ExactContext(this, config, in, values);
    }

    @Override
    public DefaultDeserializationContext createDummyInstance(DeserializationConfig config) {
        return createInstance(config, null, null);
    }

    @Override
    public TokenBuffer bufferForInputBuffering(JsonParser in) {
        return new TokenBuffer(in, this) {
            @Override
            public JsonParser asParser(ObjectCodec codec) {
                return new ExactNumbers(super.asParser(codec));
            }

            @Override
            public JsonParser asParser(StreamReadConstraints limits) {
                return new ExactNumbers(super.asParser(limits));
            }

            @Override
            public JsonParser asParser(JsonParser source) {
                return new ExactNumbers(super.asParser(source));
            }
        };
    }
}
