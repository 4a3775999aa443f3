package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.app.TypeHistory;
import dev.stillframe.core.codec.FormerFields;
import dev.stillframe.core.group.state.Rows;
import org.jspecify.annotations.Nullable;

/** Looks up in a group's {@link PastTypes} what the fields are called that a program lacks. */
public final class FieldHistory {
    private FieldHistory() {}

    public static FormerFields lackedBy(Program program, Rows state, @Nullable Program running) {
        var former = new FormerFields();
        for (ServiceType service : program.services()) {
            TypeHistory history = PastTypes.of(state, program.name(), service.name(), running);
            StoredType.allOf(service).forEach(type -> former.add(type.codec(), history.shapesOf(type)));
            ServiceType now = running == null ? null : running.service(service.name());
            if (now != null) {
                StoredType.allOf(service)
                        .forEach(type -> StoredType.allOf(now)
                                .filter(old -> old.slot().equals(type.slot()))
                                .forEach(old -> former.addRunning(type.codec(), old.codec())));
            }
        }
        return former;
    }
}
