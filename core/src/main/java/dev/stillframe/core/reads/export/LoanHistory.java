package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.lent.Amendment;
import dev.stillframe.core.group.lent.Loan;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Which rows' new values have lately passed between this group and each other one. If that group loses its last blocks, these are
 * the rows of the atomic updates that it has torn. It is worked out from certified blocks, and kept only in memory.
 *
 * <p>The group with the most rows gives way. So the last rows of one that is down stay, however long the others go on.
 */
final class LoanHistory {
    private static final int ROW_OVERHEAD_BYTES = 64;

    /** It does not see the loans from before its first block. Unless a group is down, they have long ended after this. */
    private static final long EARLIER_LOANS_MICROS = 10_000_000;

    /**
     * A changed row. The other group committed or took in its value in a block between the two stamps.
     *
     * @param own whether it is this group's row, which the other had borrowed
     */
    record Crossing(byte[] row, boolean own, long lentAt, long backAt) {
        /** A loan that outlasts the lost time is settled as after any crash. */
        boolean mayBeTornBy(LostTime lost) {
            return (lentAt > lost.after() && lentAt <= lost.until())
                    || (backAt > lost.after() && backAt <= lost.until());
        }
    }

    private record Open(int peer, byte[] row, long lentAt) {}

    private static final class Peer {
        final ArrayDeque<Crossing> crossings = new ArrayDeque<>();
        long bytes;
        long forgottenUntil;
    }

    private final LongSupplier mostBytes;
    private final Map<Integer, Peer> peers = new TreeMap<>();

    // By their keys in the state, which bounds them.
    private final Map<ByteBuffer, Open> marks = new HashMap<>();
    private final Map<ByteBuffer, Open> amendments = new HashMap<>();

    private long since = Long.MAX_VALUE;
    private long bytes;

    LoanHistory(LongSupplier mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Goes on after blocks that it has not seen. */
    void startAt(AppliedBlock base) {
        marks.clear();
        amendments.clear();
        since = base.height() == 0 ? 0 : base.stamp() + EARLIER_LOANS_MICROS;
    }

    /** Takes each block that has a mark or an amendment. */
    void add(AppliedBlock block) {
        Map<ByteBuffer, Open> returned = new HashMap<>();
        for (Changes.Cursor row = block.changes().cursor(); row.next(); ) {
            long table =
                    row.keyLength() < Long.BYTES ? 0 : new Decoder(row.buffer(), row.keyOffset(), Long.BYTES).i64();
            if (table == Loan.MARKS) {
                // A row may come back and be lent again in one block.
                ByteBuffer key = ByteBuffer.wrap(row.key());
                Open ended = row.isDelete() ? marks.remove(key) : marks.put(key, markOf(key.array(), row));
                if (ended != null) {
                    returned.put(ByteBuffer.wrap(ended.row()), ended);
                }
            } else if (table == Amendment.TABLE && row.isDelete()) {
                Open taken = amendments.remove(ByteBuffer.wrap(row.key()));
                if (taken != null) {
                    keep(taken, false, block.stamp());
                }
            } else if (table == Amendment.TABLE) {
                byte[] key = row.key();
                Amendment made = Amendment.of(key, valueOf(row));
                amendments.put(ByteBuffer.wrap(key), new Open(made.lender(), made.row(), made.stamp()));
            }
        }
        for (Changes.Cursor row = block.changes().cursor(); !returned.isEmpty() && row.next(); ) {
            Open changed = returned.remove(ByteBuffer.wrap(row.key()));
            if (changed != null) {
                keep(changed, true, block.stamp());
            }
        }
        makeRoom();
    }

    /** Whether it has seen, and still remembers, all of a group's lost time. */
    boolean covers(int group, LostTime lost) {
        Peer peer = peers.get(group);
        return since <= lost.after() && (peer == null || peer.forgottenUntil <= lost.after());
    }

    List<Crossing> tornBy(int group, LostTime lost) {
        Stream<Crossing> owed = amendments.values().stream()
                .filter(open -> open.peer() == group)
                .map(open -> new Crossing(open.row(), false, open.lentAt(), Long.MAX_VALUE));
        return Stream.concat(peers.getOrDefault(group, new Peer()).crossings.stream(), owed)
                .filter(crossing -> crossing.mayBeTornBy(lost))
                .toList();
    }

    private static Open markOf(byte[] key, Changes.Cursor mark) {
        byte[] row = Arrays.copyOfRange(key, Long.BYTES, key.length);
        Loan loan = Loan.ofMark(row, valueOf(mark));
        return new Open(loan.borrower(), row, loan.stamp());
    }

    private static Decoder valueOf(Changes.Cursor row) {
        return new Decoder(row.buffer(), row.valueOffset(), row.valueLength());
    }

    private void keep(Open loan, boolean own, long stamp) {
        Peer peer = peers.computeIfAbsent(loan.peer(), _ -> new Peer());
        peer.crossings.add(new Crossing(loan.row(), own, loan.lentAt(), stamp));
        peer.bytes += ROW_OVERHEAD_BYTES + loan.row().length;
        bytes += ROW_OVERHEAD_BYTES + loan.row().length;
    }

    /** It takes a sixteenth at a time, so that most blocks need no search. */
    private void makeRoom() {
        while (bytes > mostBytes.getAsLong()) {
            Peer largest = Collections.max(peers.values(), Comparator.comparingLong(peer -> peer.bytes));
            bytes -= largest.bytes;
            for (long keptBytes = largest.bytes * 15 / 16; largest.bytes > keptBytes; ) {
                Crossing oldest = largest.crossings.remove();
                largest.bytes -= ROW_OVERHEAD_BYTES + oldest.row().length;
                largest.forgottenUntil = oldest.backAt();
            }
            bytes += largest.bytes;
        }
    }
}
