package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.std.ContainerDeserializerBase;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.type.CollectionType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Refuses what Jackson would drop after the parser has given it: a set's second copy of an item, and the digits beyond a double's. */
final class WholeValues extends BeanDeserializerModifier {
    @Override
    public JsonDeserializer<?> modifyCollectionDeserializer(
            DeserializationConfig config, CollectionType type, BeanDescription bean, JsonDeserializer<?> usual) {
        boolean fillsSet = type.isTypeOrSubTypeOf(Set.class)
                && usual instanceof ContainerDeserializerBase<?> container
                && container.getValueInstantiator().canCreateUsingDefault();
        return fillsSet ? new SetReader(usual) : usual;
    }

    @Override
    public JsonDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> usual) {
        return usual instanceof BeanDeserializer reader && isMadeOnlyOfDoubles(reader.getValueInstantiator())
                ? new DoubleReader(usual)
                : usual;
    }

    private static boolean isMadeOnlyOfDoubles(ValueInstantiator maker) {
        return maker.canCreateFromDouble() && !maker.canCreateFromBigDecimal() && !maker.canCreateFromLong();
    }

    private static final class SetReader extends DelegatingDeserializer {
        SetReader(JsonDeserializer<?> usual) {
            super(usual);
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> usual) {
            return new SetReader(usual);
        }

        @Override
        @SuppressWarnings("unchecked") // It is empty, and its reader has made the items.
        public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
            if (_delegatee instanceof ContainerDeserializerBase<?> usual
                    && usual.getContentDeserializer() != null
                    && usual.getContentDeserializer().getObjectIdReader() != null) {
                // An item that is named by its id may be added only later, to the collection that was filled here.
                return super.deserialize(in, context);
            }
            List<Object> items = new ArrayList<>();
            deserialize(in, context, items);
            var set = (Collection<Object>) getEmptyValue(context);
            set.addAll(items);
            return set.size() == items.size() ? set : context.reportInputMismatch(this, "two items would become one");
        }
    }

    /** For a class whose creator takes a double. */
    private static final class DoubleReader extends DelegatingDeserializer {
        DoubleReader(JsonDeserializer<?> usual) {
            super(usual);
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> usual) {
            return new DoubleReader(usual);
        }

        @Override
        public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
            if (in.currentToken().isNumeric()) {
                // The parser throws unless a double holds it.
                in.getDoubleValue();
            }
            return super.deserialize(in, context);
        }
    }
}
