package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Place;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node, or one replica that a shared node holds, as the cluster file lists it. Such a replica has its node's address and key.
 *
 * @param node its number in the topology
 * @param id its name, such as {@code g0-r1}
 * @param site the zone or data centre of its host
 * @param publicKey the 32-byte Ed25519 key that checks its signatures
 * @param retiredKeys those of the machines that held its slot before, which still check old proofs
 */
public record Member(
        int node,
        String id,
        String host,
        int httpPort,
        int linkPort,
        @Nullable String site,
        byte[] publicKey,
        List<byte[]> retiredKeys) {
    /** How often this node has been replaced. Of two machines that claim a slot, the later generation holds it. */
    public int generation() {
        return retiredKeys.size();
    }

    /** Every key that has ever signed for this node. */
    public List<byte[]> publicKeys() {
        return Stream.concat(retiredKeys.stream(), Stream.of(publicKey)).toList();
    }

    public boolean hasHad(byte[] key) {
        return publicKeys().stream().anyMatch(own -> Arrays.equals(own, key));
    }

    /** Whether two commands have given this slot different successors. */
    boolean rivals(Member other) {
        return !hasHad(other.publicKey) && !other.hasHad(publicKey);
    }

    /** This replica at a node's address. Each key that the node has had since this replica's makes a new generation of it. */
    Member heldBy(Member holder) {
        List<byte[]> theirs = holder.publicKeys();
        List<byte[]> sinceOwn =
                theirs.stream().dropWhile(key -> !Arrays.equals(key, publicKey)).toList();
        var keys = new ArrayList<>(publicKeys());
        keys.addAll(sinceOwn.isEmpty() ? List.of(holder.publicKey) : sinceOwn.subList(1, sinceOwn.size()));
        byte[] present = keys.removeLast();
        return new Member(
                node, id, holder.host, holder.httpPort, holder.linkPort, holder.site, present, List.copyOf(keys));
    }

    /** A replica that begins on this node. */
    Member holding(int seat, String name) {
        return new Member(seat, name, host, httpPort, linkPort, site, publicKey, List.of());
    }

    public Place place() {
        return new Place(host, site);
    }

    public boolean hasAddressOf(Member other) {
        return host.equals(other.host) && httpPort == other.httpPort && linkPort == other.linkPort;
    }

    public boolean sharesHostWith(Member other) {
        return host.equals(other.host) || (isLoopback(host) && isLoopback(other.host));
    }

    /** Decided by the spelling alone, so that every machine agrees and no resolver can turn security off. */
    public static boolean isLoopback(String host) {
        InetAddress address = literal(host);
        return address == null ? host.equalsIgnoreCase("localhost") : address.isLoopbackAddress();
    }

    /** Whether the text is an IP address or has the form of a DNS name. */
    static boolean isHost(String host) {
        return literal(host) != null || host.matches("[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?");
    }

    /** The address that a host spells out, or null for a name. */
    static @Nullable InetAddress literal(String host) {
        try {
            return InetAddress.ofLiteral(host);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }
}
