package dev.stillframe.core.updates.submit;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.DecodingRoom;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import java.util.HexFormat;

/**
 * What a node has made of a client's update, so that its leader need not.
 *
 * @param code names the code that made this. A leader that runs other code parses the update again
 * @param argument as the method's codec stores it
 */
public record Parsed(String shard, int group, long code, byte[] argument) {
    /** This runs the constructors of the service's records, so it is for a thread that may run service code. */
    public static Parsed of(Request request, Catalog catalog, Limits limits, int nearGroup) throws Refusal {
        Invocation bound = Arguments.bind(request, catalog, limits, nearGroup);
        Shard shard = bound.shard();
        Codec codec = bound.method().argument();
        byte[] argument = Arguments.convert(
                shard,
                limits,
                Code.BAD_REQUEST,
                () -> shard.program().requireFaithful(codec, codec.toBytes(bound.argument())));
        return new Parsed(shard.name(), shard.group(), codeOf(shard), argument);
    }

    /** The same, unless the argument takes more of the heap than that once it is decoded. */
    public static Parsed within(long mostBytes, Request request, Catalog catalog, Limits limits, int nearGroup)
            throws Refusal {
        return within(mostBytes, request, () -> of(request, catalog, limits, nearGroup));
    }

    /** The shard in which a release that has been replaced would have run an update. */
    public static Shard pastShard(long mostBytes, Request request, Catalog catalog, Limits limits, int nearGroup)
            throws Refusal {
        return within(
                mostBytes,
                request,
                () -> Arguments.bindPast(request, catalog, limits, nearGroup).shard());
    }

    private static <T> T within(long mostBytes, Request request, DecodingRoom.Work<T> parse) throws Refusal {
        return DecodingRoom.within(
                (_, allBytes) -> allBytes <= mostBytes
                        ? null
                        : Overload.MEMORY.failure("once decoded, the argument of "
                                + subjectOf(request).path() + " takes more than the " + (mostBytes >> 20)
                                + " MiB that a node's state leaves for large calls"),
                parse);
    }

    public static Subject subjectOf(Request request) {
        return new Subject(request.service(), request.method(), request.argument());
    }

    static Parsed read(Decoder in) {
        return new Parsed(in.string(), in.below(Topology.MOST_GROUPS), in.i64(), in.bytes());
    }

    void write(Encoder out) {
        out.string(shard).varint(group).i64(code).bytes(argument);
    }

    /** Whether this catalog would make the same of the update. */
    public boolean holdsFor(Catalog catalog) throws Refusal {
        if (!catalog.isShard(shard)) {
            return false;
        }
        Shard own = catalog.shard(shard);
        return own.group() == group && codeOf(own) == code;
    }

    private static long codeOf(Shard shard) {
        return HexFormat.fromHexDigitsToLong(shard.placement().release().version(), 0, 16)
                + shard.placement().shardsOf(shard.service()).size();
    }
}
