package dev.stillframe.core.updates.archive;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells an operator which times an archive can be restored to. It goes by the files' names, so it finds no damage inside them. */
public final class Spans {
    private final List<String> lines = new ArrayList<>();
    private @Nullable Moment first;
    private @Nullable Moment last;
    private String cause = "";

    private Spans() {}

    /** A line for each span of time that can be restored, and for each gap between two. */
    public static List<String> of(Archive archive) {
        var spans = new Spans();
        List<Base> bases = archive.bases().stream().filter(archive::isFinished).toList();
        Moment previous = archive.latest();
        boolean whole = false;
        for (Moment moment : archive.moments()) {
            whole = (whole && moment.follows(previous))
                    || bases.stream().anyMatch(base -> base.serves(moment) && base.frame() >= moment.after());
            if (moment.number() > previous.number() + 1) {
                spans.cause = Moment.prefixOf(previous.number() + 1) + "*.blocks is missing";
            } else if (moment.series() > previous.series() && spans.cause.isEmpty()) {
                spans.cause = "a new series began";
            } else if (!whole && spans.cause.isEmpty()) {
                spans.cause = "no base leads there";
            }
            if (whole && moment.standsFor(moment.savedMs())) {
                spans.add(moment);
            }
            previous = moment;
        }
        spans.endSpan(spans.cause.isEmpty() ? null : archive.latest());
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
