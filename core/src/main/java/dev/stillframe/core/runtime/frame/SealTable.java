package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest seal and {@link Attestation} that this node knows of each group. Each is a fact that only a later one replaces, so
 * tables may travel by any way, in any order, and no promise depends on who passed them on.
 */
final class SealTable {
    /** A group that is this far behind the newest seal lags. It is more than an idle group's step. */
    static final long LAG_MICROS = 2 * Seals.IDLE_MICROS;

    static final long STRAGGLER_MICROS = 10_000;

    /** It is more than a seal may take by way of two hubs that are in no hurry. */
    private static final long LATE_MICROS = 80_000;

    private final Node node;
    private final Leaders leaders;
    private final long[] sealed;
    /** By group, its seal or else a later stamp that a {@link Summary} says it has sealed. That may be no block's. */
    private final long[] reached;

    // By group, its named seal. A shared node has a table for each replica, and an object for each row would seldom be
    // in the cache.
    private final long[] names;
    private final long[] namedStamps;

    private final Attestation[] attestations;

    /** The groups that the last bulletin had rows of. */
    private final BitSet listed = new BitSet();

    private final Eras eras;
    final FormerSeals former;
    private final Delayed aRoundAgo = new Delayed();
    private final Delayed aWhileAgo = new Delayed();

    /** A group whose attestation is below this is a straggler, and one whose seal is below the other is late. */
    private long promptThreshold;

    private long lateThreshold;
    /** The newest frame that half of the groups' attestations have reached, and whether an attestation has passed it since it was found. */
    private long middleHigh;

    private boolean middlePassed;

    private long newest;
    private long steadyFrom;
    private long wanted;
    private long othersWanted;
    private long crowdedUntil;
    private long sealChanges;
    private long otherChanges;
    private @Nullable Bulletin whole;
    private long wholeVersion;
    private long roundsVersion = -1;
    private long coveredByAll;
    private long oldest;
    private @Nullable Summary summary;
    /** The groups that it does not hold for. */
    private List<Integer> exceptions = List.of();

    private long summaryVersion = -1;

    SealTable(Node node, Leaders leaders, Eras eras) {
        this.node = node;
        this.leaders = leaders;
        this.sealed = new long[node.settings().groupRoom()];
        this.reached = new long[sealed.length];
        this.names = new long[sealed.length];
        this.namedStamps = new long[sealed.length];
        this.attestations = new Attestation[sealed.length];
        Arrays.fill(attestations, Attestation.NONE);
        this.eras = eras;
        this.former = new FormerSeals(node, node::now);
    }

    /** Notes which groups have fallen behind by now. */
    void turn() {
        findMiddle();
        long threshold = aRoundAgo.follow(middleHigh, node.now(), STRAGGLER_MICROS);
        roundsVersion = threshold == promptThreshold ? roundsVersion : -1;
        promptThreshold = threshold;
        lateThreshold = aWhileAgo.follow(newest, node.now(), LATE_MICROS);
    }

    /** A few groups that cut more often than the rest must not make stragglers of those. */
    private void findMiddle() {
        while (middlePassed) {
            int ahead = 0;
            long least = Long.MAX_VALUE;
            for (int group = node.topology().groupBound() - 1; group >= 0; group--) {
                if (attestations[group].high() > middleHigh) {
                    ahead++;
                    least = Math.min(least, attestations[group].high());
                }
            }
            middlePassed = 2 * ahead >= node.topology().groupCount();
            middleHigh = middlePassed ? least : middleHigh;
        }
    }

    /** An attestation below this trails most others by so long that other groups' news no longer waits for it. */
    long promptThreshold() {
        return promptThreshold;
    }

    long lateThreshold() {
        return lateThreshold;
    }

    /** Takes a seal from a feed. It shows who is late when no hub does, and is no news to pass on. */
    void fed(int group, long stamp) {
        raise(group, stamp);
        sealed[group] = Math.max(sealed[group], stamp);
    }

