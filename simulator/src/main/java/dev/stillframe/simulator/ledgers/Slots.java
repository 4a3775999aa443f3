package dev.stillframe.simulator.ledgers;

import dev.stillframe.api.Atomic;
import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Each owner has a few slots, which hold the number of the update that last wrote them. A call does what its steps say, and tells all that it saw. */
@Service(name = "slots", shards = 4)
public final class Slots {
    /** What a step does. */
    public enum Verb {
        GET,
        /** Reads as many of the owner's first rows as the slot's number, and one more. */
        FIRST,
        LAST,
        PUT,
        DELETE,
        /** Writes, and then throws. Its caller goes on. */
        FUMBLE
    }

    /** A row's key. */
    public record Place(int owner, int slot) {}

    /** Its constructor makes each deployment read the stored rows behind a fence. */
    public record Content(int writer) {
        public Content {
            if (writer <= 0) {
                throw new IllegalArgumentException("updates are numbered from 1");
            }
        }
    }

    /** One use of one owner's rows. */
    public record Step(@ShardKey int owner, int slot, Verb verb, int writer) {
        public boolean writes() {
            return verb.ordinal() >= Verb.PUT.ordinal();
        }
    }

    /** An atomic update. One that {@code repents} is rejected at its end. */
    public record Deal(@ShardKey int home, List<Step> steps, boolean makesId, boolean repents) {}

    /** For each step, the writers of the rows that it found. */
    public record Seen(List<List<Integer>> writers, long id) {}

    static final Table<Place, Content> SLOTS =
            Table.of("slots", Place.class, Content.class).shardedBy("owner");

    private Slots() {}

    @Exposed
    @Atomic
    public static Seen deal(Update cx, Deal deal) {
        long id = deal.makesId() ? cx.newId() : 0;
        List<List<Integer>> writers = new ArrayList<>();
        for (Step step : deal.steps()) {
            try {
                writers.add(step.writes() ? cx.update(Slots::change, step) : cx.call(Slots::look, step));
            } catch (Rejected fumbled) {
                writers.add(List.of());
            }
        }
        if (deal.repents()) {
            throw new Rejected("it repents");
        }
        return new Seen(writers, id);
    }

    @Exposed
    public static Seen plain(Update cx, Step step) {
        return new Seen(List.of(step.writes() ? change(cx, step) : find(cx, step)), cx.newId());
    }

    @Exposed
    public static Seen survey(Read cx, Deal deal) {
        return new Seen(cx.askEach(Slots::look, deal.steps()).get(), 0);
    }

    public static List<Integer> change(Update cx, Step step) {
        List<Integer> before = find(cx, step);
        var place = new Place(step.owner(), step.slot());
        if (step.verb() == Verb.DELETE) {
            cx.delete(SLOTS, place);
        } else {
            cx.put(SLOTS, place, new Content(step.writer()));
        }
        if (step.verb() == Verb.FUMBLE) {
            throw new Rejected("it fumbles");
        }
        return before;
    }

    public static List<Integer> look(Read cx, Step step) {
        return find(cx, step);
    }

    private static List<Integer> find(Context cx, Step step) {
        int owner = step.owner();
        Stream<Content> found = switch (step.verb()) {
            case FIRST -> cx.scanPrefix(SLOTS, step.slot() + 1, owner).stream().map(Row::value);
            case LAST ->
                cx.scanBackward(SLOTS, new Place(owner, 0), new Place(owner, 1_000), step.slot() + 1).stream()
                        .map(Row::value);
            default -> cx.get(SLOTS, new Place(owner, step.slot())).stream();
        };
        return found.map(Content::writer).toList();
    }
}
