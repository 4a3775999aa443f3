package dev.stillframe.core.runtime.call;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.codec.JsonOutput;
import java.util.Arrays;
import java.util.stream.IntStream;

/** One height for each group that an answer touched. */
public final class Heights {
    private static final int MOST_GROUPS = 1 << 16;

    /** In a large cluster a page names dozens of groups. */
    private static final JsonOutput.Literal[] NAMES =
            IntStream.range(0, Topology.MOST_GROUPS).mapToObj(Heights::nameOf).toArray(JsonOutput.Literal[]::new);

    /** By group, each height plus one, so that zero means untouched. */
    private long[] marks;

    public Heights(int groups) {
        marks = new long[groups];
    }

    public static Heights read(Decoder in) {
        Heights heights = new Heights(0);
        for (int left = in.count(); left > 0; left--) {
            if (!heights.add(in.below(MOST_GROUPS), in.varint())) {
                throw new MalformedException("a group has two heights");
            }
        }
        return heights;
    }

    /** Returns false if the group already has another height. */
    public boolean add(int group, long height) {
        if (group >= marks.length) {
            marks = Arrays.copyOf(marks, Math.max(group + 1, 2 * marks.length));
        }
        if (marks[group] == 0) {
            marks[group] = height + 1;
        }
        return marks[group] == height + 1;
    }

    /** Adds the heights of another part of the same frame, which cannot differ from those already held. */
    public void addAll(Heights others) {
        for (int group = others.next(0); group >= 0; group = others.next(group + 1)) {
            if (!add(group, others.of(group))) {
                throw new IllegalStateException("one frame has two heights of " + Topology.groupName(group));
            }
        }
    }

    /** The first touched group from {@code group} on, or -1. */
    public int next(int group) {
        for (int at = group; at < marks.length; at++) {
            if (marks[at] != 0) {
                return at;
            }
        }
        return -1;
    }

    public boolean has(int group) {
        return group < marks.length && marks[group] != 0;
    }

    public int count() {
        int count = 0;
        for (long mark : marks) {
            count += mark == 0 ? 0 : 1;
        }
        return count;
    }

    /** The group that was touched, if just one was, or else {@link Topology#NO_GROUP}. */
    public int onlyGroup() {
        int first = next(0);
        return first >= 0 && next(first + 1) < 0 ? first : Topology.NO_GROUP;
    }

    public long of(int group) {
        return marks[group] - 1;
    }

    public void write(Encoder out) {
        out.varint(count());
        for (int group = next(0); group >= 0; group = next(group + 1)) {
            out.varint(group).varint(of(group));
        }
    }

    /** An object, by the groups' names. */
    public void writeJson(JsonOutput out) {
        out.write('{');
        boolean first = true;
        for (int group = 0; group < marks.length; group++) {
            if (marks[group] != 0) {
                if (!first) {
                    out.write(',');
                }
                first = false;
                out.write(group < NAMES.length ? NAMES[group] : nameOf(group));
                out.number(of(group));
            }
        }
        out.write('}');
    }

    private static JsonOutput.Literal nameOf(int group) {
        return JsonOutput.Literal.of("\"" + Topology.groupName(group) + "\":");
    }
}
