package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.across.message.TimerSorting;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.reshard.Reshard;
import dev.stillframe.core.group.state.Rows;
import java.util.List;
import java.util.stream.Stream;

/** The moves and reshardings during which a command that goes through a group's rows could miss some. */
final class Rearrangements {
    private Rearrangements() {}

    /** Describes each that is under way. */
    static List<String> of(Rows state) {
        return Stream.concat(
                        Stream.ofNullable(Reshard.of(state))
                                .filter(reshard -> !reshard.isDecided() || TimerSorting.of(state) != null)
                                .map(Reshard::describe),
                        Move.all(state).stream()
                                .filter(move -> move.phase() != Move.Phase.PURGING)
                                .map(Move::describe))
                .toList();
    }

    /** Whether the group is still deleting the copies of rows that one has left behind. */
    static boolean haveLeftCopies(Rows state) {
        Reshard reshard = Reshard.of(state);
        return (reshard != null && reshard.isDecided())
                || Move.all(state).stream().anyMatch(move -> move.phase() == Move.Phase.PURGING);
    }
}
