package dev.stillframe.cluster;

import static java.util.stream.Collectors.joining;

import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Reads and writes keys and certificates, with the JDK alone. */
public final class PemFile {
    static final String KEY = "PRIVATE KEY";
    static final String CERTIFICATE = "CERTIFICATE";
    private static final Pattern BLOCK = Pattern.compile("-----BEGIN [^-]*-----[^-]*-----END [^-]*-----\n?");

    private PemFile() {}

    public static PrivateKey privateKey(Path pem) throws GeneralSecurityException {
        return KeyFactory.getInstance("EC")
                .generatePrivate(new PKCS8EncodedKeySpec(blocks(pem, KEY).getFirst()));
    }

    public static X509Certificate certificate(Path pem) throws GeneralSecurityException {
        return certificates(pem).getFirst();
    }

    public static boolean isKeyOf(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        var signature = Signature.getInstance(Authority.ALGORITHM);
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        return signature.verify(signed);
    }

    /** At least one. */
    public static List<X509Certificate> certificates(Path pem) throws GeneralSecurityException {
        var all = new ArrayList<X509Certificate>();
        for (byte[] der : blocks(pem, CERTIFICATE)) {
            all.add((X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der)));
        }
        return all;
    }

    public static String text(PrivateKey key) {
        return text(KEY, key.getEncoded());
    }

    public static String text(X509Certificate certificate) throws GeneralSecurityException {
        return text(CERTIFICATE, certificate.getEncoded());
    }

    static String text(String label, byte[] der) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----";
    }

    /** Puts the blocks of {@code text} in the place of the file's. The comments around those stay. */
    static void write(Path pem, String text) {
        String blocks = BLOCK.matcher(text)
                .results()
                .map(block -> block.group().strip() + "\n")
                .collect(joining());
        String old = Files.exists(pem) ? PrivateFile.read(pem) + "\n" : "";
        String[] comments = BLOCK.split(old, -1);
        comments[0] = comments.length > 1 ? comments[0] + blocks : blocks;
        PrivateFile.write(pem, String.join("", comments).strip());
    }

    static boolean holds(Path pem, String label) {
        return Files.exists(pem) && PrivateFile.read(pem).contains("-----BEGIN " + label);
    }

    private static List<byte[]> blocks(Path pem, String label) throws GeneralSecurityException {
        List<byte[]> blocks = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END")
                .matcher(PrivateFile.read(pem))
                .results()
                .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
                .toList();
        if (blocks.isEmpty()) {
            throw new GeneralSecurityException(pem.getFileName() + " holds no " + label);
        }
        return blocks;
    }
}
