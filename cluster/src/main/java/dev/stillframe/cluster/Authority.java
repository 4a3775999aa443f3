package dev.stillframe.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority. Keys are P-256, which every HTTP client accepts. */
final class Authority {
    // A wrong wall clock must not cause an outage, so certificates do not expire (RFC 5280, 4.1.2.5).
    private static final Instant NOT_BEFORE = Instant.EPOCH;
    static final String ALGORITHM = "SHA256withECDSA";
    private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");

    private final SecureRandom random = new SecureRandom();
    private final X500Name name;
    private final KeyPair keys;
    private final String certificate;

    Authority() throws IOException, GeneralSecurityException {
        name = new X500Name("CN=Stillframe cluster " + Long.toHexString(random.nextLong()));
        keys = newKeys();
        certificate = sign(draft(name, keys.getPublic(), 0)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    /** The one that signs for a cluster. */
    static Authority of(Path clusterFolder) throws GeneralSecurityException {
        Path key = clusterFolder.resolve(ClusterFolder.AUTHORITY_KEY);
        Path trusted = clusterFolder.resolve(ClusterFolder.AUTHORITY_CERTIFICATE);
        var authority = new Authority(key, PemFile.holds(key, PemFile.CERTIFICATE) ? key : trusted);
        for (X509Certificate certificate : PemFile.certificates(trusted)) {
            if (authority.signsAs(certificate)) {
                return authority;
            }
        }
        throw new ClusterException(key + " is not the key of an authority in " + trusted
                + ". If that is lost, `stillframe rotate authority` makes a new one");
    }

    private boolean signsAs(X509Certificate trusted) throws GeneralSecurityException {
        return trusted.getPublicKey().equals(keys.getPublic()) && PemFile.isKeyOf(keys.getPrivate(), trusted);
    }

    Authority(Path keyFile, Path certificateFile) throws GeneralSecurityException {
        X509Certificate own = PemFile.certificate(certificateFile);
        name = X500Name.getInstance(own.getSubjectX500Principal().getEncoded());
        keys = new KeyPair(own.getPublicKey(), PemFile.privateKey(keyFile));
        certificate = PemFile.text(own);
    }

    String certificate() {
        return certificate;
    }

    /** Its key and its certificate, in one file so that they change together. */
    void saveWhole(Path file) {
        PemFile.write(file, privatePem(keys) + "\n" + certificate);
    }

    void save(Path clusterFolder) throws IOException {
        PemFile.write(clusterFolder.resolve(ClusterFolder.AUTHORITY_KEY), privatePem(keys));
        Files.writeString(
                clusterFolder.resolve(ClusterFolder.AUTHORITY_CERTIFICATE),
                certificate + "\n",
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.DSYNC);
        Ownership.inherit(clusterFolder.resolve(ClusterFolder.AUTHORITY_CERTIFICATE));
    }

    static void requireName(String name) {
        if (!Member.isHost(name.replaceFirst("^\\*\\.(?=.*[A-Za-z])", ""))) {
            throw new ClusterException(
                    "'" + name + "' is not a host name, a name such as *.example.com or an IP address");
        }
    }

    /** Gives a node a key, and a certificate for its host that serves for HTTP and for both ends of a link. */
    void issue(NodeFolder folder, int edition) throws IOException, GeneralSecurityException {
        KeyPair nodeKeys = newKeys();
        GeneralName[] names = Stream.concat(Stream.of(folder.member().host()), folder.config().names().stream())
                .distinct()
                .map(host -> new GeneralName(
                        Member.literal(host) == null ? GeneralName.dNSName : GeneralName.iPAddress, host))
                .toArray(GeneralName[]::new);
        var purposes = new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        String issued = sign(draft(Holder.subjectOf(folder.member()), nodeKeys.getPublic(), edition)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names)));
        if (edition == 0) {
            PemFile.write(folder.tlsKey(), privatePem(nodeKeys));
            PemFile.write(folder.tlsCertificate(), issued);
        } else {
            // In one file, so that neither a crash nor half a copy leaves a key with another's certificate.
            PrivateFile.closeLike(folder.tlsKey(), folder.tlsCertificate());
            PemFile.write(folder.tlsCertificate(), privatePem(nodeKeys) + "\n" + issued);
            Files.deleteIfExists(folder.path().resolve(NodeFolder.TLS_KEY));
        }
    }

    private X509v3CertificateBuilder draft(X500Name subject, PublicKey key, int edition)
            throws IOException, GeneralSecurityException {
        var ids = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        name,
                        Edition.serial(edition, random),
                        Date.from(NOT_BEFORE),
                        Date.from(NOT_AFTER),
                        subject,
                        key)
                .addExtension(Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(key))
                .addExtension(
                        Extension.authorityKeyIdentifier, false, ids.createAuthorityKeyIdentifier(keys.getPublic()));
    }

    private String sign(X509v3CertificateBuilder draft) throws IOException, GeneralSecurityException {
        try {
            var signer = new JcaContentSignerBuilder(ALGORITHM).build(keys.getPrivate());
            return PemFile.text(PemFile.CERTIFICATE, draft.build(signer).getEncoded());
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static String privatePem(KeyPair keys) {
        return PemFile.text(keys.getPrivate());
    }
}
