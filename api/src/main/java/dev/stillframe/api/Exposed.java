package dev.stillframe.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Lets clients call a method over HTTP. Without it, only other services can. */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Exposed {
    /** Whether the caller needs the admin key. */
    boolean admin() default false;

    /** Whether end users may call it too. Any of them can send any argument, so decide what it may touch by {@link Caller#user}. */
    boolean users() default false;

    /**
     * For a read, the component of its argument on which most of its rows depend. While readers lack memory, clients send calls that
     * agree in it to one reader. By default that is the {@link ShardKey}, or else the whole argument. It changes no answer.
     */
    String readerKey() default "";
}
