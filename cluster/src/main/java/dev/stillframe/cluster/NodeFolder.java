package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.log.Vote;
import dev.stillframe.core.replica.Replica;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's folder, named after it. It is all that the node's machine needs, except that a node which {@code init} made needs the cluster file beside it.
 *
 * @param member the node, or a replica that it holds. Such a replica has the node's keys, and data of its own
 */
public record NodeFolder(Path path, ClusterConfig config, Member member) {
    static final String CLUSTER_SECRET = "cluster.key";
    static final String SIGNING_KEY = "signing.key";
    static final String TLS_KEY = "tls.key";
    static final String OLDEST_EDITION = "tls.oldest";
    /** The cluster file as it was when the node joined, or got a certificate for another host. */
    static final String OWN_FILE = "node.toml";

    private static final String GENERATION = "generation";

    public static NodeFolder open(Path given) {
        Path path = given.toAbsolutePath().normalize();
        if (!Files.isDirectory(path) || path.getParent() == null || ClusterFolder.exists(path)) {
            throw new ClusterException(given + " is not a node's folder, such as DIR/g0-r0");
        }
        Path file = clusterFileOf(path);
        ClusterFolder cluster = file.endsWith(OWN_FILE)
                ? new ClusterFolder(path.getParent(), ClusterFile.read(file))
                : withAddressesIn(path.resolve(OWN_FILE), ClusterFolder.open(path.getParent()));
        String id = path.getFileName().toString();
        Member member = cluster.config().everyMember().stream()
                .filter(each -> each.id().equals(id))
                .findAny()
                .orElseGet(() -> cluster.config().member(id));
        if (cluster.config().topology().isHeld(member.node())) {
            // It is left from before its replica moved, and its generation will say so.
            return new NodeFolder(path, cluster.config(), member);
        }
        return cluster.node(member.node());
    }

    /** A node that has been given another host gets that with its certificate, and the file beside it may be older. */
    private static ClusterFolder withAddressesIn(Path own, ClusterFolder beside) {
        Roster file = beside.config().roster();
        Roster told = Files.exists(own) ? ClusterFile.read(own).roster() : file;
        if (told.addressEpoch() <= file.addressEpoch()) {
            return beside;
        }
        List<Member> members = file.everyMember().stream()
                .map(member -> told.hasMachineOf(member) ? told.everyMember().get(member.node()) : member)
                .toList();
        return new ClusterFolder(
                beside.path(),
                beside.config().with(new Roster(file.topology(), members, file.signers(), told.addressEpoch())));
    }

    /** The same folder, as this node or one of its replicas uses it under that configuration. */
    public NodeFolder replica(ClusterConfig latest, int seat) {
        return new NodeFolder(path, latest, latest.member(seat));
    }

    /** The same, under a topology that has the same machines. */
    public NodeFolder under(Topology later) {
        return replica(config.with(config.roster().with(later, config.everyMember())), member.node());
    }

    /** Makes the folder, with its signing key and nothing else. */
    void create(byte[] signingKey) throws IOException {
        Files.createDirectory(path);
        if (member.generation() > 0) {
            PrivateFile.write(path.resolve(GENERATION), Integer.toString(member.generation()));
        }
        PrivateFile.write(path.resolve(SIGNING_KEY), HexFormat.of().formatHex(signingKey));
    }

    /** The last of its keys, since a folder that has these counts as whole. */
    void write(Secrets secrets) throws IOException {
        SecretsFile.write(path.resolve(CLUSTER_SECRET), secrets);
    }

    /** Writes the data of a node whose group, if it has one, is new, and begins with {@code first} or nothing. A replica with no data is blank. */
    void format(@Nullable Checkpoint first) {
        write(data -> {
            if (first != null) {
                Replica.format(data, first);
            } else if (config.topology().isVoter(member.node())) {
                Replica.format(data);
            }
        });
    }

    /** The same from a backup's file, whose state {@code change} turns into the first. */
    void format(Path backup, UnaryOperator<Checkpoint> change) {
        write(data -> {
            try (var file = new DataFile(backup.toString(), FileChannel.open(backup))) {
                Replica.format(data, file, change);
            }
        });
    }

    private interface FirstData {
        void writeTo(DataFolder data) throws IOException;
    }

