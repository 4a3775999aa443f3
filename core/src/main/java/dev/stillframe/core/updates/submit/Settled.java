package dev.stillframe.core.updates.submit;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.JsonOutput;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.block.ReadFrame;
import org.jspecify.annotations.Nullable;

/**
 * A leader's reply to a {@link Forward}.
 *
 * @param stamp that of the block that holds the command, or 0 if this leader refused it. A leader refuses only once it
 *     knows that no earlier term's copy took effect
 * @param response for a client's update that ran, only its result or what it threw
 * @param place where that update ran, from which the sender writes the rest of the reply
 * @param movedTo the group to ask instead, if it was refused because its shard is not here, or {@link Topology#NO_GROUP}
 */
public record Settled(
        Identity.Attempt attempt,
        long term,
        long stamp,
        Response response,
        @Nullable Place place,
        int movedTo) implements LinkMessage {
    /** An update's group and height, where its reads ran if it made any, and the mark of the reply's token. */
    public record Place(int group, long height, @Nullable ReadFrame reads, long mark) {}

    public Settled(Identity.Attempt attempt, long term, long stamp, Response response) {
        this(attempt, term, stamp, response, null, Topology.NO_GROUP);
    }

    public static Settled read(Decoder in) {
        return new Settled(
                Identity.Attempt.read(in),
                in.varint(),
                in.i64(),
                Response.read(in),
                in.bool()
                        ? new Place(
                                in.below(Topology.MOST_GROUPS), in.varint(), ReadFrame.readOptional(in), in.varint())
                        : null,
                in.below(Topology.MOST_GROUPS + 1) - 1);
    }

    @Override
    public Tag tag() {
        return Tag.SETTLED;
    }

    @Override
    public void write(Encoder out) {
        Response.write(response, attempt.writeTo(out).varint(term).i64(stamp));
        out.bool(place != null);
        if (place != null) {
            ReadFrame.writeOptional(place.reads(), out.varint(place.group()).varint(place.height()));
            out.varint(place.mark());
        }
        out.varint(movedTo + 1L);
    }

    /** What a client is told whose token was of the frame {@code seen}. */
    Response reply(Tokens tokens, long seen) {
        Place where = place;
        if (where == null) {
            return response;
        }
        JsonOutput.Text position = out -> {
            Heights heights = new Heights(0);
            heights.add(where.group(), where.height());
            tokens.writeJson(heights, stamp, seen, where.mark(), out);
            if (where.reads() != null) {
                where.reads().writeJson(out);
            }
        };
        return switch (response) {
            case Failure thrown -> thrown.at(position);
            case Answer result -> new Answer(Json.result(result.json(), position), result.trace());
        };
    }
}
