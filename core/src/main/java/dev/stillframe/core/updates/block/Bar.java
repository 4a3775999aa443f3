package dev.stillframe.core.updates.block;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Result;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * The record that a call was settled before any of its tries ran, so that none may. It is a receipt with an id of its own, and
 * so lasts as long as an idempotency key, and follows its shard as one does.
 */
public final class Bar {
    /** What a try is told. */
    public static final Failure REFUSAL = new Failure(
            Code.BAD_REQUEST, "this call has been settled without a run: to try again, give it a new Stillframe-Call");

    /** Stands for a shard, in the bars of a service that has none yet. It is no service's name. */
    public static final String NO_SHARD = "*";

    /** About what one takes of the room for idempotency keys. */
    public static final int BYTES = 220;

    private static final long ANY_SALT = 1;
    private static final Result NOTHING = new Result.Value("null".getBytes(StandardCharsets.UTF_8));

    private Bar() {}

    /** No header can hold this key, so no update has it. It names the caller, so nobody can bar another's call. */
    public static Identity.Key identityOf(Request call) {
        return new Identity.Key("\0" + call.caller() + "\0" + call.callId() + "\0" + call.idempotencyKey());
    }

    /** With no shard key to go by it is unsalted, so that a resharding gives it to every heir. */
    public static Item itemFor(Request call, String shard, OptionalLong shardKeyHash, int group, BlockRun run) {
        var fingerprint = new Fingerprint("", "", shardKeyHash.isPresent() ? ANY_SALT : Fingerprint.UNSALTED, 0, 0);
        SequencedMap<ReceiptId, Receipt> one = new LinkedHashMap<>();
        one.put(
                ReceiptId.of(identityOf(call)),
                new Receipt(fingerprint, shardKeyHash, group, run.height(), run.stamp(), null, NOTHING));
        return new Item.Inherit(shard, ReceiptBatch.of(one, true, run.moment().runningMicros()));
    }
}
