package dev.stillframe.core.catalog;

import dev.stillframe.core.ledger.Changes;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The releases that a group runs. It is one row of the group's state, so a frame fixes the code as well. */
public record Deployment(List<Release> releases) {
    public static byte[] key() {
        return StateKeys.Space.DEPLOYMENT.key().toBytes();
    }

    /** Whether some changes touch this row or a jar. Those have the lowest keys of all. */
    public static boolean mayChangeIn(Changes changes) {
        Changes.Cursor first = changes.cursor();
        return first.next()
                && Arrays.compareUnsigned(
                                first.key(),
                                StateKeys.after(StateKeys.Space.JARS.key().toBytes()))
                        < 0;
    }

    public static Deployment of(byte @Nullable [] row) {
        return new Deployment(row == null ? List.of() : new Decoder(row).list(Release::read));
    }

    public byte[] toBytes() {
        return new Encoder().list(releases, Release::write).toBytes();
    }

    /** This deployment, with a release in the place of its application's present one. */
    public Deployment with(Release release) {
        Stream<Release> others =
                releases.stream().filter(other -> !other.application().equals(release.application()));
        return new Deployment(Stream.concat(others, Stream.of(release))
                .sorted(Comparator.comparing(Release::application))
                .toList());
    }
}
