package dev.stillframe.core.runtime.metrics;

import java.util.Locale;

/** A figure that a node reports. Its description is the help of {@code /metrics}, and its line in the manual. */
public interface Metric {
    String name();

    String meaning();

    /** When an operator should look into it, and what to do then. It is empty for a metric that only helps a diagnosis. */
    String advice();

    /** Its name in {@code status --json}. */
    default String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Its name in {@code /metrics}, less the suffix of its type. */
    default String family() {
        return "stillframe_" + label();
    }
}
