package dev.stillframe.core.base.keys;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the holder of a key may do.
 *
 * @param admin includes every other right
 * @param services those that it may call, or none for all
 * @param users null for a program's key
 */
public record Rights(
        boolean admin,
        boolean proofs,
        boolean readsOnly,
        boolean tables,
        List<String> services,
        @Nullable Users users) {
    /** The terms of a key that stands for end users. */
    public record Users(
            String jwks, String audienceClaim, boolean cnfChecked, List<String> origins, int rate, int watches) {
        private boolean hasSourceOf(Users other) {
            return jwks.equals(other.jwks) && audienceClaim.equals(other.audienceClaim);
        }

        private Users and(Users other) {
            return new Users(
                    jwks,
                    audienceClaim,
                    cnfChecked && other.cnfChecked,
                    common(origins, other.origins),
                    Math.min(rate, other.rate),
                    Math.min(watches, other.watches));
        }
    }

    /** What both allow, or null if that is nothing. No source of signing keys is narrower than another, so two allow nothing. */
    public @Nullable Rights and(Rights other) {
        if (users != null && other.users != null && !users.hasSourceOf(other.users)) {
            return null;
        }
        List<String> both = services.isEmpty()
                ? other.services
                : other.services.isEmpty() ? services : common(services, other.services);
        if ((both.isEmpty() && !services.isEmpty()) || (users == null) != (other.users == null)) {
            return null;
        }
        if (admin != other.admin) {
            return admin ? other : this;
        }
        return new Rights(
                admin,
                proofs && other.proofs,
                readsOnly || other.readsOnly,
                tables && other.tables,
                both,
                users == null || other.users == null ? null : users.and(other.users));
    }

    /** The same, for the tokens that {@code other} takes. */
    Rights withSourceOf(Rights other) {
        if (users == null || other.users == null) {
            return this;
        }
        var terms = new Users(
                other.users.jwks,
                other.users.audienceClaim,
                users.cnfChecked,
                users.origins,
                users.rate,
                users.watches);
        return new Rights(admin, proofs, readsOnly, tables, services, terms);
    }

    private static List<String> common(List<String> some, List<String> others) {
        return some.stream().filter(others::contains).toList();
    }

    String digest() {
        return Marks.of(this::write);
    }

    void write(Encoder out) {
        out.bool(admin).bool(proofs).bool(readsOnly).bool(tables);
        Marks.write(services, out);
        out.bool(users != null);
        if (users != null) {
            out.string(users.jwks).string(users.audienceClaim).bool(users.cnfChecked);
            Marks.write(users.origins, out);
            out.varint(users.rate).varint(users.watches);
        }
    }

    static Rights read(Decoder in) {
        return new Rights(
                in.bool(),
                in.bool(),
                in.bool(),
                in.bool(),
                in.list(Decoder::string),
                in.bool()
                        ? new Users(
                                in.string(),
                                in.string(),
                                in.bool(),
                                in.list(Decoder::string),
                                in.below(Integer.MAX_VALUE),
                                in.below(Integer.MAX_VALUE))
                        : null);
    }
}
