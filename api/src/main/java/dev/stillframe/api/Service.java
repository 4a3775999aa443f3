package dev.stillframe.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Marks a class as a service: a set of tables, and the methods that alone may read and change them. */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Service {
    /** The name in URLs: lower-case letters, digits, hyphens and underscores. */
    String name();

    /** With more than one, each shard is a service of its own, named {@code name-0}, {@code name-1} and so on. */
    int shards() default 1;

    /**
     * Promises that the application is right with any number of this service's shards, also if that changes between two calls.
     * It then stores no shard's number, and takes none for granted. Resharding asks for this only if the application calls
     * {@code cx.shard()}, or names this service in {@code shards}, {@code shardOf}, {@code askShard} or {@code sendToShard}.
     */
    boolean reshardable() default false;
}
