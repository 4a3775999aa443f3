package dev.stillframe.cluster;

import java.security.cert.X509Certificate;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;

/**
 * The machine that a certificate was issued to: a node's name, and how many had held that name before. Releases up to 0.2.0
 * left the number out, which reads as 0.
 */
public record Holder(String id, int generation) {
    public static Holder of(X509Certificate certificate) {
        X500Name subject =
                X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
        return new Holder(part(subject, BCStyle.CN, ""), Integer.parseInt(part(subject, BCStyle.GENERATION, "0")));
    }

    static X500Name subjectOf(Member member) {
        return new X500Name(
                "CN=" + member.id() + (member.generation() == 0 ? "" : ",GENERATION=" + member.generation()));
    }

    /** Whether it is this member, or a successor that the member's roster has yet to hear of. */
    public boolean holds(Member member) {
        return id.equals(member.id()) && generation >= member.generation();
    }

    /** Whether it may act as this node. A machine that was replaced or removed may act as none. */
    public boolean mayBe(int node, Roster roster) {
        if (node >= roster.everyMember().size()) {
            return roster.everyMember().stream().noneMatch(member -> member.id().equals(id));
        }
        Member member = roster.everyMember().get(node);
        return holds(member) && (roster.topology().hasNode(node) || generation > member.generation());
    }

    private static String part(X500Name subject, ASN1ObjectIdentifier type, String absent) {
        RDN[] parts = subject.getRDNs(type);
        return parts.length == 0 ? absent : parts[0].getFirst().getValue().toString();
    }
}
