package dev.stillframe.core.updates.archive;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells an operator which times an archive can be restored to. It goes by the files' names, so it finds no damage inside them. */
public final class Spans {
    private final List<String> lines = new ArrayList<>();
    private @Nullable Moment first;
    private @Nullable Moment last;
    private String cause = "";

    private Spans() {}

    /** A line for each unfinished base, for each span of time that can be restored, and for each gap between two. */
    public static List<String> of(Archive archive) {
        var spans = new Spans();
        List<Base> bases = new ArrayList<>();
        for (Base base : archive.bases()) {
            archive.lackOf(base).ifPresentOrElse(file -> spans.lines.add("missing     " + file), () -> bases.add(base));
        }
        Moment latest = archive.latest();
        List<Moment> moments = archive.moments();
        var whole = new BitSet();
        for (int index = 0; index < moments.size(); index++) {
            Moment moment = moments.get(index);
            int before = archive.predecessorOf(index);
            whole.set(
                    index, (before >= 0 && whole.get(before)) || bases.stream().anyMatch(base -> base.liesIn(moment)));
            if (index > 0 && archive.lacksNext(index - 1)) {
                spans.cause = Moment.prefixOf(moments.get(index - 1).number() + 1) + "*.blocks is missing";
            } else if (index > 0 && moment.number() == moment.series() && spans.cause.isEmpty()) {
                spans.cause = "a new series began";
            } else if (!whole.get(index) && spans.cause.isEmpty()) {
                spans.cause = "no base leads there";
            }
            if (whole.get(index) && moment.standsFor(moment.savedMs())) {
                spans.add(moment);
            }
        }
        spans.endSpan(spans.cause.isEmpty() ? null : latest);
        return spans.lines;
    }

    private void add(Moment moment) {
        if (last != null && cause.isEmpty() && !last.standsFor(moment.savedMs())) {
            cause = moment.savedMs() < last.savedMs() ? "the clock was set back" : "nothing was saved";
        }
        if (last != null && !cause.isEmpty()) {
            endSpan(moment);
            first = null;
        }
        first = first == null ? moment : first;
        last = moment;
        cause = "";
    }

    private void endSpan(@Nullable Moment endOfGap) {
        if (first != null && last != null) {
            lines.add("restorable  " + first.time() + " to " + last.time());
        }
        if (endOfGap != null) {
            lines.add("gap         " + (last == null ? "up" : last.time()) + " to " + endOfGap.time() + ": " + cause);
        }
    }
}
