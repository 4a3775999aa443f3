package dev.stillframe.examples.documents;

import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Read;
import dev.stillframe.api.ReadsOwnService;
import dev.stillframe.api.Recursive;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** The tree of folders, and the roles granted on each. A folder and its parent may be in different shards. */
@Service(name = "folders", shards = 4)
public final class Folders {
    static final int MOST_LISTED = 1000;

    /** A user, and the folder that they act on. */
    public record Visit(String user, @ShardKey String folder) {
        public Visit {
            Names.check(user);
            Names.checkPath(folder);
        }
    }

    /** {@code user} asks for it. The role {@code NONE} revokes. */
    public record Grant(String user, @ShardKey String folder, Principal to, Role role) {
        public Grant {
            Objects.requireNonNull(to, "whom to grant it to is missing");
            Objects.requireNonNull(role, "the role is missing");
            Names.check(user);
            Names.checkPath(folder);
        }
    }

    public record Claim(@ShardKey String folder, Set<Principal> principals) {}

    public record Child(@ShardKey String parent, String path) {}

    record Folder(Map<Principal, Role> grants) {}

    static final Table<String, Folder> FOLDERS =
            Table.of("folders", String.class, Folder.class).shardedByKey();
    static final Table<Child, Boolean> CHILDREN =
            Table.of("children", Child.class, Boolean.class).shardedBy("parent");

    private Folders() {}

    /** Anyone can make a top-level folder, and then owns it. */
    @Exposed
    @ReadsOwnService
    public static void create(Update cx, Visit visit) {
        Optional<String> parent = Names.parent(visit.folder());
        parent.ifPresent(path -> require(cx, new Visit(visit.user(), path), Role.EDITOR));
        if (cx.get(FOLDERS, visit.folder()).isPresent()) {
            throw new Rejected(visit.folder() + " exists already");
        }
        cx.put(
                FOLDERS,
                visit.folder(),
                new Folder(parent.isPresent() ? Map.of() : Map.of(Principal.user(visit.user()), Role.OWNER)));
        parent.ifPresent(path -> cx.send(Folders::adopt, new Child(path, visit.folder())));
    }

    public static void adopt(Update cx, Child child) {
        cx.put(CHILDREN, child, true);
    }

    @Exposed
    @ReadsOwnService
    public static void grant(Update cx, Grant grant) {
        require(cx, new Visit(grant.user(), grant.folder()), Role.OWNER);
        var grants = new HashMap<>(cx.get(FOLDERS, grant.folder()).orElseThrow().grants());
        if (grant.role().includes(Role.VIEWER)) {
            grants.put(grant.to(), grant.role());
        } else {
            grants.remove(grant.to());
        }
        cx.put(FOLDERS, grant.folder(), new Folder(grants));
    }

    /** The best role that any of the principals has on a folder or above it. Nobody has one on a missing folder. */
    @Recursive
    public static Role role(Read cx, Claim claim) {
        Optional<Pending<Role>> inherited = Names.parent(claim.folder())
                .map(parent -> cx.ask(Folders::role, new Claim(parent, claim.principals())));
        return cx.get(FOLDERS, claim.folder())
                .map(folder -> claim.principals().stream()
                        .map(principal -> folder.grants().getOrDefault(principal, Role.NONE))
                        .reduce(inherited.map(Pending::get).orElse(Role.NONE), Role::orBetter))
                .orElse(Role.NONE);
    }

    public static List<String> children(Read cx, @ShardKey String folder) {
        return cx.scanPrefix(CHILDREN, MOST_LISTED, folder).stream()
                .map(row -> row.key().path())
                .toList();
    }

    /** Only makes calls, so reads and updates of any service can use it. */
    static void require(Context cx, Visit visit, Role needed) {
        Set<Principal> principals = cx.call(Groups::principalsOf, visit.user());
        if (!cx.call(Folders::role, new Claim(visit.folder(), principals)).includes(needed)) {
            throw new Rejected(visit.user() + " needs the role " + needed + " on " + visit.folder());
        }
    }
}
