package dev.stillframe.core.propose;

import dev.stillframe.core.block.Identity;
import dev.stillframe.core.block.Item;
import dev.stillframe.core.block.Receipt;
import dev.stillframe.core.block.Task;
import dev.stillframe.core.call.Answer;
import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.call.Heights;
import dev.stillframe.core.call.Json;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.call.Request;
import dev.stillframe.core.call.Result;
import dev.stillframe.core.catalog.Invocation;
import dev.stillframe.core.cluster.Topology;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.run.Arguments;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import dev.stillframe.core.wire.HeapBytes;
import dev.stillframe.core.wire.Sha256;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A client's update, from its arrival at the leader until it is in a block or refused. */
final class CallJob implements Job {
    private final Leading leading;
    private final Node node;
    private final Ticket ticket;
    private final Request request;
    private final Trial trial;
    private byte @Nullable [] argument;

    CallJob(Leading leading, Ticket ticket, Request request) {
        this.leading = leading;
        this.node = leading.node();
        this.ticket = ticket;
        this.request = request;
        this.trial = new Trial(leading, ticket.forward().after(), ticket.deadlineAt());
    }

    @Override
    public long frame() {
        return trial.frame();
    }

    @Override
    public long heldBytes() {
        return HeapBytes.of(request.argument().length) + trial.heldBytes();
    }

    @Override
    public boolean attempt(Cut cut) {
        try {
            return advance(cut);
        } catch (Refusal e) {
            leading.replies().refuse(ticket, e.failure());
            return true;
        }
    }

    private boolean advance(Cut cut) throws Refusal {
        // The receipt comes first. Until it is known to be missing, a refusal could deny what an earlier copy did.
        String key = request.idempotencyKey();
        Receipt receipt = findReceipt(cut);
        if (receipt != null) {
            replay(cut, receipt);
            return true;
        }
        if (key == null
                && ticket.attempt().expires() <= cut.run().expiredUpTo()
                && leading.replies().mayHaveRun(ticket)) {
            throw new Refusal(Replies.expired());
        }
        if (ticket.deadlineAt() <= node.now()) {
            throw late();
        }
        if (key != null) {
            Room.checkKeys(node.settings(), cut);
        }
        byte[] encoded = argument(cut);
        Trial.Ready ready = trial.attempt(cut, taskMaker(encoded));

        if (ready == null) {
            return false;
        }
        Room.check(leading, cut, ready, Room.Sender.CLIENT);
        Item.Call call = new Item.Call(
                request.service(), request.method(), encoded, request.caller(), identity(encoded), ready.inputs());
        reply(cut.run().receiptOf(call, cut.add(call, ready.execution()).result()));
        return true;
    }

    private @Nullable Receipt findReceipt(Cut cut) {
        String key = request.idempotencyKey();
        return Receipt.find(
                cut.run().state(), request.service(), key == null ? ticket.attempt() : new Identity.Key(key, 0, 0));
    }

    private Task.Maker taskMaker(byte[] encoded) {
        return catalog ->
                Task.of(request.service(), request.method(), encoded, request.caller(), catalog, node.limits());
    }

    private void replay(Cut cut, Receipt receipt) throws Refusal {
        // An upgrade may change how one text is understood, and a client may type one value in several ways.
        if (request.idempotencyKey() != null
                && receipt.typed() != fingerprint(request.argument())
                && receipt.understood() != fingerprint(argument(cut))) {
            throw new Refusal(
                    Code.BAD_REQUEST, "this idempotency key was used for another call of " + request.service());
        }
        reply(receipt);
    }

    private Refusal late() {
        String call = request.service() + "." + request.method();
        return trial.hasConflicted()
                ? new Refusal(Code.CONFLICT, "what " + call + " read kept changing until its deadline")
                : new Refusal(Code.DEADLINE, call + " could not be committed by its deadline");
    }

    private byte[] argument(Cut cut) throws Refusal {
        if (argument == null) {
            Invocation bound = Arguments.bind(request, cut.run().catalog(), node.limits(), node.group());
            if (bound.shard().group() != node.group()) {
                throw new Refusal(
                        Code.UNAVAILABLE, request.service() + " is not in " + Topology.groupName(node.group()));
            }
            argument = Arguments.convert(
                    bound.shard(),
                    node.limits(),
                    Code.BAD_REQUEST,
                    () -> bound.method().argument().toBytes(bound.argument()));
        }
        return argument;
    }

    private Identity identity(byte[] encoded) {
        String key = request.idempotencyKey();
        return key == null
                ? ticket.attempt()
                : new Identity.Key(key, fingerprint(request.argument()), fingerprint(encoded));
    }

    private long fingerprint(byte[] text) {
        return new Decoder(Sha256.of(new Encoder()
                        .string(request.caller())
                        .string(request.method())
                        .raw(text)
                        .toBytes()))
                .i64();
    }

    private void reply(Receipt receipt) {
        Json.Writer position = out -> {
            Heights heights = new Heights(0);
            heights.add(node.group(), receipt.height());
            leading.tokens().writeJson(heights, receipt.stamp(), out);
            if (receipt.reads() != null) {
                receipt.reads().writeJson(out);
            }
        };
        leading.seals().want(receipt.stamp());
        leading.replies()
                .hold(
                        ticket,
                        receipt.stamp(),
                        switch (receipt.result()) {
                            case Failure thrown -> thrown.at(position);
                            case Result.Value value ->
                                new Answer(Json.object(out -> {
                                    out.writeFieldName("result");
                                    out.writeRawValue(new String(value.bytes(), StandardCharsets.UTF_8));
                                    position.write(out);
                                }));
                        });
    }
}
