package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.runtime.node.Node;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows that name and hold code, for a node with no group. The deployment comes from its store where that has it.
 * Otherwise, and for jars, it asks one replica for as long as that has news, and a shared node's own ones first.
 *
 * <p>A shared node owes a group's service as soon as its replica of that group serves. So while it lacks code, it keeps
 * asking all of its own replicas for the deployment, and takes the jars from the first that answers.
 */
final class BorrowedCode implements Catalogs.NewestRows {
    private static final long REFRESH_MICROS = 100_000;

    /** A jar may be 16 MiB, so each further try waits longer, up to this. */
    private static final long LONGEST_PATIENCE_MICROS = 3_200_000;

    /** Even an idle group certifies a block in this time. */
    private static final long NEWS_MICROS = 400_000;

    /** Of jars that the present deployment does not name. */
    private static final int MOST_OTHER_JARS = 16;

    private static final class Wanted {
        long askAt;
        long askOwnAt;
        long patienceMicros = REFRESH_MICROS;
        byte @Nullable [] jar;
    }

    private final Node node;
    private final Cursor cursor;
    private final byte[] deploymentKey = Deployment.key();
    private final SequencedMap<ByteBuffer, Wanted> jars = new LinkedHashMap<>();
    private byte @Nullable [] deployment;
    private long stamp = -1;
    private int group;
    private long refreshAt;
    private int informant = Topology.NO_NODE;
    private long newsDueAt;
    private int informantsTried;
    private boolean storeTells;

    BorrowedCode(Node node, Store store) {
        this.node = node;
        this.cursor = store.cursor();
    }

    /** Whether the row that it gave last shows every deployment up to a frame. */
    boolean isKnownAt(long frame) {
        byte[] given = deployment;
        return stamp >= frame || (look(group) && stamp >= frame && Arrays.equals(given, deployment));
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        if (Arrays.equals(key, deploymentKey)) {
            return deployment;
        }
        Wanted wanted = jars.computeIfAbsent(ByteBuffer.wrap(key), _ -> new Wanted());
        if (wanted.jar != null) {
            jars.remove(ByteBuffer.wrap(key));
        } else if (node.timers().isDue(wanted.askAt)) {
            wanted.askAt = node.now() + wanted.patienceMicros;
            wanted.askOwnAt = Math.max(wanted.askOwnAt, node.now() + REFRESH_MICROS);
            wanted.patienceMicros = Math.min(2 * wanted.patienceMicros, LONGEST_PATIENCE_MICROS);
            node.timers().wakeAt(wanted.askAt);
            ask(key);
        }
        if (jars.size() > MOST_OTHER_JARS) {
            forgetOtherJars();
        }
        return wanted.jar;
    }

    /** Nothing runs until all of a deployment's jars are loaded, so those must never displace each other. */
    private void forgetOtherJars() {
        var others = new LinkedHashSet<>(jars.keySet());
        Deployment.of(deployment).releases().forEach(release -> others.remove(ByteBuffer.wrap(Jars.key(release))));
        while (others.size() > MOST_OTHER_JARS) {
            jars.remove(others.removeFirst());
        }
    }

    void receive(int from, CodeRow row) {
        Wanted wanted = jars.get(ByteBuffer.wrap(row.key()));
        if (wanted != null && row.value() != null && Jars.belongsAt(row.key(), row.value())) {
            wanted.jar = row.value();
        } else if (Arrays.equals(row.key(), deploymentKey)) {
            boolean equipped =
                    row.value() != null && !Deployment.of(row.value()).unconfirmed();
            boolean own = held().contains(from);
            boolean informs = !own || (from == informant && !storeTells);
            if (informs && equipped && isNearest(informant) && row.stamp() > stamp) {
                newsDueAt = node.now() + NEWS_MICROS;
            }
            if (own && !jars.isEmpty()) {
                askForJars(from, Deployment.of(row.value()));
            }
            // A group that has just been added may lack the applications that the others run.
            if (equipped || deployment == null) {
                learn(row.value(), row.stamp());
            }
        }
    }

    /** It keeps to one group while that moves on, since groups' rows differ while a deployment or a move is under way. */
    void turn() {
        if (node.now() < refreshAt) {
            return;
        }
        refreshAt = node.now() + REFRESH_MICROS;
        for (int other : node.topology().groupNumbers()) {
            group = cursor.sealed(other) > cursor.sealed(group) + 3 * REFRESH_MICROS ? other : group;
        }
        storeTells = look(group);
        boolean unanswered = stamp < 0 && informantsTried > 0;
        if (!storeTells) {
            ask(deploymentKey);
        }
        if (unanswered || jars.values().stream().anyMatch(wanted -> wanted.jar == null && node.now() < wanted.askAt)) {
            held().forEach(replica -> node.send(replica, new AskCode(deploymentKey)));
        }
    }

    /** One of this node's own replicas has shown that it serves, and which jars it has. */
    private void askForJars(int replica, Deployment its) {
        for (Release release : its.releases()) {
            byte[] key = Jars.key(release);
            Wanted wanted = jars.get(ByteBuffer.wrap(key));
            if (wanted != null && wanted.jar == null && node.now() >= wanted.askOwnAt) {
                wanted.askOwnAt = node.now() + NEWS_MICROS;
                node.send(replica, new AskCode(key));
            }
        }
    }

    private List<Integer> held() {
        return node.topology().heldBy(node.self());
    }

    /** Returns false if the store cannot tell. */
    private boolean look(int source) {
        long sealed = cursor.sealed(source);
        Cursor.Found found =
                sealed < 0 ? Cursor.Found.UNKNOWN : cursor.find(source, deploymentKey, deploymentKey.length, sealed);
        switch (found) {
            case FOUND ->
                learn(Arrays.copyOfRange(cursor.buffer(), cursor.offset(), cursor.offset() + cursor.length()), sealed);
            case ABSENT -> learn(null, sealed);
            case UNKNOWN -> {}
        }
        return found != Cursor.Found.UNKNOWN;
    }

    private void learn(byte @Nullable [] row, long atStamp) {
        if (atStamp > stamp) {
            deployment = row;
            stamp = atStamp;
        }
    }

    private boolean isNearest(int replica) {
        List<Integer> held = held();
        return held.isEmpty() || held.contains(replica);
    }

    private void ask(byte[] key) {
        Topology topology = node.topology();
        if (node.now() >= newsDueAt || !topology.isVoter(informant)) {
            List<Integer> held = held();
            List<Integer> voters = informantsTried++ % 2 == 0 && !held.isEmpty()
                    ? held
                    : topology.nodeNumbers().stream().filter(topology::isVoter).toList();
            informant = voters.get(node.host().random().nextInt(voters.size()));
        }
        node.send(informant, new AskCode(key));
    }
}
