package dev.stillframe.server.link;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Holder;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.Roster;
import dev.stillframe.cluster.UnknownVersionException;
import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.server.net.Tls;
import dev.stillframe.server.net.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.EOFException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's links to all its peers. They are dialled when first needed, and a batch that cannot be sent is dropped. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Links {
    private static final Logger LOG = LoggerFactory.getLogger(Links.class);

    private static final int MAX_STRANGERS = 1_024;
    private static final int MAX_COMPLAINTS_PER_SWEEP = 3;

    /** Past this, TCP's own backoff would leave a healed link silent for longer than a new one takes to make. */
    private static final int MAX_SILENCE_MS = 3_000;

    private final Membership membership;
    private final Handshake.Identity identity;
    private final Transport transport;
    private final Tls tls;
    private final Addresses addresses;
    private final Inbox inbox;
    private final long maxBacklogBytes;
    private final long maxStrangers = Math.clamp(mostDescriptors() / 8, 1, MAX_STRANGERS);
    private final Arrivals arrivals;
    private final Buffers buffers = new Buffers();
    private final Renewal renewal = new Renewal();
    private final Knocks knocks = new Knocks();
    private BooleanSupplier ready = () -> false;

    /** Whom it dials unasked, until one of them admits it. */
    private List<Integer> doors = List.of();

    private Peer[] peers = {};

    /** Accepted links that have proved nothing yet, oldest first. */
    private final SequencedSet<Link> strangers = new LinkedHashSet<>();

    private long droppedBatches;
    private long refusedLinks;
    private int complaints;

    /** {@code resolver} runs name look-ups, which block. */
    public Links(
            Membership membership,
            int self,
            Supplier<Secrets> secrets,
            long heapBytes,
            Transport transport,
            Tls tls,
            Executor resolver,
            Inbox inbox) {
        this.membership = membership;
        this.identity = new Handshake.Identity(
                membership::topology, self, secrets, new SecureRandom(), () -> ready.getAsBoolean());
        this.transport = transport;
        this.tls = tls;
        this.addresses = new Addresses(resolver, transport.loop());
        this.inbox = inbox;
        this.maxBacklogBytes = Math.max(heapBytes / 8, 32 << 20);
        this.arrivals = new Arrivals(heapBytes);
        meetPeers();
    }

    private static long mostDescriptors() {
        return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();
    }

    private void meetPeers() {
        Peer[] known = peers;
        peers = new Peer[membership.topology().nodes()];
        Arrays.setAll(peers, node -> node < known.length ? known[node] : new Peer(identity.self() < node));
    }

    public void listen(InetSocketAddress address) {
        transport.listen(address, this::accept);
    }

    /** For a new node whose epoch may not have begun: knocks at these nodes until one admits it. */
    public void knockAt(List<Integer> nodes, BooleanSupplier isReady) {
        doors = nodes;
        ready = isReady;
    }

    public Knocks knocks() {
        return knocks;
    }

    /** Never calls the inbox before it returns. */
    public void send(int node, byte[] batch, int length) {
        if (length <= 0 || length > Link.MAX_BATCH_BYTES) {
            throw new IllegalArgumentException("a link cannot carry a batch of " + length + " bytes");
        }
        if (!membership.topology().hasNode(node)) {
            return;
        }
        Peer peer = peers[node];
        Link link = peer.link();
        peer.used();
        if ((link != null && link.isFull()) || !hasRoom(node, length)) {
            droppedBatches++;
        } else if (link != null) {
            link.send(batch, length);
        } else {
            droppedBatches += peer.hold(batch, length);
            if (!peer.isDialling()) {
                beginDialling(node);
            }
        }
    }

    /**
     * What waits for a socket is in direct memory, which the JVM limits to the size of the heap. A peer that keeps up has
     * a second share, so that those that stall cannot shut it out, and this node's own group has a smaller one.
     */
    private boolean hasRoom(int node, int length) {
        if (peers[node].backlogBytes() > 0) {
            return backlogBytes() <= maxBacklogBytes
                    || (identity.isSibling(node) && siblingsBacklogBytes() <= maxBacklogBytes / 2);
        }
        return length <= Arrivals.SMALL_BYTES || identity.isSibling(node) || backlogBytes() <= 2 * maxBacklogBytes;
    }

    /** Tries to link to a peer, with nothing to send. */
    public void open(int node) {
        if (peers[node].link() == null && !peers[node].isDialling()) {
            beginDialling(node);
        }
    }

    public String hostOf(int node) {
        return membership.member(node).host().toLowerCase(Locale.ROOT);
    }

    /** How many peers it has a link to. */
    public long openCount() {
        return Arrays.stream(peers).filter(peer -> peer.link() != null).count();
    }

    private void beginDialling(int node) {
        Peer peer = peers[node];
        peer.awaits(transport.loop().schedule(() -> resolve(node), peer.beginDialling(), TimeUnit.NANOSECONDS));
    }

    /** Cuts off the machines that a roster replaces or removes. */
    private void learn(Roster roster) {
        List<Integer> ousted = membership.learn(roster);
        meetPeers();
        ousted.forEach(node -> peers[node].ousted());
    }

    /** Takes an operator's roster, unless it is out of date. Only the controller raises the version. */
    public void announce(byte[] text) {
        Roster roster = Roster.parse(text, membership.config());
        membership.requireCurrent(roster);
        take(roster.atVersion(membership.config().changes().version()));
    }

    /** Peers that turned this node away may now listen. */
    public void take(Roster roster) {
        learn(roster);
        for (int node : membership.topology().nodeNumbers()) {
            if (peers[node].endBackoff()) {
                beginDialling(node);
            }
        }
    }

    /** Whether a node that has dialled has yet to say who it is. */
    public boolean isGreeting() {
        return !strangers.isEmpty();
    }

    /** Has every peer prove itself again, within a few seconds. */
    public void renew() {
        renewal.doubtAll();
    }

    /** Call this once a second. */
    public void sweep() {
        complaints = 0;
        arrivals.sweep();
        renewal.sweep();
        knocks.sweep();
        if (doors.stream()
                .anyMatch(node ->
                        peers[node].link() != null || !membership.topology().hasNode(node))) {
            doors = List.of();
            ready = () -> false;
        }
        doors.forEach(this::open);
        for (Peer peer : peers) {
            peer.sweep();
        }
        // Followers say nothing to each other until there is an election, which must not depend on a name server.
        IntStream.range(0, peers.length)
                .filter(node -> membership.topology().hasNode(node) && identity.isSibling(node))
                .forEach(node -> addresses.prepare(membership.member(node)));
    }

    public Map<Gauge, Long> gauges() {
        return Map.of(
                Gauge.LINKS,
                openCount(),
                Gauge.LINK_BACKLOG_BYTES,
                backlogBytes(),
                Gauge.LINK_ARRIVING_BYTES,
                arrivals.heldBytes(),
                Gauge.LINK_BATCHES_DROPPED,
                droppedBatches + arrivals.droppedBatches(),
                Gauge.LINKS_TO_RENEW,
                renewal.left(),
                Gauge.LINKS_REFUSED,
                refusedLinks);
    }

    private long backlogBytes() {
        long total = 0;
        for (Peer peer : peers) {
            total += peer.backlogBytes();
        }
        return total;
    }

    private long siblingsBacklogBytes() {
        return IntStream.range(0, peers.length)
                .filter(identity::isSibling)
                .mapToLong(node -> peers[node].backlogBytes())
                .sum();
    }

    private void accept(Channel channel) {
        if (strangers.size() >= maxStrangers) {
            strangers.getFirst().close(new EOFException("too many handshakes are under way"));
        }
        tls.acceptPeer(channel);
        strangers.add(attach(channel, Handshake.accepting(identity), new Acceptor()));
    }

    private void resolve(int node) {
        Member member = membership.member(node);
        addresses.find(member, address -> dial(member, address));
    }

    private void dial(Member member, InetSocketAddress address) {
        var dialler = new Dialler(member.node());
        if (address.isUnresolved() || peers[member.node()].link() != null) {
            dialler.failed(new UnknownHostException("unknown host " + member.host()));
            return;
        }
        ChannelFuture connecting = transport.connect(address, channel -> {
            tls.dial(channel, member);
            attach(channel, Handshake.dialling(identity, member.node()), dialler);
        });
        if (connecting.cause() != null) {
            // With no descriptor for a socket there is no channel, and Netty would call a listener on a thread of its
            // own.
            dialler.failed(connecting.cause());
            return;
        }
        connecting.addListener(connected -> {
            if (!connected.isSuccess()) {
                dialler.failed(connected.cause());
            }
        });
    }

    private Link attach(Channel channel, Handshake handshake, Link.Listener listener) {
        Transport.limitSilence(channel, MAX_SILENCE_MS);
        var link = new Link(channel, handshake, new FrameReader(buffers.frame, arrivals), listener);
        channel.config().setRecvByteBufAllocator(buffers.reads(link::hasTakenOverTls));
        channel.pipeline().addLast(link);
        renewal.track(link, channel);
        return link;
    }

    private void reportDown(int node) {
        transport.loop().execute(() -> inbox.linkDown(node));
    }

    /** What the two ends do alike. */
    private abstract class End implements Link.Listener {
        abstract void opened(Link link);

        @Override
        public final void established(Link link) {
            transport.loop().execute(() -> link.takeOverTls(buffers));
            membership.met(link.peer());
            opened(link);
        }

        @Override
        public final void received(int node, byte[] batch, int length) {
            peers[node].used();
            inbox.receive(node, batch, length);
        }

        @Override
        public final void arriving(int node) {
            peers[node].used();
            inbox.arriving(node);
        }

        @Override
        public final byte[] notice() {
            return membership.notice();
        }

        @Override
        public final void certified(int node, Holder holder) {
            if (!holder.mayBe(node, membership.config().roster())) {
                throw new MalformedException("its certificate is that of generation " + holder.generation() + " of "
                        + holder.id() + ", which was replaced or removed, or is another node");
            }
        }

        /** A running node's roster always has its own generation. */
        @Override
        public final void noticed(int node, byte[] notice) {
            Notice heard;
            try {
                heard = Notice.parse(notice, membership.config());
            } catch (UnknownVersionException e) {
                inbox.outdated(e);
                throw e;
            }
            Roster roster = heard.roster();
            learn(roster);
            if (roster.generationOf(node) < membership.member(node).generation()) {
                throw new MalformedException(
                        "it is the old " + membership.member(node).id() + ", which was replaced");
            }
            if (!membership.topology().hasNode(node)) {
                throw new MalformedException(membership.member(node).id() + " was removed from the cluster");
            }
            membership.hear(heard);
        }

        final void lost(Link link, @Nullable Throwable failure) {
            int node = link.peer();
            peers[node].forget(link);
            if (failure != null && peers[node].link() == null) {
                LOG.info("lost the link to {}: {}", membership.member(node).id(), ClusterException.reason(failure));
                reportDown(node);
            }
        }
    }

    private final class Acceptor extends End {
        @Override
        void opened(Link link) {
            strangers.remove(link);
            peers[link.peer()].accept(link);
        }

        @Override
        public void knocked(int node, boolean isReady) {
            knocks.hear(node, isReady);
        }

        @Override
        public void closed(Link link, @Nullable Throwable failure) {
            if (!strangers.remove(link)) {
                lost(link, failure);
                return;
            }
            refusedLinks++;
            if (failure != null && complaints++ < MAX_COMPLAINTS_PER_SWEEP) {
                LOG.warn("turned away {}: {}", link.remoteAddress(), ClusterException.reason(failure));
            }
        }
    }

    private final class Dialler extends End {
        private final int node;
        private boolean settled;

        Dialler(int node) {
            this.node = node;
        }

        @Override
        void opened(Link link) {
            settled = true;
            peers[node].dialSucceeded(link);
        }

        @Override
        public void closed(Link link, @Nullable Throwable failure) {
            if (link.isEstablished() && settled) {
                lost(link, failure);
            } else {
                failed(failure == null ? new EOFException() : failure);
            }
        }

        void failed(Throwable failure) {
            if (settled) {
                return;
            }
            settled = true;
            Peer peer = peers[node];
            boolean news = !peer.isUnreachable();
            peer.dialFailed();
            if (peer.link() == null) {
                if (news) {
                    LOG.info("cannot reach {}: {}", membership.member(node).id(), ClusterException.reason(failure));
                }
                reportDown(node);
            }
        }
    }
}
