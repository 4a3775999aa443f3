package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.runtime.call.TokenMark;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.stream.Stream;

/** The names that this node has heard of the first group's history. Its reads' tokens carry the newest. Any thread may ask. */
final class HeardNames {
    private static final int MOST_KEPT = 8;

    /** Well below the least age that a token states. */
    private static final long STEP_MICROS = 250_000;

    /** @param text the characters by which a token states the group and the name */
    private record Heard(int group, NamedSeal seal, String text) {
        boolean has(TokenName name) {
            return group == name.group() && TokenName.bitsOf(seal.name()) == name.bits();
        }
    }

    private final Node node;
    private final SealTable table;
    private volatile List<Heard> newestFirst = List.of();

    HeardNames(Node node, SealTable table) {
        this.node = node;
        this.table = table;
    }

    /** The replica's thread. */
    void turn() {
        int group = node.topology().groupNumbers().getFirst();
        NamedSeal seal = table.named(group);
        List<Heard> all = newestFirst;
        NamedSeal last = all.isEmpty()
                ? new NamedSeal(NamedSeal.UNNAMED, 0)
                : all.getFirst().seal();
        boolean renamed = seal.name() != last.name();
        if (seal.isNamed()
                && (renamed || seal.stamp() > last.stamp() + STEP_MICROS)
                && node.clusterVersion() >= Version.SEVEN) {
            var heard = new Heard(group, seal, Tokens.textOf(TokenName.pack(group, seal, 0)));
            newestFirst = Stream.concat(Stream.of(heard), all.stream().skip(renamed ? 0 : 1))
                    .limit(MOST_KEPT)
                    .toList();
        }
    }

    /** The packed {@link TokenName} for a frame's token. */
    long nameFor(long frame) {
        List<Heard> all = newestFirst;
        return all.isEmpty()
                ? TokenName.NONE
                : TokenName.pack(all.getFirst().group(), all.getFirst().seal(), frame);
    }

    /** Whether a call has one token, with the newest name or none. Nearly all do, and this decodes nothing. */
    boolean isPlain(String tokens) {
        List<Heard> all = newestFirst;
        return tokens.length() == TokenMark.START
                && (tokens.startsWith(Tokens.UNNAMED_START)
                        || (!all.isEmpty() && tokens.startsWith(all.getFirst().text(), Tokens.NAME_CHAR)));
    }

    /** A former name counts only as far as it was heard, since a lost history may have gone on under it. */
    boolean vouchFor(TokenName name) {
        List<Heard> all = newestFirst;
        return (!all.isEmpty() && all.getFirst().has(name))
                || all.stream()
                        .anyMatch(each ->
                                each.has(name) && name.since() <= each.seal().stamp());
    }
}
