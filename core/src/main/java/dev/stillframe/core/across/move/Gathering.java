package dev.stillframe.core.across.move;

import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.Map;

/**
 * One term's moves between groups that are quarantined, which bring together the shards of a merge that they all have lost. Any other
 * move, and one whose peer falls silent, is left to {@link LostMoves}. No update runs meanwhile, so either end may give up.
 */
public final class Gathering {
    private static final long PATIENCE_MICROS = 5_000_000;

    private final Node node;
    private final Ledger ledger;
    private final Mover mover;

    /** By its id, when each move that this term has begun or accepted was last heard of. */
    private final Map<Long, Long> heardAt = new HashMap<>();

    public Gathering(Node node, Ledger ledger, Catalogs catalogs, Leaders leaders, Steps steps) {
        this.node = node;
        this.ledger = ledger;
        // No read sees either group, so no reply needs to be held for it.
        this.mover = new Mover(node, ledger, catalogs, leaders, steps, (tell, _) -> tell.run(), () -> {});
    }

    public void begin(WritableRows state, Catalog catalog, String shard, int to) throws Refusal {
        long stamp = ledger.certified().stamp();
        var _ = mover.request(state, catalog, stamp, shard, to, false);
        heardAt.put(stamp, node.now());
    }

    public boolean isUnderWay(Rows state) {
        return Move.all(state).stream().anyMatch(this::has);
    }

    boolean has(Move move) {
        return heardAt.containsKey(move.id());
    }

    public void receive(MoveNote note) {
        if (note instanceof MoveNote.Offer offer) {
            if (offer.deployment().quarantined()) {
                heardAt.putIfAbsent(offer.move().id(), node.now());
            } else {
                // The move would wait for the rejoin, and keep out the deployment that the rejoin waits for.
                mover.declineOtherCode(offer);
            }
        }
        Long id = switch (note) {
            case MoveNote.Offer offer -> offer.move().id();
            case MoveNote.Arrival arrival -> arrival.move().id();
            case MoveNote.Decline decline -> decline.id();
            case MoveNote.Later later -> later.id();
            case MoveNote.Parcel parcel -> parcel.id();
            case MoveNote.Restart restart -> restart.id();
            case MoveNote.Gone gone -> gone.id();
            case MoveNote.Whereabouts _ -> null;
        };
        if (id != null && heardAt.replace(id, node.now()) != null) {
            mover.receive(note);
        }
    }

    public void turn() {
        heardAt.values().removeIf(at -> node.now() - at > PATIENCE_MICROS);
        mover.pursueOnly(this::has);
    }
}