    private void reach(int group, long stamp) {
        if (stamp > reached[group]) {
            raise(group, stamp);
            sealChanges++;
        }
    }

    private void raise(int group, long stamp) {
        former.noteSilence(group, sealed[group], stamp - reached[group]);
        reached[group] = Math.max(reached[group], stamp);
        steadyFrom = stamp - newest > FormerSeals.SILENCE_MICROS ? stamp : steadyFrom;
        newest = Math.max(newest, stamp);
    }

    /** The first seal after the last silence of all groups, as far as this node has heard. */
    long steadyFrom() {
        return steadyFrom;
    }

    boolean isLate(int group) {
        return reached[group] < lateThreshold;
    }

    /** The frame that the attestations of all these groups cover, but for stragglers, or 0 if all are. */
    long coveredBy(List<Integer> groups) {
        long least = Long.MAX_VALUE;
        for (int group : groups) {
            long high = attestations[group].high();
            least = high < promptThreshold ? least : Math.min(least, high);
        }
        return least == Long.MAX_VALUE ? 0 : least;
    }

    long sealed(int group) {
        return sealed[group];
    }

    long reached(int group) {
        return reached[group];
    }

    NamedSeal named(int group) {
        return new NamedSeal(names[group], namedStamps[group]);
    }

    Attestation attestation(int group) {
        return attestations[group];
    }

    Attestation[] copyOfAttestations() {
        return Arrays.copyOf(attestations, node.topology().groupBound());
    }

    /** The latest seal of any group. */
    long newest() {
        return newest;
    }

    /** The stamp that every group should reach, with empty blocks if need be. */
    long wanted() {
        return wanted;
    }

    /** The part of that which came in bulletins, and so is already on its way to all. */
    long othersWanted() {
        return othersWanted;
    }

    /** Grows with every change. */
    long version() {
        return sealChanges + otherChanges + leaders.version();
    }

    /** Grows with every new seal. */
    long sealVersion() {
        return sealChanges;
    }

    boolean isLagging(int group) {
        return reached[group] < newest - LAG_MICROS;
    }

    long coveredByAll() {
        refreshRounds();
        return coveredByAll;
    }

    /** The earliest seal of any group, also of one that lags. */
    long oldest() {
        refreshRounds();
        return oldest;
    }

    private void refreshRounds() {
        long version = sealChanges + otherChanges + node.topology().epoch();
        if (version != roundsVersion) {
            roundsVersion = version;
            List<Integer> groups = node.topology().groupNumbers();

            coveredByAll = coveredBy(groups);
            oldest = newest;
            for (int group : groups) {
                oldest = Math.min(oldest, reached[group]);
            }
        }
    }

    void seal(int group, long stamp) {
        if (stamp > sealed[group]) {
            raise(group, stamp);
            sealed[group] = stamp;
            sealChanges++;
        }
    }

    void name(int group, NamedSeal heard) {
        seal(group, heard.stamp());
        NamedSeal known = named(group);
        boolean later = heard.stamp() > known.stamp();
        if (later) {
            names[group] = heard.name();
            namedStamps[group] = heard.stamp();
            whole = null;
        }
        if (heard.name() != known.name()) {
            former.noteOtherName(group, later ? known : heard);
        }
    }

    void add(int group, Attestation attestation) {
        if (attestation.isAfter(attestations[group])) {
            attestations[group] = attestation.following(attestations[group]);
            middlePassed |= attestation.high() > middleHigh;
            reach(group, attestation.high());
            otherChanges++;
        }
    }

    /** Until when, by the cluster clock, some group has so many updates that all cut their blocks less often. */
    long crowdedUntil() {
        return crowdedUntil;
    }

    void crowd(long until) {
        crowdedUntil = Math.max(crowdedUntil, until);
    }

    void want(long stamp) {
        if (stamp > wanted) {
            wanted = stamp;
            otherChanges++;
        }
    }

