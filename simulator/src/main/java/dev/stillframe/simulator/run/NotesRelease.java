package dev.stillframe.simulator.run;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.simulator.notes.NoNotes;
import dev.stillframe.simulator.notes.NumberedNotes;
import dev.stillframe.simulator.notes.PlainNotes;
import dev.stillframe.simulator.notes.StarredNotes;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** The releases of the {@code notes} application, and how each shows a row. */
enum NotesRelease {
    PLAIN,
    STARRED,
    NUMBERED,
    NONE;

    private static final Map<NotesRelease, byte[]> JARS = new EnumMap<>(Map.of(
            PLAIN, ApplicationJar.of(PlainNotes.class),
            STARRED, ApplicationJar.of(StarredNotes.class),
            NUMBERED, ApplicationJar.of(NumberedNotes.class),
            NONE, ApplicationJar.of(NoNotes.class)));

    byte[] jar() {
        return Objects.requireNonNull(JARS.get(this));
    }

    String json(int version) {
        return switch (this) {
            case PLAIN -> "{\"version\":" + version + "}";
            case STARRED -> "{\"version\":" + version + ",\"stars\":0}";
            case NUMBERED -> Integer.toString(version);
            case NONE -> "no row";
        };
    }
}
