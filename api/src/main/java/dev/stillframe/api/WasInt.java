package dev.stillframe.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a {@code long} or a {@code Long} that an earlier version had as an {@code int} or an {@code Integer}, as in {@code record
 * User(@WasInt long credit)} or {@code List<@WasInt Long>}. It finds the values that were stored and sent then, and takes any long. Keep the mark for good.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE_USE)
public @interface WasInt {}
