package dev.stillframe.cluster;

import static java.util.stream.Collectors.joining;

import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Signers.FormerSize;
import dev.stillframe.core.base.cluster.Signers.Voters;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The {@link Signers} as TOML. */
final class SignersText {
    static final int FIRST_VERSION_WITH_EPOCHS = 4;
    private static final long OPEN = Signers.OPEN;
    private static final String KEY_STARTS = "signed_from";
    private static final String KEY_ENDS = "signed_until";
    private static final String OLD_PROOFS = "old_proofs_until";
    private static final String RETIRING = "retiring_until";
    private static final String KEY_LIMITS = "replacing_until";
    private static final String PURPOSE = " # for checking proofs\n";

    private SignersText() {}

    /** A file from before the upgrade cannot know when that came, so it puts no end to old proofs. */
    static Signers read(Fields file) {
        boolean upgraded = RosterText.versionOf(file) >= FIRST_VERSION_WITH_EPOCHS;
        return new Signers(
                file.tables("voters").stream().map(SignersText::voters).toList(),
                frames(file.table(KEY_STARTS)),
                frames(file.table(KEY_ENDS)),
                file.has(OLD_PROOFS) ? file.number(OLD_PROOFS, 0, OPEN) : upgraded ? 0 : OPEN,
                file.tables("former_sizes").stream()
                        .map(SignersText::formerSize)
                        .toList(),
                file.has(RETIRING) ? file.number(RETIRING, 0, OPEN) : 0,
                frames(file.table(KEY_LIMITS)));
    }

    private static Voters voters(Fields table) {
        var voters = new Voters(
                table.number("epoch", 0, Long.MAX_VALUE),
                (int) table.number("voting", 1, Topology.MOST_REPLICAS),
                table.number("from", 0, OPEN),
                table.has("until") ? table.number("until", 0, OPEN) : OPEN);
        table.done();
        return voters;
    }

    private static FormerSize formerSize(Fields table) {
        var size = new FormerSize(
                (int) table.number("voting", 1, Topology.MOST_REPLICAS),
                table.has("after") ? table.number("after", 0, OPEN) : OPEN,
                table.number("until", 0, OPEN));
        table.done();
        return size;
    }

    private static Map<String, Long> frames(Fields table) {
        return table.keys().stream().collect(Collectors.toMap(key -> key, key -> table.number(key, 0, OPEN)));
    }

    static String of(Signers signers) {
        return (signers.oldProofsUntil() == 0 ? "" : OLD_PROOFS + " = " + signers.oldProofsUntil() + PURPOSE)
                + (signers.retiringUntil() == 0 ? "" : RETIRING + " = " + signers.retiringUntil() + PURPOSE)
                + listed("former_sizes", signers.formerSizes(), SignersText::of)
                + listed("voters", signers.voters(), SignersText::of)
                + byKey(KEY_STARTS, signers.keyStarts())
                + byKey(KEY_ENDS, signers.keyEnds())
                + byKey(KEY_LIMITS, signers.keyLimits());
    }

    private static String of(Voters voters) {
        return "{epoch = " + voters.epoch() + ", voting = " + voters.voting() + ", from = " + voters.fromFrame()
                + (voters.untilFrame() == OPEN ? "" : ", until = " + voters.untilFrame()) + "}";
    }

    private static String of(FormerSize size) {
        return "{voting = " + size.voting() + (size.afterStamp() == OPEN ? "" : ", after = " + size.afterStamp())
                + ", until = " + size.untilStamp() + "}";
    }

    private static <T> String listed(String name, List<T> items, Function<T, String> text) {
        return items.isEmpty() ? "" : items.stream().map(text).collect(joining(", ", name + " = [", "]" + PURPOSE));
    }

    private static String byKey(String name, Map<String, Long> frames) {
        return frames.entrySet().stream()
                .map(each -> name + "." + each.getKey() + " = " + each.getValue() + "\n")
                .sorted()
                .collect(joining());
    }
}