    private void write(FirstData first) {
        try (DataFolder data = DataFolder.lock(data())) {
            first.writeTo(data);
            Identity.issue(this, data);
            Ownership.inherit(data());
        } catch (IOException e) {
            throw ClusterException.of("cannot write " + data(), e);
        }
    }

    /** A copy that is made of this folder later is a blank replica, which cannot pass for its group at the beginning. */
    void noteBegun() {
        try {
            if (Files.isWritable(data()) && Files.deleteIfExists(data().resolve(Vote.FIRST_FILE))) {
                DataFolder.sync(data());
            }
        } catch (IOException e) {
            throw ClusterException.of("cannot change " + data(), e);
        }
    }

    /**
     * Makes what a start relies on outlast a loss of power, since whoever copied it here may not have: the cluster file, the keys, the
     * identity and the roster, and each folder on the way to them. The replica syncs its log and its state as it opens them.
     */
    public void sync() throws IOException {
        var relied = new ArrayList<>(List.of(clusterFile(), data()));
        try (Stream<Path> keys = Files.list(path);
                Stream<Path> stored = Files.list(data())) {
            Stream.concat(keys, stored.filter(file -> file.toString().endsWith(".toml")))
                    .filter(Files::isRegularFile)
                    .forEach(relied::add);
        }
        var synced = new HashSet<Path>();
        for (Path each : relied) {
            for (Path way : List.of(
                    each.toAbsolutePath(), each.toFile().getCanonicalFile().toPath())) {
                for (Path step = way; step != null && synced.add(step); step = step.getParent()) {
                    syncIfAble(step);
                }
            }
        }
    }

    /** What lies outside the data may be closed to this user, or be part of a read-only image, which has no syncs. */
    private void syncIfAble(Path fileOrFolder) throws IOException {
        try {
            DataFolder.sync(fileOrFolder);
        } catch (IOException e) {
            if (fileOrFolder.startsWith(data().toAbsolutePath())) {
                throw e;
            }
        }
    }

    /** Refuses to let this folder act for a slot that another machine holds, as {@code holder} describes it. */
    public void requireHolds(Member holder) {
        int generation = generation();
        if (generation != holder.generation()) {
            throw new ClusterException(holder.id() + " is generation " + holder.generation() + " on " + holder.host()
                    + ", and this folder is generation " + generation
                    + ". Either it was replaced and must not run again, or its cluster.toml is out of date");
        }
    }

    /** How often its slot had been replaced when this folder was made. */
    public int generation() {
        return number(GENERATION);
    }

    /** The one beside it, unless that is missing or from before this machine joined. */
    public Path clusterFile() {
        return clusterFileOf(path);
    }

    private static Path clusterFileOf(Path folder) {
        Path own = folder.resolve(OWN_FILE);
        Path beside = folder.resolveSibling(ClusterFile.NAME);
        if (!Files.exists(own)) {
            return beside;
        }
        try {
            return Files.exists(beside) && knowsKeyIn(folder, ClusterFile.read(beside)) ? beside : own;
        } catch (ClusterException _) {
            return beside; // Whoever reads it says what is wrong. It may narrow a key, so it must not be passed over.
        }
    }

    private static boolean knowsKeyIn(Path folder, ClusterConfig config) {
        byte[] key = Keys.publicKeyOf(key(folder.resolve(SIGNING_KEY)));
        return config.everyMember().stream().anyMatch(member -> member.hasHad(key));
    }

    /** Whether it is here, with the keys of the machine that its member is. */
    boolean isAtHand() {
        return Files.exists(path.resolve(CLUSTER_SECRET))
                && Arrays.equals(Keys.publicKeyOf(key(path.resolve(SIGNING_KEY))), member.publicKey());
    }

    /** Lets it run with no other file. The cluster must have agreed on it, since it tells its peers of all that this file says. */
    void writeOwnFile() {
        try {
            TextFile.write(path.resolve(OWN_FILE), ClusterFileText.of(config), path.resolveSibling(ClusterFile.NAME));
        } catch (IOException e) {
            throw ClusterException.of("cannot write " + path.resolve(OWN_FILE), e);
        }
    }

