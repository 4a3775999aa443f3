package dev.stillframe.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a field of an argument that older callers and older versions lack. A call may leave it out, and it is then zero, false, null or
 * empty. The Java client leaves it out while it has that value, so such calls also work on a version without the field.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Added {}
