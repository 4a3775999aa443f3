package dev.stillframe.core.updates.propose;

import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Fingerprint;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.block.Receipt;
import dev.stillframe.core.updates.block.ReceiptTable;
import dev.stillframe.core.updates.block.Tombstone;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.Ticket;
import dev.stillframe.core.updates.lead.WriteGate.Writer;
import dev.stillframe.core.updates.submit.Recall;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Looks in all of a service's shards here for the receipt of a keyed update that today's code refuses or reroutes. It runs
 * nothing. To settle such a call it bars it in each of them, since other code may yet send a try to any.
 */
record RecallJob(
        Node node,
        Tombstones tombstones,
        Ticket ticket,
        Request request,
        @Nullable String layout) implements Job {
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
    public boolean attempt(BlockBuilder builder) {
        try {
            return advance(builder);
        } catch (Refusal e) {
            builder.refuse(ticket, e.failure());
            return true;
        }
    }

    private boolean advance(BlockBuilder builder) throws Refusal {
        Catalog catalog = builder.run().catalog();
        if (layout != null
                && !layout.equals(Recall.layoutOf(node, catalog, catalog.serviceMeantBy(request.service())))) {
            throw new Refusal(Code.UNAVAILABLE, "the groups differ on " + request.service());
        }
        var key = new Identity.Key(Objects.requireNonNullElse(request.receiptKey(), ""));
        boolean alike = false;
        // A shard's first receipt may be of this very block, and a shard that is gone may have left some.
        SortedSet<String> shards = new TreeSet<>(shardsHere(catalog));
        builder.shelves().stream().filter(ReceiptTable::keyed).forEach(shelf -> shards.add(shelf.shard()));
        Leftovers removed = Leftovers.of(builder.run().state());
        String service = serviceOf(request.service(), catalog, removed).orElse(request.service());
        // The first releases kept no note of a removed service.
        shards.removeIf(shard -> !shard.equals(request.service())
                && !serviceOf(shard, catalog, removed)
                        .orElse(Shard.withoutNumber(shard))
                        .equals(service));
        for (String shard : shards) {
            Receipt receipt = find(builder, shard, key);
            if (receipt != null && receipt.fingerprint().wasTypedAs(request)) {
                builder.replay(ticket, receipt, null);
                return true;
            }
            alike |= receipt != null && isAlike(receipt.fingerprint());
        }
        if (alike) {
            builder.reply(
                    ticket,
                    new Failure(
                            Code.OUTCOME_UNKNOWN,
                            "a call of " + request.service() + "." + request.method()
                                    + " has run with this idempotency key, and today's code cannot tell whether its"
                                    + " argument was this one: repeat it exactly as it was first sent"));
        } else if (!request.settles() || bar(builder)) {
            builder.passBarrier(ticket);
        } else if (ticket.deadlineAt() > node.now()) {
            return false;
        } else {
            throw new Refusal(Code.DEADLINE, "a shard of " + request.service() + " is being moved");
        }
        return true;
    }

    /** Returns false if it must wait, since a shard's last rows have been copied and a tombstone would stay behind. */
    private boolean bar(BlockBuilder builder) throws Refusal {
        Catalog catalog = builder.run().catalog();
        List<String> shards = shardsHere(catalog);
        if (!shards.stream().allMatch(shard -> builder.gate().admits(Writer.BOOKKEEPING, shard))) {
            return false;
        }
        boolean deployed = catalog.service(catalog.serviceMeantBy(request.service())) != null;
        tombstones.addToEvery(builder, request, deployed ? shards : List.of(Tombstone.NO_SHARD));
        return true;
    }

    private List<String> shardsHere(Catalog catalog) {
        List<Shard> all = catalog.service(catalog.serviceMeantBy(request.service()));
        return all == null
                ? List.of()
                : all.stream()
                        .filter(shard -> shard.group() == node.group())
                        .map(Shard::name)
                        .toList();
    }

    /** The deployed or removed service that has this name, or has or may have had a shard of it. */
    private static Optional<String> serviceOf(String name, Catalog catalog, Leftovers removed) {
        String meant = catalog.serviceMeantBy(name);
        if (catalog.isShard(name) || catalog.service(name) != null) {
            return Optional.of(meant);
        }
        return removed.services().stream()
                .filter(service ->
                        service.name().equals(name) || service.shards().contains(name))
                .findAny()
                .or(() -> removed.services().stream()
                        .filter(service -> service.name().equals(Shard.withoutNumber(name))
                                && !service.shards().contains(service.name()))
                        .findAny())
                .map(Leftovers.Service::name)
                .or(() -> Optional.of(meant).filter(service -> catalog.service(service) != null));
    }

    /** Whether a leader asks, for a call that its own code would run. */
    private boolean isRerouted() {
        return layout != null && !request.settles();
    }

    /**
     * A call with a shard key may have its receipt in any shard of its service. Any other's is in the one that it names, and
     * a service's own name means the first while that is the only one.
     */
    private @Nullable Receipt find(BlockBuilder builder, String shard, Identity.Key key) {
        if (shard.equals(request.service()) || shard.equals(request.service() + "-0")) {
            return builder.findReceipt(shard, key);
        }
        Receipt receipt = builder.findReceipt(shard, key);
        return receipt != null && (isRerouted() || wentByShardKey(receipt, shard)) ? receipt : null;
    }

    /** A receipt from before cluster version 3 does not say, but a call that names no shard has no other way there. */
    private boolean wentByShardKey(Receipt receipt, String shard) {
        return receipt.shardKeyHash().isPresent()
                || (isOld(receipt.fingerprint()) && request.service().equals(Shard.withoutNumber(shard)));
    }

    private static boolean isOld(Fingerprint fingerprint) {
        return fingerprint.salt() == Fingerprint.UNSALTED;
    }

    /** An old one keeps neither its caller nor its method. */
    private boolean isAlike(Fingerprint first) {
        return isOld(first)
                || (first.caller().equals(request.owner()) && first.method().equals(request.method()));
    }
}
