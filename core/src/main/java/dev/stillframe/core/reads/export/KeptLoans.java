package dev.stillframe.core.reads.export;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.log.CheckedFile;
import dev.stillframe.core.reads.feed.Blocks;
import dev.stillframe.core.runtime.node.Node;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Gives a {@link LoanHistory} every certified block, also across a restart. It is saved ahead of each checkpoint, so the log has all
 * blocks that the file lacks. If the two do not join, as after a copy of a peer's state, the history says that it has a gap.
 */
public final class KeptLoans {
    public static final CheckedFile FILE = new CheckedFile("loan-history", 0x53464C48); // "SFLH"

    /** The history may take one part in this many of the heap. */
    private static final int HEAP_PARTS = 256;

    /** The most of one turn that goes to blocks from the log. */
    private static final long TURN_MICROS = 5_000;

    /** The replica's log. */
    public interface Logged {
        /** Null if it is gone. */
        Blocks.@Nullable Block after(Header last);
    }

    private final Node node;
    private final Logged logged;
    private final LoanHistory history;

    /** The last block that the history has had, and the homes there. */
    private Header last;

    private Homes homes;

    /** @param base the state that the replica starts from */
    public KeptLoans(Node node, Logged logged, AppliedBlock base, byte @Nullable [] file) {
        this.node = node;
        this.logged = logged;
        this.history = new LoanHistory(() -> node.settings().heapBytes() / HEAP_PARTS);
        Decoder in = file == null ? null : new Decoder(file);
        this.last = in == null ? base.header() : Header.read(in);
        this.homes = in == null ? Homes.NONE : Homes.read(in);
        if (in != null) {
            history.read(in);
        }
        if (in == null || (last.height() < base.height() && logged.after(last) == null)) {
            startAt(base);
        }
    }

    LoanHistory history() {
        return history;
    }

    /** Takes the blocks up to a certified one from the log. Returns false if that needs another turn. */
    boolean reach(AppliedBlock base) {
        long untilMicros = node.host().monotonicMicros() + TURN_MICROS;
        while (last.height() < base.height()) {
            Blocks.Block next = logged.after(last);
            if (next == null || !Arrays.equals(next.header().previous(), last.digest())) {
                startAt(base);
            } else if (node.host().monotonicMicros() > untilMicros) {
                node.timers().wakeIn(0);
                return false;
            } else {
                takeWithoutState(next);
            }
        }
        passOver(base);
        return true;
    }

    /** Takes the next certified block. The flags say what its changes hold. */
    void take(AppliedBlock block, boolean hasLoans, boolean hasDeployment) {
        if (block.height() <= last.height()) {
            passOver(block);
            return;
        }
        if (hasDeployment) {
            Homes before = homes;
            homes = Homes.of(block.state());
            // A move's row outlasts the block that gives its shard another home.
            for (Move move : Move.all(block.state())) {
                if (homes.epochOf(move.shard()) != before.epochOf(move.shard())) {
                    history.moved(move.shard(), move.peer(), block.stamp());
                }
            }
        }
        if (hasLoans) {
            history.add(block.changes(), block.stamp());
        }
        last = block.header();
    }

    /** A failure costs only the evidence, and the checkpoint that follows meets it too. */
    void save() {
        if (node.clusterVersion() < Version.SEVEN) {
            return;
        }
        Encoder out = new Encoder();
        last.write(out);
        homes.write(out);
        LoanHistory copy = history.copy();
        node.host()
                .bulkWorker()
                .submit(
                        () -> {
                            try {
                                copy.write(out);
                                FILE.write(node.host().disk(), out.toBytes());
                            } catch (IOException e) {
                                LoggerFactory.getLogger(KeptLoans.class)
                                        .warn("cannot save the rows that were lent: {}", e.toString());
                            }
                            return true;
                        },
                        _ -> {});
    }

    /** The file may be ahead of the checkpoint, and of another history. */
    private void passOver(AppliedBlock block) {
        if (block.height() == last.height() && !Arrays.equals(block.digest(), last.digest())) {
            startAt(block);
        }
    }

    private void startAt(AppliedBlock base) {
        history.startAt(base);
        homes = Homes.of(base.state());
        last = base.header();
    }

    /** With no move's row at hand, it takes any shard with a new home for one of this group's, unless the homes say otherwise. */
    private void takeWithoutState(Blocks.Block block) {
        long stamp = block.header().stamp();
        // That is the first of all rows.
        Changes.Cursor row = block.changes().cursor();
        if (row.next() && Arrays.equals(row.key(), Deployment.key())) {
            Homes before = homes;
            homes = Deployment.of(row.value()).homes();
            homes.moved().forEach((shard, home) -> {
                boolean came = home.group() == node.group();
                int from = before.groupOf(shard, LoanHistory.UNKNOWN_PEER);
                if (home.epoch() != before.epochOf(shard)
                        && (came || from == node.group() || from == LoanHistory.UNKNOWN_PEER)) {
                    history.moved(shard, came ? from : home.group(), stamp);
                }
            });
        }
        history.add(block.changes(), stamp);
        last = block.header();
    }
}
