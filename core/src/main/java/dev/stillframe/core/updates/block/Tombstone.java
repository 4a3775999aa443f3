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
public final class Tombstone {
    /** What a try is told. */
    public static final Failure REFUSAL = new Failure(
            Code.BAD_REQUEST, "this call has been settled without a run: to try again, give it a new Stillframe-Call");

    /** Why a group makes no tombstone for a call that may be older than its receipts. */
    public static final Failure FORGOTTEN = new Failure(
            Code.OUTCOME_UNKNOWN,
            "this call is too old or has no date in its Stillframe-Call, so a try may have run and been forgotten");

    /** Stands for a shard, in the tombstones of a service that has none yet. It is no service's name. */
    public static final String NO_SHARD = "*";

    /** About what one takes of the room for idempotency keys. */
    public static final int BYTES = 220;

    /** A block's own salts are odd. */
    private static final long OWN_SHARD_SALT = 2;

    private static final long EVERY_SHARD_SALT = 4;
    private static final Result NOTHING = new Result.Value("null".getBytes(StandardCharsets.UTF_8));

    private Tombstone() {}

    /** No header can hold this key, so no update has it. It names the caller, so nobody can bar another's call. */
    public static Identity.Key identityOf(Request call) {
        return new Identity.Key("\0" + call.owner() + "\0" + call.callId() + "\0" + call.idempotencyKey());
    }

    /** For the one shard that a call can run in. A resharding treats it as it would that call's receipt. */
    public static Item inOwnShard(Request call, String shard, OptionalLong shardKeyHash, int group, BlockRun run) {
        return item(call, shard, OWN_SHARD_SALT, shardKeyHash, group, run);
    }

    /** For a call that other code may send to any shard. Each has one copy, through any number of reshardings. */
    public static Item inEveryShard(Request call, String shard, int group, BlockRun run) {
        return item(call, shard, EVERY_SHARD_SALT, OptionalLong.empty(), group, run);
    }

    /** The copy keeps what is left of its time. */
    static Item copyTo(String shard, byte[] bundle) {
        return new Item.Inherit(shard, bundle);
    }

    public static boolean isInEveryShard(Receipt tombstone) {
        return tombstone.fingerprint().salt() == EVERY_SHARD_SALT;
    }

    static boolean isInEveryShard(byte[] bundle) {
        return ReceiptBatch.saltOf(bundle) == EVERY_SHARD_SALT;
    }

    private static Item item(
            Request call, String shard, long salt, OptionalLong shardKeyHash, int group, BlockRun run) {
        var fingerprint = new Fingerprint("", "", salt, 0, 0);
        SequencedMap<ReceiptId, Receipt> one = new LinkedHashMap<>();
        one.put(
                ReceiptId.of(identityOf(call)),
                new Receipt(fingerprint, shardKeyHash, group, run.height(), run.stamp(), null, NOTHING));
        return new Item.Inherit(shard, ReceiptBatch.of(one, true, run.moment().runningMicros()));
    }
}
