package dev.stillframe.core.across.outside;

import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.HexFormat;

/** What an operator tells every group of an endpoint. Telling it twice changes nothing more. Only {@code SET} uses more than the name. */
public record EndpointChange(Verb verb, Endpoint endpoint) {
    /** What to do. To pause or resume, an empty name stands for all. */
    public enum Verb {
        SET,
        REMOVE,
        PAUSE,
        RESUME
    }

    public static EndpointChange of(Verb verb, String name) {
        return new EndpointChange(verb, Endpoint.at(name, ""));
    }

    public static EndpointChange parse(String text) {
        Decoder in = new Decoder(HexFormat.of().parseHex(text));
        return new EndpointChange(in.oneOf(Verb.values()), Endpoint.read(in));
    }

    public String toText() {
        return HexFormat.of()
                .formatHex(endpoint.write(new Encoder().varint(verb.ordinal())).toBytes());
    }

    /** @throws IllegalArgumentException if it cannot be done */
    public Endpoints applyTo(Endpoints before) {
        return switch (verb) {
            case SET -> {
                endpoint.requireValid();
                Endpoints after = before.with(endpoint);
                if (after.all().size() > Endpoints.MOST) {
                    throw new IllegalArgumentException("a cluster has at most " + Endpoints.MOST + " endpoints");
                }
                yield after;
            }
            case REMOVE -> before.without(endpoint.name());
            case PAUSE, RESUME -> before.pausing(endpoint.name(), verb == Verb.PAUSE);
        };
    }
}
