package dev.stillframe.core.across.reshard;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.move.Steps;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.catalog.ShardRoom;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One term's work on resharding. While none is under way, it looks up one row for each block and does nothing else. */
public final class Resharder {
    private static final long REPEAT_MICROS = 100_000;

    private final Node node;
    private final Ledger ledger;
    private final Participant participant;
    private final Coordinator coordinator;
    private @Nullable Reshard seen;
    private long seenHeight = -1;
    private long repeatAt;

    public Resharder(Node node, Ledger ledger, Catalogs catalogs, Leaders leaders, Steps steps) {
        this.node = node;
        this.ledger = ledger;
        this.participant = new Participant(node, ledger, catalogs, leaders, steps);
        this.coordinator = new Coordinator(node, ledger, leaders, steps, participant);
    }

    public void receive(ReshardNote note) {
        switch (note) {
            case ReshardNote.Order order -> participant.receive(order);
            case ReshardNote.Decision decision -> participant.receive(decision);
            case ReshardNote.Report report -> coordinator.receive(report);
        }
    }

    public void turn() {
        boolean moved = seenHeight != ledger.certified().height();
        seenHeight = ledger.certified().height();
        Reshard before = seen;
        Reshard own = moved ? Reshard.of(ledger.certified().state()) : before;
        seen = own;
        if (own == null) {
            return;
        }
        boolean due = node.timers().isDue(repeatAt);
        if (due) {
            repeatAt = node.now() + REPEAT_MICROS;
            node.timers().wakeAt(repeatAt);
        }
        boolean newPhase = before == null || before.phase() != own.phase() || before.round() != own.round();
        if ((due || newPhase) && own.plan().coordinator() == node.group()) {
            coordinator.pursue(own);
        }
        if (due || !own.equals(before) || (moved && own.phase() == Reshard.Phase.DRAINING)) {
            participant.pursue(own);
        }
    }

    /**
     * Begins a resharding, or says how far it has come. It is for the group of the service's first shard.
     *
     * @param stamp that of the block whose state is given
     */
    public Answer request(WritableRows state, Catalog catalog, long stamp, String service, int wanted) throws Refusal {
        List<Shard> shards = Obstacles.shardsOf(catalog, service);
        Reshard own = Reshard.of(state);
        if (shards.getFirst().group() != node.group()) {
            return new Answer(Json.object(out -> {
                out.writeStringField("stage", "elsewhere");
                out.writeNumberField("group", shards.getFirst().group());
            }));
        }
        boolean isThis = own != null
                && own.plan().service().equals(service)
                && own.plan().shards() == wanted;
        if (own != null && !own.isDecided() && !isThis) {
            throw new Refusal(Code.BAD_REQUEST, own.describe() + ", and only one resharding runs at a time");
        }
        if (own == null && shards.size() == wanted) {
            return progress("done", 0);
        }
        String givenUp = coordinator.whyGivenUp(service, wanted);
        if (givenUp != null && (own == null || own.isDecided()) && shards.size() != wanted) {
            throw new Refusal(Code.BAD_REQUEST, givenUp);
        }
        if (!Move.mustWait(state, stamp) && catalog.homes().equals(Homes.of(state))) {
            Plan plan = new Plan(
                    service,
                    stamp,
                    wanted,
                    shards.stream().map(Shard::group).toList(),
                    node.topology().groupNumbers());
            requireSound(plan, catalog.homes());
            Obstacles.requireReshardable(shards.getFirst().service());
            requireRoom(catalog, shards, wanted);
            participant.first(state, catalog, plan).store(state);
        }
        return own != null && own.isDecided()
                ? progress("deleting", own.bookmark().rows())
                : progress("copying", coordinator.copiedRows());
    }

    /** The group of each of a service's shards, and how many a resharding that is still undecided would leave. */
    public static Answer describe(Rows state, Catalog catalog, String service) throws Refusal {
        List<Shard> shards = Obstacles.shardsOf(catalog, service);
        Reshard own = Reshard.of(state);
        return new Answer(Json.object(out -> {
            if (own != null && !own.isDecided() && own.plan().service().equals(service)) {
                out.writeNumberField("going_to", own.plan().shards());
            }
            out.writeFieldName("holders");
            out.writeArray(shards.stream().mapToInt(Shard::group).toArray(), 0, shards.size());
        }));
    }

    public Stream<String> warnings() {
        return Stream.ofNullable(seen).map(Reshard::describe);
    }

    private static void requireSound(Plan plan, Homes homes) throws Refusal {
        int before = plan.holders().size();
        if (plan.shards() < 1
                || Math.max(before, plan.shards()) > Homes.MOST_SHARDS
                || Math.max(before, plan.shards()) % Math.min(before, plan.shards()) != 0) {
            throw new Refusal(
                    Code.BAD_REQUEST,
                    "one step takes " + before + " shards to a divisor or a multiple, and neither number may pass "
                            + Homes.MOST_SHARDS);
        }
        for (int index = plan.shards(); index < before; index++) {
            if (!plan.holders().get(index).equals(plan.holders().get(index % plan.shards()))) {
                throw new Refusal(Code.BAD_REQUEST, "shards that are to be merged must first be moved into one group");
            }
        }
        if (homes.moved().values().stream().anyMatch(home -> home.epoch() >= plan.id())) {
            throw new Refusal(Code.UNAVAILABLE, "a resharding has only just ended");
        }
    }

    private void requireRoom(Catalog catalog, List<Shard> shards, int wanted) throws Refusal {
        long addedBytes = (wanted - shards.size())
                * ShardRoom.bytesOfOne(shards.getFirst().service());
        Optional<String> excess = ShardRoom.excessOn(
                node.topology().nodeName(node.self()),
                ShardRoom.bytesOf(catalog) + addedBytes,
                node.settings().codeShareBytes());
        if (addedBytes > 0 && excess.isPresent()) {
            throw new Refusal(Code.BAD_REQUEST, excess.get());
        }
    }

    private static Answer progress(String stage, long rows) {
        return new Answer(Json.object(out -> {
            out.writeStringField("stage", stage);
            out.writeNumberField("rows", rows);
        }));
    }
}
