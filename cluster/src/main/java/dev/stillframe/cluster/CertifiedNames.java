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
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        return names != null && names.stream().anyMatch(name -> matches(String.valueOf(name.get(1)), host));
    }

    private static boolean matches(String name, String host) {
        InetAddress address = Member.literal(host);
        return address != null
                ? address.equals(Member.literal(name))
                : name.equalsIgnoreCase(host) || name.equalsIgnoreCase(host.replaceFirst("^[^.]+", "*"));
    }
}
