package dev.stillframe.core.base.keys;

import dev.stillframe.core.base.keys.Keyring.Credential;
import dev.stillframe.core.base.keys.Keyring.Grant;
import java.util.List;

/**
 * Judges what a file offers before it is merged, since a merge is for good and cannot tell which side came first. Whatever the file has
 * taken away stands. What it gives is left out wherever the cluster knows something of that secret, or of those users, that the file does
 * not.
 */
final class Admission {
    private final Keyring offered;
    private final Keyring known;

    /** What the cluster has, but for what the file ends. */
    private final Keyring left;

    private Admission(Keyring offered, Keyring known) {
        this.offered = offered;
        this.known = known;
        this.left = known.without(offered.revocations(), offered.replaced());
    }

    static Keyring of(Keyring offered, Keyring known) {
        var admission = new Admission(offered, known);
        List<Credential> credentials =
                offered.credentials().stream().filter(admission::admits).toList();
        return new Keyring(
                offered.revocations(),
                credentials,
                offered.grants().stream().map(admission::withStandingSource).toList(),
                offered.replaced(),
                offered.inherited());
    }

    private boolean admits(Credential credential) {
        List<String> holders = known.namesOf(credential.text());
        if (holders.contains(credential.name())) {
            return true;
        }
        if (left.credentialsOf(credential.name()).stream()
                .anyMatch(rival -> offered.namesOf(rival.text()).isEmpty())) {
            return false;
        }
        if (!holders.isEmpty()) {
            return left.namesOf(credential.text()).isEmpty() && holders.stream().allMatch(this::knowsRightsOf);
        }
        List<String> ends = known.revocations().ending(Marks.ofCredential(credential.text()));
        return Marks.isOfUsers(credential.text()) ? offered.revocations().keys().containsAll(ends) : ends.isEmpty();
    }

    /** A key must not shed a narrowing with its name. */
    private boolean knowsRightsOf(String name) {
        return offered.grantsOf(name).containsAll(left.grantsOf(name));
    }

    /** The users of a key keep their signing keys, unless the file has replaced the grant that names those. */
    private Grant withStandingSource(Grant grant) {
        List<Grant> standing = left.grantsOf(grant.name());
        if (standing.isEmpty()
                || standing.contains(grant)
                || left.credentialsOf(grant.name()).isEmpty()) {
            return grant;
        }
        return new Grant(
                grant.name(),
                grant.id(),
                grant.rights().withSourceOf(standing.getFirst().rights()));
    }
}
