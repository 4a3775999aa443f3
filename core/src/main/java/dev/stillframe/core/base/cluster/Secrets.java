package dev.stillframe.core.base.cluster;

import java.util.List;
import java.util.stream.Stream;

/**
 * What {@code cluster.key} holds. Until it is first rotated, that is one secret.
 *
 * @param founding the first one. Its hashes name the cluster for good, and it opens nothing unless it is also listed
 * @param current makes tokens, and proves to a peer that this node is a member
 * @param next as good as the current one, which it is about to replace; at most one
 * @param previous as good as the current one, which has just replaced it; at most one
 * @param retired newest first
 */
public record Secrets(
        byte[] founding, byte[] current, List<byte[]> next, List<byte[]> previous, List<Retired> retired) {
    /** It vouches only for tokens up to a frame that has passed. Forging one of those gains nothing. */
    public record Retired(byte[] secret, long lastFrame) {}

    public static Secrets of(byte[] secret) {
        return new Secrets(secret, secret, List.of(), List.of(), List.of());
    }

    /** Those that a member may be using. */
    public List<byte[]> accepted() {
        return Stream.of(List.of(current), next, previous).flatMap(List::stream).toList();
    }

    /** Those that may have made a token for this frame. */
    public Stream<byte[]> vouchingFor(long frame) {
        return Stream.concat(
                accepted().stream(),
                retired.stream().filter(old -> frame <= old.lastFrame()).map(Retired::secret));
    }
}
