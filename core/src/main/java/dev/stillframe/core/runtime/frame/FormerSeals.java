package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The last seal that this node knew of each group that has just renamed its history, or ended a silence. Its bulletins repeat that
 * for a while. If the group came back on old disks, it has no such block, and its new seals would otherwise wipe out the only sign
 * of that. A machine that was put back with its memory keeps the name, and only the silence shows it.
 */
public final class FormerSeals {
    /** The least distance between two seals that counts as a silence. */
    public static final long SILENCE_MICROS = 4 * Seals.IDLE_MICROS;

    private static final long TOLD_MICROS = 3_000_000;
    private static final int MOST_FOR_EACH_GROUP = 8;

    /** What a node knows may have to be passed on by its hub and the next, as the group's new seals were. */
    private static final int HUB_HOPS = 2;

    /** Whoever lacks an earlier seal of one name lacks the later too, so a name has one subject. Each seal with no name has its own. */
    private record Subject(int group, long name, long unnamedStamp) {
        Subject(int group, NamedSeal seal) {
            this(group, seal.name(), seal.isNamed() ? 0 : seal.stamp());
        }
    }

    /** @param hops how many more nodes in a row should repeat it */
    private record Telling(long stamp, int hops, long until) {}

    private final Node node;
    private final LongSupplier now;

    /** In the order in which they expire. After one silence, every bulletin names every group, so nothing may search this. */
    private final SequencedMap<Subject, Telling> ended = new LinkedHashMap<>();

    /** Those of another name that no bulletin has carried, to or from here. This node may be the only one that knows them. */
    private final Set<Subject> untold = new HashSet<>();

    private Consumer<NamedSeal> listener = _ -> {};

    FormerSeals(Node node, LongSupplier now) {
        this.node = node;
        this.now = now;
    }

    /** The listener gets those of this node's own group. */
    void listen(Consumer<NamedSeal> ofOwnGroup) {
        listener = ofOwnGroup;
    }

    /** {@code gapMicros} is how far the group is now known to have come beyond what was known. */
    void noteSilence(int group, long sealBefore, long gapMicros) {
        if (sealBefore > 0 && gapMicros > SILENCE_MICROS) {
            note(group, new NamedSeal(NamedSeal.UNNAMED, sealBefore));
        }
    }

    /** Takes the earlier of two seals whose names differ. */
    void noteOtherName(int group, NamedSeal earlier) {
        if (earlier.isNamed()) {
            note(group, earlier);
            if (holds(group, earlier)) {
                untold.add(new Subject(group, earlier));
            }
        }
    }

    boolean hasUntold() {
        return !untold.isEmpty();
    }

    void note(int group, NamedSeal seal) {
        forgetOld();
        // Each node may have seen a silence begin at another seal, so there is no room to pass on every voter's.
        hear(group, seal, 1 + (seal.isNamed() || node.topology().isNonVoting(node.self()) ? HUB_HOPS : 0));
    }

    void write(Encoder out) {
        forgetOld();
        untold.clear();
        out.varint(ended.size());
        ended.forEach((subject, telling) -> out.varint(subject.group())
                .i64(subject.name())
                .i64(telling.stamp())
                .varint(telling.hops()));
    }

    void read(Decoder in) {
        forgetOld();
        for (int left = in.count(); left > 0; left--) {
            int group = in.below(Topology.MOST_GROUPS);
            var seal = new NamedSeal(in.i64(), in.i64());
            if (hasUntold() && holds(group, seal)) {
                untold.remove(new Subject(group, seal));
            }
            hear(group, seal, in.below(HUB_HOPS + 1));
        }
    }

    private boolean holds(int group, NamedSeal seal) {
        Telling known = ended.get(new Subject(group, seal));
        return known != null && known.stamp() == seal.stamp();
    }

    private void hear(int group, NamedSeal seal, int hops) {
        if (node.settings().hasGroup() && group == node.group()) {
            listener.accept(seal);
        } else if (hops > 0) {
            var subject = new Subject(group, seal);
            Telling known = ended.get(subject);
            if (known == null || known.stamp() < seal.stamp()) {
                forget(subject);
                if (ended.size() < MOST_FOR_EACH_GROUP * node.topology().groupCount()) {
                    ended.put(subject, new Telling(seal.stamp(), hops - 1, now.getAsLong() + TOLD_MICROS));
                }
            }
        }
    }

    private void forgetOld() {
        while (!ended.isEmpty()
                && now.getAsLong() > ended.firstEntry().getValue().until()) {
            forget(ended.firstEntry().getKey());
        }
    }

    private void forget(Subject subject) {
        ended.remove(subject);
        untold.remove(subject);
    }
}
