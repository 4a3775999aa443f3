package dev.stillframe.testkit;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolutionException;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.junit.platform.commons.support.AnnotationSupport;

/** Starts a test's cluster when it is first asked for, and fails a test that a bug in a handler would have got past. */
final class ClusterExtension implements ParameterResolver, AfterEachCallback {
    private static final Namespace NAMESPACE = Namespace.create(ClusterExtension.class);

    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext test) {
        return parameter.getParameter().getType() == TestCluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext test) {
        if (test.getTestMethod().isEmpty()) {
            throw new ParameterResolutionException(
                    "each test has its own cluster, so take it in the test or in a @BeforeEach method");
        }
        TestCluster cluster = started(test);
        if (cluster == null) {
            StillframeTest shape = nearestMark(test);
            cluster = TestCluster.builder(shape.value())
                    .groups(shape.groups())
                    .replicas(shape.replicas())
                    .readers(shape.readers())
                    .seed(test.getUniqueId().hashCode())
                    .start();
            test.getStore(NAMESPACE).put(TestCluster.class, cluster);
        }
        return cluster;
    }

    @Override
    public void afterEach(ExtensionContext test) {
        TestCluster cluster = started(test);
        if (cluster != null) {
            cluster.finish();
        }
    }

    private static @Nullable TestCluster started(ExtensionContext test) {
        return test.getStore(NAMESPACE).get(TestCluster.class, TestCluster.class);
    }

    private static StillframeTest nearestMark(ExtensionContext test) {
        return AnnotationSupport.findAnnotation(test.getElement(), StillframeTest.class)
                .orElseGet(() -> nearestMark(test.getParent().orElseThrow()));
    }
}