    Bulletin whole() {
        long version = version() + eras.stored() + eras.inUse().id();
        if (whole == null || wholeVersion != version) {
            whole = rowsOf(node.topology().groupNumbers());
            wholeVersion = version;
        }
        return whole;
    }

    /** These groups' rows, and those of any that a summary of the others leaves out. */
    Bulletin summedUpBut(List<Integer> groups) {
        Topology topology = node.topology();
        long version = sealChanges + otherChanges + topology.epoch();
        if (version != summaryVersion) {
            summaryVersion = version;
            Summary ofMost = Summary.of(topology, eras.inUse().id(), this::reached, this::attestation);
            summary = ofMost;
            exceptions = topology.groupNumbers().stream()
                    .filter(group -> ofMost == null || !ofMost.holdsFor(reached[group], attestations[group]))
                    .toList();
        }
        return summary == null
                ? whole()
                : encode(
                        Stream.concat(groups.stream(), exceptions.stream())
                                .distinct()
                                .toList(),
                        summary);
    }

    Bulletin rowsOf(List<Integer> groups) {
        return encode(groups, null);
    }

    private Bulletin encode(List<Integer> groups, @Nullable Summary ofOthers) {
        Encoder out = new Encoder(96 + 28 * groups.size());
        eras.inUse().write(out);
        out.i64(eras.stored()).i64(wanted).i64(crowdedUntil).i64(newest).varint(groups.size());
        for (int group : groups) {
            out.varint(group)
                    .varint(node.topology().replicaOf(leaders.node(group)))
                    .varint(leaders.term(group))
                    .varint(newest - reached[group])
                    .varint(reached[group] - sealed[group])
                    .i64(names[group])
                    .varint(sealed[group] - namedStamps[group]);
            attestations[group].write(out, reached[group], eras.inUse().id());
        }
        former.write(out);
        out.bool(ofOthers != null);
        if (ofOthers != null) {
            ofOthers.write(out, eras.inUse().id());
        }
        return new Bulletin(out.toBytes());
    }

    /** Takes in a {@link Bulletin}, and returns false if its summary builds on rows that this node has missed. */
    boolean merge(Decoder in) {
        Topology topology = node.topology();
        Era era = Era.read(in);
        eras.hear(era, in.i64());
        othersWanted = Math.max(othersWanted, in.i64());
        want(othersWanted);
        crowd(in.i64());
        long base = in.i64();
        listed.clear();
        for (int left = in.count(); left > 0; left--) {
            int group = in.below(Topology.MOST_GROUPS);
            int leader = in.below(Topology.MOST_REPLICAS);
            long term = in.varint();
            long reach = base - in.varint();
            long stamp = reach - in.varint();
            var lastNamed = new NamedSeal(in.i64(), stamp - in.varint());
            if (lastNamed.stamp() > stamp || stamp > reach) {
                throw new MalformedException("a named seal lies beyond its group's newest");
            }
            Attestation attestation = Attestation.read(in, reach, era.id());
            if (topology.hasGroup(group)) {
                if (term >= leaders.term(group)) {
                    leaders.learn(topology.node(group, leader), term);
                }
                listed.set(group);
                seal(group, stamp);
                name(group, lastNamed);
                reach(group, reach);
                add(group, attestation);
            }
        }
        former.read(in);
        return !in.bool() || mergeUnlisted(Summary.read(in, era.id()));
    }

    private boolean mergeUnlisted(Summary ofOthers) {
        Topology topology = node.topology();
        if (ofOthers.epoch() != topology.epoch()) {
            return false;
        }
        boolean complete = true;
        for (int group = listed.nextClearBit(0);
                group < topology.groupBound();
                group = listed.nextClearBit(group + 1)) {
            Attestation extended = topology.hasGroup(group) ? ofOthers.extend(attestations[group]) : null;
            if (extended != null) {
                reach(group, ofOthers.floor());
                add(group, extended);
            }
            complete &= extended != null || !topology.hasGroup(group);
        }
        return complete;
    }
}
