package dev.stillframe.server.link;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.core.base.cluster.Kinship;
import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.host.Directory;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * One end of the exchange that opens a link. Each end proves that it holds the cluster's secret, in a way that is of
 * no use on another connection.
 *
 * <pre>
 * dialler:  hello = magic, version, its release's oldest and newest cluster version, epoch, from, to, whether it is ready, nonce
 * acceptor: nonce, HMAC(acceptor, hello, nonce)
 * dialler:  HMAC(dialler, hello, nonce)
 * </pre>
 *
 * <p>A new node whose epoch has yet to begin gets no link. Its handshake is a <em>knock</em>, which tells the controller that it runs.
 */
final class Handshake {
    static final int MAX_FRAME_BYTES = 256;

    private static final int MAGIC = 0x53464c4b; // SFLK
    /** Of this exchange alone. What follows it goes by the cluster's {@link Version}. */
    private static final int VERSION = 8;

    private static final int NONCE_BYTES = 16;
    private static final int HELLO_BYTES = 6 * Integer.BYTES + Long.BYTES + NONCE_BYTES;
    private static final String HMAC = "HmacSHA256";

    /** What all of a node's handshakes share. */
    record Identity(
            Supplier<Topology> topology,
            int self,
            Supplier<Secrets> secrets,
            SecureRandom random,
            BooleanSupplier ready) {
        Identity(Supplier<Topology> topology, int self, Supplier<Secrets> secrets, SecureRandom random) {
            this(topology, self, secrets, random, () -> false);
        }

        boolean isSibling(int node) {
            return node < topology.get().nodes() && Kinship.shareAGroup(topology.get(), node, self);
        }
    }

    private enum Awaiting {
        HELLO,
        ACCEPTORS_PROOF,
        DIALLERS_PROOF,
        NOTHING
    }

    private final Identity identity;
    private Awaiting awaiting;
    private int peer;
    private Directory.Knock knock = Directory.Knock.UNHEARD;
    private byte[] hello = {};
    private byte[] acceptorsNonce = {};

    private Handshake(Identity identity, Awaiting awaiting, int peer) {
        this.identity = identity;
        this.awaiting = awaiting;
        this.peer = peer;
    }

    static Handshake accepting(Identity identity) {
        return new Handshake(identity, Awaiting.HELLO, -1);
    }

    static Handshake dialling(Identity identity, int peer) {
        return new Handshake(identity, Awaiting.ACCEPTORS_PROOF, peer);
    }

    boolean isDone() {
        return awaiting == Awaiting.NOTHING;
    }

    /** What the dialler said of itself, if it only knocks. */
    Directory.Knock knock() {
        return knock;
    }

    boolean isWithSibling() {
        return identity.isSibling(peer);
    }

    /** Only a claim, until the handshake is done. */
    int peer() {
        return peer;
    }

    void begin(Consumer<byte[]> send) {
        if (awaiting == Awaiting.ACCEPTORS_PROOF) {
            hello = ByteBuffer.allocate(HELLO_BYTES)
                    .putInt(MAGIC)
                    .putInt(VERSION)
                    .putInt(Version.OLDEST)
                    .putInt(Version.NEWEST)
                    .putLong(identity.topology().get().epoch())
                    .putInt(identity.self())
                    .putInt(peer)
                    .put((byte) (identity.ready().getAsBoolean() ? 1 : 0))
                    .put(nonce(), 0, NONCE_BYTES - 1)
                    .array();
            send.accept(hello);
        }
    }

    void receive(byte[] frame, Consumer<byte[]> send) {
        switch (awaiting) {
            case HELLO -> {
                peer = checkHello(ByteBuffer.wrap(frame));
                hello = frame;
                acceptorsNonce = nonce();
                awaiting = Awaiting.DIALLERS_PROOF;
                send.accept(acceptorsProof(identity.secrets().get().current()));
            }
            case ACCEPTORS_PROOF -> {
                acceptorsNonce = Arrays.copyOf(frame, NONCE_BYTES);
                finish(frame, this::acceptorsProof);
                send.accept(mac("dialler", identity.secrets().get().current()));
            }
            case DIALLERS_PROOF -> finish(frame, secret -> mac("dialler", secret));
            case NOTHING -> throw new IllegalStateException("the handshake is over");
        }
    }

    private int checkHello(ByteBuffer in) {
        require(in.remaining() >= 2 * Integer.BYTES && in.getInt() == MAGIC, "it is not a Stillframe node");
        int version = in.getInt();
        require(version == VERSION, "it speaks version " + version + " of the link protocol, not " + VERSION);
        require(in.limit() == HELLO_BYTES, "its hello has the wrong size");
        int oldest = in.getInt();
        int newest = in.getInt();
        require(
                oldest <= Version.NEWEST && newest >= Version.OLDEST,
                "its release has cluster version " + newest + ", and this one " + Version.NEWEST
                        + ". Those two cannot run side by side");
        long epoch = in.getLong();
        int from = in.getInt();
        Topology topology = identity.topology().get();
        boolean knocks = from >= topology.nodes() && epoch == topology.epoch() + 1;
        require(
                from != identity.self() && (knocks || topology.admits(from, epoch)),
                "it is no peer, or has yet to be announced");
        require(in.getInt() == identity.self(), "it meant to reach another node, so the cluster files differ");
        if (knocks) {
            knock = in.get() == 1 ? Directory.Knock.READY : Directory.Knock.RUNNING;
        }
        return from;
    }

    private void finish(byte[] proof, UnaryOperator<byte[]> expected) {
        require(
                identity.secrets().get().accepted().stream()
                        .anyMatch(secret -> MessageDigest.isEqual(expected.apply(secret), proof)),
                "it does not have this cluster's key");
        awaiting = Awaiting.NOTHING;
    }

    private byte[] acceptorsProof(byte[] secret) {
        byte[] mac = mac("acceptor", secret);
        return ByteBuffer.allocate(NONCE_BYTES + mac.length)
                .put(acceptorsNonce)
                .put(mac)
                .array();
    }

    /** The label keeps these apart from each other, and from tokens, which the same secret authenticates. */
    private byte[] mac(String role, byte[] secret) {
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(new SecretKeySpec(secret, HMAC));
            mac.update(("stillframe link " + role).getBytes(US_ASCII));
            mac.update(hello);
            return mac.doFinal(acceptorsNonce);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + HMAC, e);
        }
    }

    private byte[] nonce() {
        byte[] nonce = new byte[NONCE_BYTES];
        identity.random().nextBytes(nonce);
        return nonce;
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new MalformedException(otherwise);
        }
    }
}
