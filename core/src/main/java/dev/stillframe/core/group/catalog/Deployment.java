package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The releases that a group runs, and where their shards lie. It is one row of the group's state, so a frame fixes both.
 * Until a shard moves, the row holds only the releases, which is format 1.
 *
 * @param unconfirmed whether the group is new, and may have missed a deployment since its first state was copied
 * @param quarantined whether the group may have lost entries, and serves nothing until it agrees with the others again
 * @param stopped whether the group has stopped for a final backup, so that another cluster may have later rows
 * @param lost one for each time that it has been quarantined, and those of the groups from which it has had shards
 */
public record Deployment(
        List<Release> releases,
        Homes homes,
        boolean unconfirmed,
        boolean quarantined,
        boolean stopped,
        List<LostTime> lost) {
    private static final int FORMAT = 2;
    private static final int UNCONFIRMED_FORMAT = 3;
    private static final int SETBACK_FORMAT = 4;
    private static final int STOPPED_FORMAT = 5;

    public Deployment(List<Release> releases, Homes homes) {
        this(releases, homes, false, false, false, List.of());
    }

    public static byte[] key() {
        return PlatformRow.DEPLOYMENT.key().toBytes();
    }

    public static boolean isUnconfirmed(Rows state) {
        return of(state.get(key())).unconfirmed();
    }

    public static boolean runsAny(Rows state) {
        return !of(state.get(key())).releases().isEmpty();
    }

    /** Whether some changes touch this row or a jar. Those have the lowest keys of all. */
    public static boolean mayChangeIn(Changes changes) {
        Changes.Cursor first = changes.cursor();
        return first.next() && Arrays.compareUnsigned(first.key(), PlatformRow.JAR.endOfSpace()) < 0;
    }

    /** What a group that is quarantined says to a call. */
    public static Failure whileQuarantined(int group) {
        return new Failure(
                Code.UNAVAILABLE,
                Topology.groupName(group)
                        + " lost its majority, and has yet to rejoin the other groups: see `stillframe status`");
    }

    /** What a group that has stopped says to a call. */
    public static Failure onceStopped(int group) {
        return new Failure(
                Code.STOPPED,
                Topology.groupName(group) + " has stopped for good, for `stillframe backup --final`. Send this to the"
                        + " cluster that is restored from that backup");
    }

    public static Deployment of(byte @Nullable [] row) {
        if (row == null) {
            return new Deployment(List.of(), Homes.NONE);
        }
        Decoder in = new Decoder(row);
        List<Release> releases = in.list(Release::read);
        if (in.remaining() == 0) {
            return new Deployment(releases, Homes.NONE);
        }
        int format = in.u8();
        if (format < FORMAT || format > STOPPED_FORMAT) {
            throw new MalformedException(
                    "a deployment has format " + format + ", and this release reads 1 to " + STOPPED_FORMAT);
        }
        Homes homes = Homes.read(in);
        return format >= SETBACK_FORMAT
                ? new Deployment(
                        releases, homes, in.bool(), in.bool(), format == STOPPED_FORMAT, in.list(LostTime::read))
                : new Deployment(releases, homes).unconfirmed(format == UNCONFIRMED_FORMAT);
    }

    public byte[] toBytes() {
        Encoder out = new Encoder().list(releases, Release::write);
        if (quarantined || stopped || !lost.isEmpty()) {
            return homes.write(out.u8(stopped ? STOPPED_FORMAT : SETBACK_FORMAT))
                    .bool(unconfirmed)
                    .bool(quarantined)
                    .list(lost, LostTime::write)
                    .toBytes();
        }
        if (unconfirmed) {
            return homes.write(out.u8(UNCONFIRMED_FORMAT)).toBytes();
        }
        return (homes.equals(Homes.NONE) ? out : homes.write(out.u8(FORMAT))).toBytes();
    }

    public Deployment unconfirmed(boolean changed) {
        return new Deployment(releases, homes, changed, quarantined, stopped, lost);
    }

    public Deployment quarantined(boolean changed) {
        return new Deployment(releases, homes, unconfirmed, changed, stopped, lost);
    }

    public Deployment stopped(boolean changed) {
        return new Deployment(releases, homes, unconfirmed, quarantined, changed, lost);
    }

    public Deployment lost(List<LostTime> changed) {
        return new Deployment(releases, homes, unconfirmed, quarantined, stopped, changed);
    }

    public Deployment with(Homes changed) {
        return new Deployment(releases, changed, unconfirmed, quarantined, stopped, lost);
    }

    /** This deployment, with a release in the place of its application's present one. */
    public Deployment with(Release release) {
        Stream<Release> others =
                releases.stream().filter(other -> !other.application().equals(release.application()));
        return new Deployment(
                Stream.concat(others, Stream.of(release))
                        .sorted(Comparator.comparing(Release::application))
                        .toList(),
                homes,
                unconfirmed,
                quarantined,
                stopped,
                lost);
    }
}
