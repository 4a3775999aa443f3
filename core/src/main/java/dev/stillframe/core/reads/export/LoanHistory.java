package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.lent.Amendment;
import dev.stillframe.core.group.lent.Borrowers;
import dev.stillframe.core.group.lent.Loan;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which rows' new values have lately passed between this group and each other one. If that group loses its last blocks, these are
 * the rows of the atomic updates that it has torn. It is worked out from certified blocks, which {@link KeptLoans} gives it.
 *
 * <p>The group with the most rows gives way. So the last rows of one that is down stay, however long the others go on.
 */
final class LoanHistory {
    private static final int ROW_OVERHEAD_BYTES = 64;
    private static final int MOST_SPANS = 16;

    /** Stands for any group, such as the lender of an amendment from before its first block. */
    static final int UNKNOWN_PEER = Topology.NO_GROUP;

    /**
     * A changed row. The other group committed or took in its value in a block between the two stamps.
     *
     * @param own whether it is this group's row, which the other had borrowed
     */
    record Crossing(byte[] row, boolean own, long lentAt, long backAt) {
        static Crossing read(Decoder in) {
            return new Crossing(in.bytes(), in.bool(), in.i64(), in.i64());
        }

        void write(Encoder out) {
            out.bytes(row).bool(own).i64(lentAt).i64(backAt);
        }

        /** A loan that outlasts the lost time is settled as after any crash. */
        boolean mayBeTornBy(LostTime lost) {
            return (lentAt > lost.after() && lentAt <= lost.until())
                    || (backAt > lost.after() && backAt <= lost.until());
        }
    }

    private record MovedShard(int peer, String shard) {}

    /** The stamps of the first and last of some moves of a shard to or from one group. Only the oldest span has more than one. */
    private record Span(long first, long last) {}

    private record Open(int peer, byte[] row, long lentAt) {
        static Open read(Decoder in) {
            return new Open(in.i32(), in.bytes(), in.i64());
        }

        void write(Encoder out) {
            out.i32(peer).bytes(row).i64(lentAt);
        }
    }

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

    /** The borrowings that have lasted since before its first block. Their marks may lie on disk, so it does not read them. */
    private final Set<Borrowers.Borrowing> unseen = new HashSet<>();

    private final Map<MovedShard, ArrayDeque<Span>> moves = new HashMap<>();

    /** When this replica first knew each removed group to be gone. That group's own history went with it. */
    private final Map<Integer, Long> goneAt = new TreeMap<>();

    private long since = Long.MAX_VALUE;
    private long bytes;

