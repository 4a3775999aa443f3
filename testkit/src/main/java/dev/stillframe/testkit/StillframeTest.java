package dev.stillframe.testkit;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Gives each test a new {@link TestCluster}, as a parameter of the test and of its {@code @BeforeEach} methods. The
 * seed comes from the test's name, so a test always runs alike, and each run of a {@code @RepeatedTest} differs.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.METHOD})
@ExtendWith(ClusterExtension.class)
public @interface StillframeTest {
    /** The class marked {@code @Application}. */
    Class<?> value();

    int groups() default TestCluster.GROUPS;

    int replicas() default TestCluster.REPLICAS;

    /** Followers take the role, and any more have no vote. */
    int readers() default 0;
}
