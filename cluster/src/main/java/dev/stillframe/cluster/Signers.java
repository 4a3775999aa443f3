package dev.stillframe.cluster;

import static java.util.stream.Collectors.joining;

import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What the cluster file says of who could sign which frames. Only the commands that change the nodes write it, and only a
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

    static final int FIRST_VERSION_WITH_EPOCHS = 4;
    private static final String KEY_STARTS = "signed_from";
    private static final String KEY_ENDS = "signed_until";
    private static final String OLD_PROOFS = "old_proofs_until";
    private static final String RETIRING = "retiring_until";
    private static final String KEY_LIMITS = "replacing_until";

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

        private static Voters read(Fields table) {
            var voters = new Voters(
                    table.number("epoch", 0, Long.MAX_VALUE),
                    (int) table.number("voting", 1, Topology.MOST_REPLICAS),
                    table.number("from", 0, OPEN),
                    table.has("until") ? table.number("until", 0, OPEN) : OPEN);
            table.done();
            return voters;
        }

        private String toToml() {
            return "{epoch = " + epoch + ", voting = " + voting + ", from = " + fromFrame
                    + (untilFrame == OPEN ? "" : ", until = " + untilFrame) + "}";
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

        private static FormerSize read(Fields table) {
            var size = new FormerSize(
                    (int) table.number("voting", 1, Topology.MOST_REPLICAS),
                    table.has("after") ? table.number("after", 0, OPEN) : OPEN,
                    table.number("until", 0, OPEN));
            table.done();
            return size;
        }

        private String toToml() {
            return "{voting = " + voting + (afterStamp == OPEN ? "" : ", after = " + afterStamp) + ", until = "
                    + untilStamp + "}";
        }
    }

    /** A file from before the upgrade cannot know when that came, so it puts no end to old proofs. */
    static Signers read(Fields file) {
        boolean upgraded = RosterText.versionOf(file) >= FIRST_VERSION_WITH_EPOCHS;
        return new Signers(
                file.tables("voters").stream().map(Voters::read).toList(),
                frames(file.table(KEY_STARTS)),
                frames(file.table(KEY_ENDS)),
                file.has(OLD_PROOFS) ? file.number(OLD_PROOFS, 0, OPEN) : upgraded ? 0 : OPEN,
                file.tables("former_sizes").stream().map(FormerSize::read).toList(),
                file.has(RETIRING) ? file.number(RETIRING, 0, OPEN) : 0,
                frames(file.table(KEY_LIMITS)));
    }

    private static Map<String, Long> frames(Fields table) {
        return table.keys().stream().collect(Collectors.toMap(key -> key, key -> table.number(key, 0, OPEN)));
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

    boolean hasEnd(byte[] key) {
        return keyEnds.containsKey(nameOf(key));
    }

    boolean hasLimit(byte[] key) {
        return keyLimits.containsKey(nameOf(key));
    }

    /** Whether an earlier number of votes still lacks its end. */
    boolean hasOpenVoters() {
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

    Signers withKeysLimited(List<byte[]> keys, long frame) {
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
    Signers withLimitsOnlyFor(List<byte[]> retired) {
        return new Signers(
                voters, keyStarts, keyEnds, oldProofsUntil, formerSizes, retiringUntil, only(retired, keyLimits));
    }

    /** Ends each key that has a limit there. The rest of these keys, and the former voters with no end, get {@link #retiringUntil}. */
    Signers withProvisionalEnds(List<byte[]> keys) {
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

    /** For notes that come from another copy of the file, which may have missed a replacement or the upgrade. */
    Signers keeping(Signers own) {
        return new Signers(
                        voters,
                        union(keyStarts, own.keyStarts),
                        keyEnds,
                        own.oldProofsUntil,
                        formerSizes,
                        retiringUntil,
                        keyLimits)
                .keepingEnds(own);
    }

    /** Adds what another copy of the file says of when these keys began, and those ended. */
    Signers withDatesOf(Signers other, List<byte[]> begun, List<byte[]> retired) {
        return new Signers(
                voters,
                union(only(begun, other.keyStarts), keyStarts),
                union(only(retired, other.keyEnds), keyEnds),
                oldProofsUntil,
                formerSizes,
                retiringUntil,
                laterOfEach(only(retired, other.keyLimits), keyLimits));
    }

    private static Map<String, Long> only(List<byte[]> keys, Map<String, Long> frames) {
        var some = new HashMap<>(frames);
        some.keySet().retainAll(keys.stream().map(Signers::nameOf).toList());
        return some;
    }

    /** No key that has ended counts again. */
    Signers keepingEnds(Signers earlier) {
        return new Signers(
                voters,
                keyStarts,
                union(keyEnds, earlier.keyEnds),
                oldProofsUntil,
                formerSizes,
                Math.max(retiringUntil, earlier.retiringUntil),
                union(earlier.keyLimits, keyLimits));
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

    String toToml() {
        return (oldProofsUntil == 0 ? "" : OLD_PROOFS + " = " + oldProofsUntil + " # for checking proofs\n")
                + (retiringUntil == 0 ? "" : RETIRING + " = " + retiringUntil + " # for checking proofs\n")
                + listed("former_sizes", formerSizes, FormerSize::toToml)
                + listed("voters", voters, Voters::toToml)
                + byKey(KEY_STARTS, keyStarts)
                + byKey(KEY_ENDS, keyEnds)
                + byKey(KEY_LIMITS, keyLimits);
    }

    private static <T> String listed(String name, List<T> items, Function<T, String> text) {
        return items.isEmpty()
                ? ""
                : items.stream().map(text).collect(joining(", ", name + " = [", "] # for checking proofs\n"));
    }

    private static String byKey(String name, Map<String, Long> frames) {
        return frames.entrySet().stream()
                .map(each -> name + "." + each.getKey() + " = " + each.getValue() + "\n")
                .sorted()
                .collect(joining());
    }
}
