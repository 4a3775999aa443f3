package dev.stillframe.core.updates.propose;

import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.updates.block.Fingerprint;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.block.Receipt;
import dev.stillframe.core.updates.block.ReceiptTable;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.Rerouting;
import dev.stillframe.core.updates.lead.Ticket;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Looks in all of a service's shards here for the receipt of a keyed update that today's code refuses or reroutes. It runs nothing. */
record RecallJob(Ticket ticket, Request request, @Nullable String layout) implements Job {
    private static final Pattern SHARD_NUMBER = Pattern.compile("-\\d+$");

    /** The index of receipts belongs to the service worker. */
    @Override
    public boolean runsServiceCode() {
        return true;
    }

    @Override
    public long heldBytes() {
        return HeapBytes.of(request.argument().length);
    }

    @Override
    public boolean attempt(BlockBuilder cut) {
        if (layout != null && !layout.equals(Rerouting.layoutOf(cut.run().catalog(), request.service()))) {
            cut.refuse(ticket, new Failure(Code.UNAVAILABLE, "the groups differ on " + request.service()));
            return true;
        }
        var key = new Identity.Key(Objects.requireNonNullElse(request.idempotencyKey(), ""));
        boolean alike = false;
        for (ReceiptTable shelf : cut.shelves()) {
            Receipt receipt = shelf.keyed() ? find(cut, shelf.shard(), key) : null;
            if (receipt != null && receipt.fingerprint().wasTypedAs(request)) {
                cut.replay(ticket, receipt);
                return true;
            }
            alike |= receipt != null && isAlike(receipt.fingerprint());
        }
        if (alike) {
            cut.reply(
                    ticket,
                    new Failure(
                            Code.OUTCOME_UNKNOWN,
                            "a call of " + request.service() + "." + request.method()
                                    + " has run with this idempotency key, and today's code cannot tell whether its"
                                    + " argument was this one: repeat it exactly as it was first sent"));
        } else {
            cut.passBarrier(ticket);
        }
        return true;
    }

    /**
     * A call with a shard key may have its receipt in any shard of its service. Any other's is in the one that it names, and
     * a service's own name means the first while that is the only one.
     */
    private @Nullable Receipt find(BlockBuilder cut, String shard, Identity.Key key) {
        if (shard.equals(request.service()) || shard.equals(request.service() + "-0")) {
            return cut.findReceipt(shard, key);
        }
        Receipt receipt = serviceOf(shard).equals(serviceOf(request.service())) ? cut.findReceipt(shard, key) : null;
        return receipt != null && (layout != null || wentByShardKey(receipt, shard)) ? receipt : null;
    }

    /** A receipt from before cluster version 3 does not say, but a call that names no shard has no other way there. */
    private boolean wentByShardKey(Receipt receipt, String shard) {
        return receipt.shardKeyHash().isPresent()
                || (isOld(receipt.fingerprint()) && request.service().equals(serviceOf(shard)));
    }

    private static boolean isOld(Fingerprint fingerprint) {
        return fingerprint.salt() == Fingerprint.UNSALTED;
    }

    private static String serviceOf(String name) {
        return SHARD_NUMBER.matcher(name).replaceFirst("");
    }

    /** An old one keeps neither its caller nor its method. */
    private boolean isAlike(Fingerprint first) {
        return isOld(first)
                || (first.caller().equals(request.caller()) && first.method().equals(request.method()));
    }
}
