package dev.stillframe.core.across.move;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Json;
import java.util.Locale;

/**
 * One group's answer to an operator who wants a shard moved.
 *
 * @param group where the shard lies, as far as this group knows
 * @param rows about how many rows it has
 */
public record MoveProgress(Stage stage, int group, long copiedRows, long rows) {
    /** How far the move has come. */
    public enum Stage {
        /** Another group must be asked. */
        ELSEWHERE,

        /** A resharding, a deployment or a drop must end first. */
        WAITING,
        COPYING,
        HANDING_OVER,

        /** The shard is where it was wanted, and takes updates. */
        DONE
    }

    public Answer toAnswer() {
        return new Answer(Json.object(out -> {
            out.writeStringField("stage", stage.name().toLowerCase(Locale.ROOT));
            out.writeNumberField("group", group);
            out.writeNumberField("copied_rows", copiedRows);
            out.writeNumberField("rows", rows);
        }));
    }
}
