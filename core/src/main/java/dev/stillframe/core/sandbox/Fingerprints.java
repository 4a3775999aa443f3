package dev.stillframe.core.sandbox;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;

/**
 * Hashes the part of a jar that some of its values can reach. The invariant is that equal fingerprints behave alike on all inputs. They
 * cover rewritten code, so they are compared only within one JVM, and never stored. This holds all of a jar's code, so do not keep it.
 */
public final class Fingerprints {
    /** What such a part does. One that is in doubt is the same as no other. */
    public record Fingerprint(@Nullable String hash) {
        public static final Fingerprint IN_DOUBT = new Fingerprint(null);

        public boolean isSameAs(Fingerprint other) {
            return hash != null && hash.equals(other.hash);
        }
    }

    final Classes classes;
    final ClassLoader loader;

    /** Whether a read-only set or map may be a view of one with a comparator, which cannot be seen. */
    final boolean hasViews;

    /** Stands for the rules of its time zones. */
    final String zones;

    private final LambdaSites sites;
    private Map<Object, List<Object>> reported = Map.of();

    Fingerprints(Classes classes, ClassLoader loader, LambdaSites sites, boolean hasViews, String zones) {
        this.classes = classes;
        this.loader = loader;
        this.sites = sites;
        this.hasViews = hasViews;
        this.zones = zones;
    }

    void initialized(Map<Object, List<Object>> compositions) {
        reported = compositions;
    }

    @Nullable
    InvokeDynamicInsnNode siteOf(Class<?> lambda) {
        return sites.siteOf(lambda, reported);
    }

    /**
     * @param stored the classes whose instances the platform builds and takes apart
     * @param constants what is run or compared
     */
    public Fingerprint of(Collection<Class<?>> stored, Object... constants) {
        try {
            return new Fingerprint(new ReachedCode(this).hash(stored, constants));
        } catch (RuntimeException | LinkageError _) {
            // A jar that an earlier release has accepted must load, whatever reflection makes of it.
            return Fingerprint.IN_DOUBT;
        }
    }
}
