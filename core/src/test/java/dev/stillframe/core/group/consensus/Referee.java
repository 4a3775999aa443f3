package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Checks Raft's safety after every turn of every replica, from its public face alone. */
final class Referee {
    /** An entry, and the term of the replica that first knew it to be committed. */
    private record Committed(long term, byte[] payload, long inTerm) {}

    private final List<Committed> committed = new ArrayList<>();
    private final Map<Long, Raft> leaders = new HashMap<>();
    private final IdentityHashMap<Raft, Long> checkedIndex = new IdentityHashMap<>();
    private final IdentityHashMap<Raft, Integer> committedAtStart = new IdentityHashMap<>();
    private boolean dismissed;
    private long blocksProposed;
    private long newestCommittedBlock;

    /** Stops checking, for a test that breaks Raft's assumptions on purpose. */
    void dismiss() {
        dismissed = true;
    }

    byte[] nextBlock() {
        return new Encoder().i64(++blocksProposed).toBytes();
    }

    long blocksProposed() {
        return blocksProposed;
    }

    long newestCommittedBlock() {
        return newestCommittedBlock;
    }

    int elections() {
        return leaders.size();
    }

    /** Accepts the loss of what was committed after {@code index}, as an operator's override does. */
    void forgetAfter(long index) {
        committed.subList((int) index, committed.size()).clear();
        committedAtStart.replaceAll((_, count) -> Math.min(count, committed.size()));
    }

    void started(Raft raft) {
        committedAtStart.put(raft, committed.size());
    }

    void inspect(Raft raft) {
        if (dismissed) {
            return;
        }
        long from = Math.max(checkedIndex.getOrDefault(raft, 0L) + 1, raft.firstIndex());
        for (long index = from; index <= raft.commitIndex(); index++) {
            if (index == committed.size() + 1) {
                byte[] payload = raft.payload(index);
                committed.add(new Committed(raft.termAt(index), payload, raft.term()));
                newestCommittedBlock = payload.length == 0 ? newestCommittedBlock : new Decoder(payload).i64();
            }
            require(holds(raft, index), "two entries were committed at one index");
        }
        checkedIndex.put(raft, raft.commitIndex());
        require(
                !raft.joined() || raft.commitIndex() >= committedAtStart.get(raft),
                "a replica joined without what was committed before its start");
    }

    void inspectLeader(Raft raft) {
        if (raft.isLeader() && !dismissed) {
            require(leaders.put(raft.term(), raft) == null, "a term was won twice");
            for (long index = raft.firstIndex(); index <= committed.size(); index++) {
                require(
                        committed.get((int) index - 1).inTerm >= raft.term() || holds(raft, index),
                        "a leader lacks an entry that was committed in an earlier term");
            }
        }
    }

    private boolean holds(Raft raft, long index) {
        Committed entry = committed.get((int) index - 1);
        return index <= raft.lastIndex()
                && raft.termAt(index) == entry.term
                && Arrays.equals(raft.payload(index), entry.payload);
    }

    private static void require(boolean condition, String violation) {
        if (!condition) {
            throw new AssertionError(violation);
        }
    }
}
