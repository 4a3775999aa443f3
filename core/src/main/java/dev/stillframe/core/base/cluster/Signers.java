package dev.stillframe.core.base.cluster;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Who could sign which frames. The controller and {@code replace} write it, and only a
 * verifier's verdict depends on it.
 *
 * @param voters one for each number of votes that the groups have had, oldest first, or none if that has never changed
 * @param keyStarts for keys that came later than the cluster, in hexadecimal, the first frame that each may sign
 * @param keyEnds for keys that have left, the last
 * @param oldProofsUntil the last frame that a proof which names no epoch may have, or 0 if the cluster never gave one
 * @param formerSizes what such proofs are judged by
 * @param retiringUntil the last frame for the keys and voters that a change of the epoch has retired, until its command notes their
 *     end. It is 0 if no command has said
 * @param keyLimits the same for each key that a replacement has retired, so that no other command moves it
 */
public record Signers(
        List<Voters> voters,
        Map<String, Long> keyStarts,
        Map<String, Long> keyEnds,
        long oldProofsUntil,
        List<FormerSize> formerSizes,
        long retiringUntil,
        Map<String, Long> keyLimits) {
    /** An end that has yet to come. */
    public static final long OPEN = Long.MAX_VALUE;

    public static final Signers NONE = new Signers(List.of(), Map.of(), Map.of(), 0, List.of(), 0, Map.of());

    /** Covers the difference between nodes' clocks, and frames that run ahead of them. */
    public static final long FRAME_MARGIN_MICROS = 2_000_000;

    /** How long a change may take to come into effect, before a verifier refuses what the old keys go on signing. */
    public static final long RETIRING_MICROS = 30_000_000;

    /** A key that has its end needs no limit. */
    public Signers {
        var open = new HashMap<>(keyLimits);
        open.keySet().removeAll(keyEnds.keySet());
        keyLimits = Map.copyOf(open);
    }

    /**
     * From {@code epoch} until the next entry's, the first {@code voting} replicas of each group vote.
     *
     * @param fromFrame the oldest frame that a read could still have when the epoch began
     * @param untilFrame no replica has signed a later one under these epochs
     */
    public record Voters(long epoch, int voting, long fromFrame, long untilFrame) {
        public int majority() {
            return voting / 2 + 1;
        }
    }

    /**
     * As releases 0.2.0 and 0.3.0 noted it: so many replicas may have certified a frame up to {@code untilStamp}.
     *
     * @param afterStamp for frames after this, no smaller majority can have. It is {@link #OPEN} unless the group shrank
     */
    public record FormerSize(int voting, long afterStamp, long untilStamp) {
        public int majority() {
            return voting / 2 + 1;
        }
    }

    /** The oldest frame that a read can have, when the slowest clock shows this. */
    public static long oldestFrameInUse(long clockMicros, Limits limits) {
        return Math.max(
                0,
                clockMicros
                        - limits.micros(Limit.STALENESS_MS)
                        - limits.micros(Limit.MAX_DEADLINE_MS)
                        - FRAME_MARGIN_MICROS);
    }

    /** The smallest size whose old disks could still return. One that an earlier release has outgrown already is beyond help. */
    public int fewestVotes(Topology now) {
        return Stream.concat(
                        votersUpTo(now).stream().map(Voters::voting),
                        formerSizes.stream().map(FormerSize::voting))
                .filter(size -> now.voting() <= NextEpoch.mostReplicasAfter(size))
                .reduce(now.voting(), Math::min);
    }

    /** These, and whatever else another account has noted. A frame that is noted here stays, and so does what only an upgrade notes. */
    public Signers and(Signers heard) {
        var byEpoch = new TreeMap<Long, Voters>();
        Stream.concat(voters.stream(), heard.voters.stream())
                .forEach(each -> byEpoch.merge(
                        each.epoch(),
                        each,
                        (own, other) -> own.untilFrame() == OPEN
                                ? new Voters(own.epoch(), own.voting(), own.fromFrame(), other.untilFrame())
                                : own));
        return new Signers(
                List.copyOf(byEpoch.values()),
                union(heard.keyStarts, keyStarts),
                union(heard.keyEnds, keyEnds),
                oldProofsUntil,
                formerSizes,
                Math.max(retiringUntil, heard.retiringUntil),
                laterOfEach(keyLimits, heard.keyLimits));
    }

    public static Signers read(Decoder in) {
        return new Signers(
                in.list(_ -> new Voters(in.i64(), in.below(Topology.MOST_REPLICAS + 1), in.i64(), in.i64())),
                readFrames(in),
                readFrames(in),
                in.i64(),
                in.list(_ -> new FormerSize(in.below(Topology.MOST_REPLICAS + 1), in.i64(), in.i64())),
                in.i64(),
                readFrames(in));
    }

    public void write(Encoder out) {
        out.list(
                voters,
                (each, to) -> to.i64(each.epoch())
                        .varint(each.voting())
                        .i64(each.fromFrame())
                        .i64(each.untilFrame()));
        writeFrames(keyStarts, out);
        writeFrames(keyEnds, out);
        out.i64(oldProofsUntil)
                .list(
                        formerSizes,
                        (each, to) ->
                                to.varint(each.voting()).i64(each.afterStamp()).i64(each.untilStamp()))
                .i64(retiringUntil);
        writeFrames(keyLimits, out);
    }

    private static Map<String, Long> readFrames(Decoder in) {
        return in.list(_ -> Map.entry(in.string(), in.i64())).stream()
                .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue, Math::min));
    }

    private static void writeFrames(Map<String, Long> frames, Encoder out) {
        out.list(
                new TreeMap<>(frames).entrySet(),
                (each, to) -> to.string(each.getKey()).i64(each.getValue()));
    }

    /** Every number of votes so far, with the present one last. */
    public List<Voters> votersUpTo(Topology now) {
        return voters.isEmpty() ? List.of(new Voters(0, now.voting(), 0, OPEN)) : voters;
    }

    /** Whether a public key was its node's at a frame. */
    public boolean counts(byte[] key, long frame) {
        return keyStarts.getOrDefault(nameOf(key), 0L) <= frame && frame <= keyEnds.getOrDefault(nameOf(key), OPEN);
    }

    /** Whether a key was made by a command that notes its start. None of those has signed a proof of an old format. */
    public boolean isNew(byte[] key) {
        return keyStarts.containsKey(nameOf(key));
    }

    public boolean hasEnd(byte[] key) {
        return keyEnds.containsKey(nameOf(key));
    }

    public boolean hasLimit(byte[] key) {
        return keyLimits.containsKey(nameOf(key));
    }

    /** Whether an earlier number of votes still lacks its end. */
    public boolean hasOpenVoters() {
        return voters.stream().filter(each -> each.untilFrame() == OPEN).count() > 1;
    }

    /** For the change from one topology to the next, whose voters may sign frames from {@code frame} on. */
    public Signers withVoters(Topology now, Topology next, long frame) {
        if (next.voting() == now.voting()) {
            return this;
        }
        var all = new ArrayList<>(votersUpTo(now));
        all.add(new Voters(next.epoch(), next.voting(), frame, OPEN));
        return new Signers(List.copyOf(all), keyStarts, keyEnds, oldProofsUntil, formerSizes, retiringUntil, keyLimits);
    }

    /** Ends all but the present number of votes, under which every group must have committed an entry. */
    public Signers withVotersEnded(long frame) {
        List<Voters> ended = voters.stream()
                .map(each -> each.equals(voters.getLast())
                        ? each
                        : new Voters(each.epoch(), each.voting(), each.fromFrame(), Math.min(each.untilFrame(), frame)))
                .toList();
        return new Signers(ended, keyStarts, keyEnds, oldProofsUntil, formerSizes, retiringUntil, keyLimits);
    }

    public Signers withKeysBegun(List<byte[]> keys, long frame) {
        return new Signers(
                voters, with(keyStarts, keys, frame), keyEnds, oldProofsUntil, formerSizes, retiringUntil, keyLimits);
    }

    public Signers withKeysEnded(List<byte[]> keys, long frame) {
        return new Signers(
                voters, keyStarts, with(keyEnds, keys, frame), oldProofsUntil, formerSizes, retiringUntil, keyLimits);
    }

    public Signers withRetiringUntil(long frame) {
        return new Signers(voters, keyStarts, keyEnds, oldProofsUntil, formerSizes, frame, keyLimits);
    }

    public Signers withKeysLimited(List<byte[]> keys, long frame) {
        return new Signers(
                voters,
                keyStarts,
                keyEnds,
                oldProofsUntil,
                formerSizes,
                retiringUntil,
                laterOfEach(keyLimits, with(Map.of(), keys, frame)));
    }

    /** A replacement that was refused leaves its key in use, with no limit. */
    public Signers withLimitsOnlyFor(List<byte[]> retired) {
        return new Signers(
                voters, keyStarts, keyEnds, oldProofsUntil, formerSizes, retiringUntil, only(retired, keyLimits));
    }

    /** Ends each key that has a limit there. The rest of these keys, and the former voters with no end, get {@link #retiringUntil}. */
    public Signers withProvisionalEnds(List<byte[]> keys) {
        var limited = new Signers(
                voters, keyStarts, union(keyLimits, keyEnds), oldProofsUntil, formerSizes, retiringUntil, Map.of());
        if (retiringUntil == 0) {
            return limited;
        }
        long lastEnd = voters.stream()
                .mapToLong(Voters::untilFrame)
                .filter(end -> end != OPEN)
                .reduce(retiringUntil, Math::max);
        return limited.withVotersEnded(lastEnd).withKeysEnded(keys, retiringUntil);
    }

    public Signers withOldProofsUntil(long frame) {
        return new Signers(voters, keyStarts, keyEnds, frame, formerSizes, retiringUntil, keyLimits);
    }

    private static Map<String, Long> only(List<byte[]> keys, Map<String, Long> frames) {
        var some = new HashMap<>(frames);
        some.keySet().retainAll(keys.stream().map(Signers::nameOf).toList());
        return some;
    }

    private static Map<String, Long> union(Map<String, Long> later, Map<String, Long> earlier) {
        var all = new HashMap<>(later);
        all.putAll(earlier);
        return Map.copyOf(all);
    }

    private static Map<String, Long> laterOfEach(Map<String, Long> some, Map<String, Long> others) {
        var all = new HashMap<>(some);
        others.forEach((key, frame) -> all.merge(key, frame, Math::max));
        return all;
    }

    /** A frame that is noted never moves. */
    private static Map<String, Long> with(Map<String, Long> frames, List<byte[]> keys, long frame) {
        return union(
                keys.stream().map(Signers::nameOf).distinct().collect(Collectors.toMap(name -> name, _ -> frame)),
                frames);
    }

    private static String nameOf(byte[] key) {
        return HexFormat.of().formatHex(key);
    }
}
