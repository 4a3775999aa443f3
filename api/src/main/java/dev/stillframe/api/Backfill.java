package dev.stillframe.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an update that {@code stillframe backfill} runs exactly once for each row of one of its service's tables. It takes a {@link Row}
 * of that table, returns nothing, and may do what an update with that row's {@link ShardKey} may.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Backfill {
    /** The table's name. */
    String value();
}