    /** All that the node writes is in here. Each replica of a shared node has a folder inside the node's. */
    public Path data() {
        Path data = path.resolve("data");
        return config.topology().isHeld(member.node()) ? data.resolve(member.id()) : data;
    }

    /** The same on every node. It authenticates tokens, and proves to a peer that this node is a member. */
    public Secrets secrets() {
        return SecretsFile.read(path.resolve(CLUSTER_SECRET));
    }

    /** The one that the cluster began with, whose hashes name it. */
    public byte[] clusterSecret() {
        return secrets().founding();
    }

    /** The oldest {@link Edition} of certificate that a peer may show. */
    public int oldestEdition() {
        return number(OLDEST_EDITION);
    }

    /** 0 if the file is missing. */
    private int number(String name) {
        Path file = path.resolve(name);
        String text = Files.exists(file) ? PrivateFile.read(file) : "0";
        if (!text.matches("[0-9]{1,9}")) {
            throw new ClusterException(file + " is damaged: it must hold a number");
        }
        return Integer.parseInt(text);
    }

    /** Of all the files that a rotation changes. It has 48 bits, which a gauge holds exactly. */
    public long keysFingerprint() {
        var all = new Encoder();
        Stream.of(path.resolve(CLUSTER_SECRET), tlsCertificate(), authorityCertificate(), path.resolve(OLDEST_EDITION))
                .forEach(file -> all.string(Files.exists(file) ? PrivateFile.read(file) : ""));
        return new Decoder(Sha256.of(all.toBytes())).i64() >>> 16;
    }

    /** A number that rotations raise, and that is the same in every folder which has had the same steps. No write of theirs lowers it, so a folder in which one was killed is not taken for an old copy. */
    public long rotationStep() {
        Secrets secrets = secrets();
        long retiredAtMs =
                secrets.retired().isEmpty() ? 0 : secrets.retired().getFirst().lastFrame() / 1000;
        long step =
                retiredAtMs + secrets.next().size() + 2L * secrets.previous().size();
        try {
            if (!Files.exists(tlsCertificate())) {
                return step;
            }
            int edition = Edition.of(PemFile.certificate(tlsCertificate()));
            boolean underWay = edition > oldestEdition()
                    || PemFile.certificates(authorityCertificate()).size() > 1;
            return step + 2L * (edition + oldestEdition()) + (underWay ? 1 : 0);
        } catch (GeneralSecurityException e) {
            throw ClusterException.of("cannot read the certificates in " + path, e);
        }
    }

    /** Whether it accepts both the old and the new of a rotation. */
    public boolean isAmidRotation() {
        try {
            return secrets().accepted().size() > 1
                    || (Files.exists(tlsCertificate())
                            && (PemFile.certificates(authorityCertificate()).size() > 1
                                    || Edition.of(PemFile.certificate(tlsCertificate())) > oldestEdition()));
        } catch (GeneralSecurityException e) {
            throw ClusterException.of("cannot read the certificates in " + path, e);
        }
    }

    /** This node's Ed25519 private key. */
    public byte[] signingKey() {
        byte[] key = key(path.resolve(SIGNING_KEY));
        if (!Arrays.equals(Keys.publicKeyOf(key), member.publicKey())) {
            throw new ClusterException(path.resolve(SIGNING_KEY)
                    + " is damaged or another node's: it does not match the public_key of " + member.id() + " in "
                    + ClusterFile.NAME + ". Copy both here again, or use `stillframe replace`");
        }
        return key;
    }

    public Path tlsKey() {
        return PemFile.holds(tlsCertificate(), PemFile.KEY) ? tlsCertificate() : path.resolve(TLS_KEY);
    }

    public Path tlsCertificate() {
        return path.resolve("tls.pem");
    }

    public Path authorityCertificate() {
        return path.resolve(ClusterFolder.AUTHORITY_CERTIFICATE);
    }

    private static byte[] key(Path file) {
        String hex = PrivateFile.read(file);
        if (hex.length() != 2 * Keys.BYTES || !hex.chars().allMatch(HexFormat::isHexDigit)) {
            throw new ClusterException(file + " is damaged: it must hold 64 hexadecimal digits");
        }
        return HexFormat.of().parseHex(hex);
    }
}
