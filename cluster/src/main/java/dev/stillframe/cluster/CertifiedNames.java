package dev.stillframe.cluster;

import java.net.InetAddress;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;

/** The hosts under which peers and clients take a certificate. */
public final class CertifiedNames {
    private CertifiedNames() {}

    public static boolean cover(X509Certificate certificate, String host) throws CertificateParsingException {
        return notCovered(List.of(host), of(certificate)).isEmpty();
    }

    static List<String> of(X509Certificate certificate) throws CertificateParsingException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        return names == null
                ? List.of()
                : names.stream().map(name -> String.valueOf(name.get(1))).toList();
    }

    /** Those of these hosts under which nobody would take a certificate that has these names. */
    static List<String> notCovered(List<String> hosts, List<String> names) {
        return hosts.stream()
                .filter(host -> names.stream().noneMatch(name -> matches(name, host)))
                .toList();
    }

    private static boolean matches(String name, String host) {
        InetAddress address = Member.literal(host);
        return address != null
                ? address.equals(Member.literal(name))
                : name.equalsIgnoreCase(host) || name.equalsIgnoreCase(host.replaceFirst("^[^.]+", "*"));
    }
}
