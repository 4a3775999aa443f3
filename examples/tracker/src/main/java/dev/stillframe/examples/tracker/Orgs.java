package dev.stillframe.examples.tracker;

import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.time.DateTimeException;
import java.time.ZoneId;

/** The tenants and their members. The caller says who acts, so only a trusted server may call the tracker. */
@Service(name = "orgs", shards = 4)
public final class Orgs {
    /** {@code zone} is such as {@code Europe/Berlin}. */
    public record Org(@ShardKey String org, String owner, String zone) {}

    public record Member(@ShardKey String org, String user) {}

    public record Invitation(@ShardKey String org, String actor, String user) {}

    static final Table<String, Org> ORGS =
            Table.of("orgs", String.class, Org.class).shardedByKey();
    static final Table<Member, Boolean> MEMBERS =
            Table.of("members", Member.class, Boolean.class).shardedBy("org");

    private Orgs() {}

    @Exposed
    public static void create(Update cx, Org org) {
        // Such a name needs no escaping in the JSON of an outside call.
        if (!org.org().matches("[a-z0-9-]{1,40}")) {
            throw new Rejected("bad_name", "a name has up to 40 small letters, digits and hyphens");
        }
        try {
            var _ = ZoneId.of(org.zone());
        } catch (DateTimeException _) {
            throw new Rejected("bad_zone", "there is no such time zone");
        }
        if (cx.get(ORGS, org.org()).isPresent()) {
            throw new Rejected("exists", "that name is taken");
        }
        cx.put(ORGS, org.org(), org);
        cx.put(MEMBERS, new Member(org.org(), org.owner()), true);
        cx.send(Issues::awaitNight, new Issues.Night(org.org(), org.zone()));
    }

    @Exposed
    public static void invite(Update cx, Invitation invitation) {
        if (!find(cx, invitation.org()).owner().equals(invitation.actor())) {
            throw new Rejected("forbidden", "only the owner may invite");
        }
        cx.put(MEMBERS, new Member(invitation.org(), invitation.user()), true);
    }

    public static Org get(Read cx, @ShardKey String org) {
        return find(cx, org);
    }

    public static boolean isMember(Read cx, Member member) {
        return cx.get(MEMBERS, member).isPresent();
    }

    static void requireMember(Context cx, String org, String user) {
        if (!cx.call(Orgs::isMember, new Member(org, user))) {
            throw new Rejected("forbidden", "only members may do that");
        }
    }

    private static Org find(Context cx, String org) {
        return cx.get(ORGS, org).orElseThrow(() -> new Rejected("missing", "there is no such organisation"));
    }
}
