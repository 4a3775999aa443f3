package dev.stillframe.core.group.run;

import dev.stillframe.core.runtime.host.ServiceLog;
import java.util.List;

/** The lines of one run of a method. */
public record Logged(String method, List<String> lines) {
    static final Logged NOTHING = new Logged("", List.of());

    public void writeTo(ServiceLog log) {
        for (int i = 0; i < lines.size(); i++) {
            log.line(method, lines.get(i));
        }
    }
}
