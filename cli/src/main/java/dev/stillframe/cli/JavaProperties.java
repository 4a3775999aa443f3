package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.TreeSet;

/** Refuses a {@code -Dstillframe.*} property that nothing reads, or whose value its reader would pass over. */
final class JavaProperties {
    private static final String PREFIX = "stillframe.";

    private record Form(String pattern, String meaning) {}

    private static final Form PATH = new Form("(?s).*", "a path");
    private static final Form COUNT = new Form("[1-9][0-9]{0,3}", "a whole number from 1 to 9999");
    private static final Form PORT = new Form("[1-9][0-9]{0,4}", "a port");
    private static final Map<String, Form> KNOWN = new TreeMap<>(Map.of(
            "stillframe.cache", PATH,
            "stillframe.home", PATH,
            "stillframe.lanes", COUNT,
            "stillframe.log", new Form("(?i)error|warn|info|debug|trace|off", "error, warn, info, debug, trace or off"),
            "stillframe.ports.from", PORT,
            "stillframe.ports.to", PORT,
            "stillframe.stuckThreads", COUNT));

    private JavaProperties() {}

    static void refuseIdle(Properties given) {
        for (String name : new TreeSet<>(given.stringPropertyNames())) {
            Form form = KNOWN.get(name);
            String value = given.getProperty(name);
            if (form == null && name.regionMatches(true, 0, PREFIX, 0, PREFIX.length())) {
                throw new ClusterException(
                        "there is no Java property " + name + ". There are " + String.join(", ", KNOWN.keySet()));
            }
            if (form != null && !value.matches(form.pattern())) {
                throw new ClusterException(name + " must be " + form.meaning() + ", not '" + value + "'");
            }
        }
    }
}
