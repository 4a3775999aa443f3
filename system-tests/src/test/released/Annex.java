import dev.stillframe.api.*;
import java.time.*;
import java.util.*;

/**
 * Leaves what only changes to a running cluster store. It gains the parts marked `scrap` and `memo`, and is then rolled back.
 * The mended version has `memo` again.
 */
@Application(name = "annex", services = {Annex.Purses.class /* scrap , Annex.Scrap.class */})
public final class Annex {
    public record Purse(/* memo String memo, */ long coins) {}

    public record Payment(@ShardKey String owner, long coins) {}

    @Service(name = "purses", shards = 2)
    public static final class Purses {
        static final Table<String, Purse> PURSES = Table.of("purses", String.class, Purse.class).shardedByKey();

        @Exposed
        public static long pay(Update cx, Payment payment) {
            Optional<Purse> old = cx.get(PURSES, payment.owner());
            long coins = old.map(Purse::coins).orElse(0L) + payment.coins();
            if (coins < 0) {
                throw new Rejected("too few coins");
            }
            cx.put(PURSES, payment.owner(), new Purse(/* memo old.map(Purse::memo).orElse("of " + payment.owner()), */ coins));
            return coins;
        }

        @Exposed
        public static void payByMessage(Update cx, Payment payment) {
            cx.send(Purses::pay, payment);
        }

        @Exposed
        public static void payInFiftyYears(Update cx, Payment payment) {
            cx.sendAt(cx.now().plus(Duration.ofDays(50 * 365)), Purses::pay, payment);
        }

        @Exposed
        public static Optional<Purse> get(Read cx, @ShardKey String owner) {
            return cx.get(PURSES, owner);
        }
    }

    @Service(name = "scrap")
    public static final class Scrap {
        static final Table<String, String> BITS = Table.of("bits", String.class, String.class);

        @Exposed
        public static void keep(Update cx, String bit) {
            cx.put(BITS, bit, bit);
        }
    }
}
