package dev.stillframe.core.updates.submit;

import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.across.reshard.Plan;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Request;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Something that only a group's leader can do. */
public sealed interface Command {
    /** A client's update, addressed to one shard. */
    record Call(Request request, @Nullable Parsed parsed) implements Command {
        public Call(Request request) {
            this(request, null);
        }
    }

    /** Commits a block, so that its stamp is later than every update acknowledged so far. */
    record Barrier() implements Command {}

    /** The first half of a deployment. */
    record Install(Release release, byte[] jar) implements Command {}

    /** The second half, once every group has the jar. */
    record Activate(Release release) implements Command {}

    /** Deletes what is left of a removed table or service. */
    record Drop(String name) implements Command {}

    /** An operator's request about waiting and failed messages. */
    record Messages(Triage triage) implements Command {}

    /** Begins to move a shard to a group, or asks how far that has come. */
    record MoveShard(String shard, int group) implements Command {}

    /** Readies a group for its removal, or asks how far that has come. */
    record RetireGroup() implements Command {}

    /** Asks what a group's rows of a service say about their shard keys. */
    record SurveyKeys(String service) implements Command {}

    /** Begins to change a service's number of shards, or asks how far that has come. */
    record ReshardService(String service, int shards, SortedMap<String, String> keys) implements Command {}

    static Command read(Decoder in) {
        return switch (in.below(10)) {
            case 0 -> new Call(Request.parse(in), in.bool() ? Parsed.read(in) : null);
            case 1 -> new Barrier();
            case 2 -> new Install(Release.read(in), in.bytes());
            case 3 -> new Activate(Release.read(in));
            case 5 -> new Messages(Triage.read(in));
            case 6 -> new MoveShard(in.string(), in.below(Integer.MAX_VALUE));
            case 7 -> new RetireGroup();
            case 8 -> new SurveyKeys(in.string());
            case 9 -> new ReshardService(in.string(), in.below(Integer.MAX_VALUE), Plan.readKeys(in));
            default -> new Drop(in.string());
        };
    }

    default void write(Encoder out) {
        switch (this) {
            case Call call -> {
                call.request().write(out.u8(0));
                out.bool(call.parsed() != null);
                if (call.parsed() != null) {
                    call.parsed().write(out);
                }
            }
            case Barrier _ -> out.u8(1);
            case Install install -> {
                install.release().write(out.u8(2));
                out.bytes(install.jar());
            }
            case Activate activate -> activate.release().write(out.u8(3));
            case Messages messages -> messages.triage().write(out.u8(5));
            case MoveShard move -> out.u8(6).string(move.shard()).varint(move.group());
            case RetireGroup _ -> out.u8(7);
            case SurveyKeys survey -> out.u8(8).string(survey.service());
            case ReshardService reshard ->
                Plan.writeKeys(
                        reshard.keys(), out.u8(9).string(reshard.service()).varint(reshard.shards()));
            case Drop drop -> out.u8(4).string(drop.name());
        }
    }

    default int bytes() {
        return switch (this) {
            case Call call -> (int) HeapBytes.of(call.request().argument().length);
            case Install install -> install.jar().length;
            case Barrier _,
                    Activate _,
                    Drop _,
                    Messages _,
                    MoveShard _,
                    SurveyKeys _,
                    ReshardService _,
                    RetireGroup _ -> 0;
        };
    }
}
