package dev.stillframe.simulator.run;

import dev.stillframe.history.Span;
import dev.stillframe.simulator.Timeline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Turns reports of which facts hold now into the spans for which each held. */
final class Spells<T> {
    private record Spell<T>(T fact, long fromMicros, long toMicros) {}

    private final Timeline timeline;
    private final Map<T, Long> open = new LinkedHashMap<>();
    private final List<Spell<T>> closed = new ArrayList<>();

    Spells(Timeline timeline) {
        this.timeline = timeline;
    }

    void holdNow(Collection<T> facts) {
        open.forEach((fact, fromMicros) -> {
            if (!facts.contains(fact)) {
                closed.add(new Spell<>(fact, fromMicros, timeline.nowMicros()));
            }
        });
        open.keySet().retainAll(facts);
        facts.forEach(fact -> open.putIfAbsent(fact, timeline.nowMicros()));
    }

    boolean haveAllLasted(long micros) {
        return open.values().stream().allMatch(fromMicros -> fromMicros + micros <= timeline.nowMicros());
    }

    /** Counts the facts that hold now as having held for that much longer. */
    void backdate(long micros) {
        open.replaceAll((_, fromMicros) -> fromMicros - micros);
    }

    /** Visits every spell so far, less its first {@code skipMicros}. */
    void forEach(long skipMicros, BiConsumer<T, Span> visitor) {
        List<Spell<T>> all = new ArrayList<>(closed);
        open.forEach((fact, fromMicros) -> all.add(new Spell<>(fact, fromMicros, timeline.nowMicros())));
        for (Spell<T> spell : all) {
            if (spell.fromMicros() + skipMicros <= spell.toMicros()) {
                visitor.accept(spell.fact(), new Span(spell.fromMicros() + skipMicros, spell.toMicros()));
            }
        }
    }
}