    LoanHistory(LongSupplier mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Goes on after blocks that it has not seen. */
    void startAt(AppliedBlock base) {
        marks.clear();
        amendments.clear();
        unseen.clear();
        unseen.addAll(Borrowers.all(base.state()));
        since = base.height() == 0 ? 0 : base.stamp();
    }

    /** A shard takes along its half of each atomic update that ran within one group, for which no row was lent. */
    void moved(String shard, int peer, long stamp) {
        ArrayDeque<Span> spans = moves.computeIfAbsent(new MovedShard(peer, shard), _ -> new ArrayDeque<>());
        spans.add(new Span(stamp, stamp));
        if (spans.size() > MOST_SPANS) {
            spans.addFirst(new Span(spans.remove().first(), spans.remove().last()));
        }
    }

    void noteRemovals(Topology topology, long now) {
        removedFrom(topology).forEach(group -> goneAt.putIfAbsent(group, now));
    }

    /** Takes the changes of at least each block that has a mark or an amendment. */
    void add(Changes changes, long stamp) {
        Map<ByteBuffer, List<Open>> returned = new HashMap<>();
        List<Borrowers.Borrowing> over = new ArrayList<>();
        for (Changes.Cursor row = changes.cursor(); row.next(); ) {
            long table =
                    row.keyLength() < Long.BYTES ? 0 : new Decoder(row.buffer(), row.keyOffset(), Long.BYTES).i64();
            if (!unseen.isEmpty() && row.isDelete() && Borrowers.isKeyAt(row.buffer(), row.keyOffset())) {
                over.add(Borrowers.Borrowing.of(row.key()));
            } else if (table == Loan.MARKS) {
                // A row may come back and be lent again in one block.
                ByteBuffer key = ByteBuffer.wrap(row.key());
                Open ended = row.isDelete() ? marks.remove(key) : marks.put(key, markOf(key.array(), row));
                List<Open> loans = ended != null ? List.of(ended) : unseenLoansAt(key.array());
                if (!loans.isEmpty()) {
                    returned.put(ByteBuffer.wrap(loans.getFirst().row()), loans);
                }
            } else if (table == Amendment.TABLE && row.isDelete()) {
                Open taken = amendments.remove(ByteBuffer.wrap(row.key()));
                keep(taken != null ? taken : new Open(UNKNOWN_PEER, Amendment.rowOf(row.key()), since), false, stamp);
            } else if (table == Amendment.TABLE) {
                byte[] key = row.key();
                Amendment made = Amendment.of(key, valueOf(row));
                amendments.put(ByteBuffer.wrap(key), new Open(made.lender(), made.row(), made.stamp()));
            }
        }
        for (Changes.Cursor row = changes.cursor(); !returned.isEmpty() && row.next(); ) {
            for (Open changed :
                    Objects.requireNonNullElse(returned.remove(ByteBuffer.wrap(row.key())), List.<Open>of())) {
                keep(changed, true, stamp);
            }
        }
        over.forEach(unseen::remove);
        makeRoom();
    }

    /** One that another thread may {@link #write}. */
    LoanHistory copy() {
        var copy = new LoanHistory(mostBytes);
        peers.forEach((group, peer) -> {
            Peer same = new Peer();
            same.crossings.addAll(peer.crossings);
            same.forgottenUntil = peer.forgottenUntil;
            copy.peers.put(group, same);
        });
        copy.marks.putAll(marks);
        copy.amendments.putAll(amendments);
        copy.unseen.addAll(unseen);
        moves.forEach((shard, spans) -> copy.moves.put(shard, spans.clone()));
        copy.goneAt.putAll(goneAt);
        copy.since = since;
        return copy;
    }

    void write(Encoder out) {
        out.i64(since);
        out.list(
                peers.entrySet(),
                (peer, _) -> out.i32(peer.getKey())
                        .i64(peer.getValue().forgottenUntil)
                        .list(peer.getValue().crossings, Crossing::write));
        for (Map<ByteBuffer, Open> open : List.of(marks, amendments)) {
            out.list(
                    open.entrySet(),
                    (each, _) -> each.getValue().write(out.bytes(each.getKey().array())));
        }
        out.list(unseen, (borrowing, _) -> out.bytes(borrowing.key()));
        out.list(
                moves.entrySet(),
                (move, _) -> out.i32(move.getKey().peer())
                        .string(move.getKey().shard())
                        .list(
                                move.getValue(),
                                (span, _) -> out.i64(span.first()).i64(span.last())));
        out.list(goneAt.entrySet(), (gone, _) -> out.i32(gone.getKey()).i64(gone.getValue()));
    }

    /** For one that is still empty. */
    void read(Decoder in) {
        since = in.i64();
        for (int left = in.count(); left > 0; left--) {
            Peer peer = peers.computeIfAbsent(in.i32(), _ -> new Peer());
            peer.forgottenUntil = in.i64();
            in.list(Crossing::read).forEach(crossing -> keep(peer, crossing));
        }
        for (Map<ByteBuffer, Open> open : List.of(marks, amendments)) {
            for (int left = in.count(); left > 0; left--) {
                open.put(ByteBuffer.wrap(in.bytes()), Open.read(in));
            }
        }
        unseen.addAll(in.list(_ -> Borrowers.Borrowing.of(in.bytes())));
        for (int left = in.count(); left > 0; left--) {
            moves.put(
                    new MovedShard(in.i32(), in.string()),
                    new ArrayDeque<>(in.list(_ -> new Span(in.i64(), in.i64()))));
        }
        for (int left = in.count(); left > 0; left--) {
            goneAt.put(in.i32(), in.i64());
        }
        makeRoom();
    }

    /** Whether it has seen, and still remembers, all of a group's lost time. */
    boolean covers(int group, LostTime lost) {
        return since <= lost.after() && peersFor(group).allMatch(peer -> peer.forgottenUntil <= lost.after());
    }

    /** The shards that may have moved between this group and one of some others in a lost time. */
    List<String> movedIn(IntPredicate groups, LostTime lost) {
        return moves.entrySet().stream()
                .filter(move -> (move.getKey().peer() == UNKNOWN_PEER
                                || groups.test(move.getKey().peer()))
                        && move.getValue().stream()
                                .anyMatch(span -> span.last() > lost.after() && span.first() <= lost.until()))
                .map(move -> move.getKey().shard())
                .distinct()
                .sorted()
                .toList();
    }

    /** The removed groups that are not known to have been gone before a lost time. */
    List<String> removedSince(LostTime lost, Topology topology) {
        return removedFrom(topology)
                .filter(group -> goneAt.getOrDefault(group, Long.MAX_VALUE) >= lost.after())
                .mapToObj(Topology::groupName)
                .toList();
    }

    List<Crossing> tornBy(int group, LostTime lost) {
        Stream<Crossing> owed = amendments.values().stream()
                .filter(open -> open.peer() == group)
                .map(open -> new Crossing(open.row(), false, open.lentAt(), Long.MAX_VALUE));
        return Stream.concat(peersFor(group).flatMap(peer -> peer.crossings.stream()), owed)
                .filter(crossing -> crossing.mayBeTornBy(lost))
                .toList();
    }

    private Stream<Peer> peersFor(int group) {
        return Stream.of(group, UNKNOWN_PEER).flatMap(peer -> Stream.ofNullable(peers.get(peer)));
    }

    private static IntStream removedFrom(Topology topology) {
        return IntStream.range(0, topology.groupBound()).filter(topology::hasRemoved);
    }

    /** The loans that a mark's key may have held since before the first block. */
    private List<Open> unseenLoansAt(byte[] key) {
        if (unseen.isEmpty()) {
            return List.of();
        }
        byte[] row = Arrays.copyOfRange(key, Long.BYTES, key.length);
        return unseen.stream()
                .filter(borrowing -> borrowing.table() == StateKeys.tableOf(row))
                .map(borrowing -> new Open(borrowing.group(), row, since))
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
        keep(peers.computeIfAbsent(loan.peer(), _ -> new Peer()), new Crossing(loan.row(), own, loan.lentAt(), stamp));
    }

    private void keep(Peer peer, Crossing crossing) {
        peer.crossings.add(crossing);
        peer.bytes += ROW_OVERHEAD_BYTES + crossing.row().length;
        bytes += ROW_OVERHEAD_BYTES + crossing.row().length;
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
