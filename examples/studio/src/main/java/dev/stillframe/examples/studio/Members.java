package dev.stillframe.examples.studio;

import dev.stillframe.api.Atomic;
import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Index;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;
import java.util.Optional;

/** Credits only ever pass from one member to another, so every read finds the same total. */
@Service(name = "members", shards = 12)
public final class Members {
    /** Somebody who joins, or has joined. */
    public record Member(@ShardKey long id, long credits) {}

    /** It begins in the payer's shard. */
    public record Transfer(@ShardKey long from, long to, long amount) {
        public Transfer {
            if (amount <= 0) {
                throw new IllegalArgumentException("the amount must be positive");
            }
        }
    }

    /** An amount to add, or to take away. */
    public record Credit(@ShardKey long member, long amount) {}

    /** The name that a member wants. */
    public record Rename(@ShardKey long member, String name) {}

    static final Table<Long, Long> CREDITS =
            Table.of("credits", Long.class, Long.class).shardedByKey();
    static final Table<Long, String> NAMES =
            Table.of("names", Long.class, String.class).shardedByKey();
    static final Index<String, Long, String> HOLDERS =
            NAMES.index("holders", String.class, name -> name).unique();

    private Members() {}

    @Exposed
    public static void join(Update cx, Member member) {
        if (cx.get(CREDITS, member.id()).isPresent()) {
            throw new Rejected(member.id() + " is a member already");
        }
        cx.put(CREDITS, member.id(), member.credits());
    }

    @Exposed
    public static void load(Update cx, List<Member> members) {
        members.forEach(member -> join(cx, member));
    }

    @Exposed
    @Atomic
    public static void transfer(Update cx, Transfer transfer) {
        credit(cx, new Credit(transfer.from(), -transfer.amount()));
        cx.update(Members::credit, new Credit(transfer.to(), transfer.amount()));
    }

    public static void credit(Update cx, Credit credit) {
        long credits = Math.addExact(creditsOf(cx, credit.member()), credit.amount());
        if (credits < 0) {
            throw new Rejected(credit.member() + " has too few credits");
        }
        cx.put(CREDITS, credit.member(), credits);
    }

    /** If the new name is taken, the member keeps the old one. */
    @Exposed
    @Atomic
    public static void rename(Update cx, Rename rename) {
        cx.put(NAMES, rename.member(), rename.name());
    }

    @Exposed
    public static long credits(Read cx, @ShardKey long member) {
        return creditsOf(cx, member);
    }

    @Exposed
    public static Optional<String> name(Read cx, @ShardKey long member) {
        return cx.get(NAMES, member);
    }

    @Exposed
    public static Optional<Long> holder(Read cx, @ShardKey String name) {
        return cx.scan(HOLDERS.at(name), 1).rows().stream().map(Row::key).findFirst();
    }

    /** The credits of the members whose ids are below a number. */
    @Exposed
    public static long total(Read cx, @ShardKey long below) {
        return cx.askAll(Members::subtotal, below).get().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    public static long subtotal(Read cx, long below) {
        return cx.scan(CREDITS, null, below, Integer.MAX_VALUE).stream()
                .mapToLong(Row::value)
                .sum();
    }

    private static long creditsOf(Context cx, long member) {
        return cx.get(CREDITS, member).orElseThrow(() -> new Rejected(member + " is not a member"));
    }
}
