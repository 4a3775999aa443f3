package dev.stillframe.server;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.FirstData;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.UnknownVersionException;
import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.server.link.Links;
import dev.stillframe.server.link.Membership;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the controller sees of this process, and may have it do. For the node's thread. */
final class RealDirectory implements Directory {
    private static final Logger LOG = LoggerFactory.getLogger(RealDirectory.class);

    private final NodeFolder folder;
    private final Membership membership;
    private final Links links;
    private final Executor loop;
    private final Executor aside;
    private final Runnable turnClientsAway;
    private final Runnable stop;
    private final Set<Integer> founding = new HashSet<>();

    /** Every leader of the first group asks ten times a second, so the answer is kept until the roster changes. */
    private @Nullable ClusterConfig examined;

    private List<byte[]> keysWithNoEnd = List.of();
    private Map<Integer, Place> places = Map.of();

    /** {@code aside} is one thread that may wait for the disk. */
    RealDirectory(
            NodeFolder folder,
            Membership membership,
            Links links,
            Executor loop,
            Executor aside,
            Runnable turnClientsAway,
            Runnable stop) {
        this.folder = folder;
        this.membership = membership;
        this.links = links;
        this.loop = loop;
        this.aside = aside;
        this.turnClientsAway = turnClientsAway;
        this.stop = stop;
    }

    @Override
    public Signers signers() {
        return membership.config().changes().signers();
    }

    @Override
    public int version() {
        return membership.config().changes().version();
    }

    @Override
    public void raiseVersion(int version) {
        if (version > Version.NEWEST) {
            Halt.outdated(new UnknownVersionException("the cluster", version));
        }
        loop.execute(() ->
                Halt.onFailure(() -> links.take(membership.config().roster().atVersion(version))));
    }

    @Override
    public int generationOf(int seat) {
        List<Member> members = membership.config().everyMember();
        return seat >= 0 && seat < members.size() ? members.get(seat).generation() : 0;
    }

    @Override
    public Map<Integer, Place> places() {
        examine();
        return places;
    }

    @Override
    public Map<Integer, Place> placesUnder(Epoch next) {
        return membership
                .config()
                .roster()
                .reaching(next, membership.config())
                .spread()
                .places();
    }

    @Override
    public List<byte[]> keysWithNoEnd() {
        examine();
        return keysWithNoEnd;
    }

    @SuppressWarnings("ReferenceEquality")
    private void examine() {
        if (examined != membership.config()) {
            examined = membership.config();
            // A key with a limit was replaced, and gets its end from that command.
            keysWithNoEnd = examined.roster().keysWithNoEnd().stream()
                    .filter(key -> !signers().hasLimit(key))
                    .toList();
            places = examined.roster().spread().places();
        }
    }

    @Override
    public boolean fits(Epoch next) {
        return membership.config().roster().fits(next, membership.config());
    }

    @Override
    public void learn(Epoch epoch) {
        loop.execute(() -> Halt.onFailure(() -> {
            try {
                links.take(membership.config().roster().reaching(epoch, membership.config()));
            } catch (ClusterException e) {
                LOG.error("cannot take epoch {}: {}", epoch.number(), ClusterException.reason(e));
            }
        }));
    }

    @Override
    public Knock knockOf(int process) {
        return links.knocks().of(process);
    }

    @Override
    public void found(int group, byte[] first, Runnable done) {
        if (!founding.add(group)) {
            return;
        }
        aside.execute(() -> {
            boolean written = write(group, first);
            loop.execute(() -> Halt.onFailure(() -> {
                founding.remove(group);
                if (written) {
                    done.run();
                }
            }));
        });
    }

    private boolean write(int group, byte[] first) {
        try {
            new FirstData(folder.replica(membership.config(), folder.member().node()), group).write(first);
            return true;
        } catch (IOException | ClusterException | MalformedException e) {
            LOG.warn("cannot write the first data of {}: {}", Topology.groupName(group), ClusterException.reason(e));
            return false;
        }
    }

    @Override
    public void turnClientsAway() {
        turnClientsAway.run();
    }

    @Override
    public void stop() {
        stop.run();
    }
}
