package dev.stillframe.simulator.wallets.third;

import dev.stillframe.api.Application;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;
import java.util.Map;

/** The second version without its amounts. It finishes an erasure after the clients have stopped, so it has no methods for them. */
@Application(name = "wallets", services = Wallets.class)
@Service(name = "wallet", shards = 2)
public final class Wallets {
    enum Mood {
        CALM,
        CROSS
    }

    record Card(int number, int uses) {}

    record Wallet(int logins, Card main, List<Card> cards, Map<String, Card> named) {}

    record Gift(@ShardKey int to, int serial) {}

    record Note(@ShardKey int id, int mark, Mood mood) {}

    static final Table<Integer, Wallet> EVEN =
            Table.of("even", Integer.class, Wallet.class).shardedByKey();
    static final Table<Integer, Wallet> ODD =
            Table.of("odd", Integer.class, Wallet.class).shardedByKey();
    static final Table<Integer, Gift> GIFTS =
            Table.of("gifts", Integer.class, Gift.class).perShard();
    static final Table<Integer, Note> NOTES =
            Table.of("notes", Integer.class, Note.class).shardedByKey();
    static final Table<Integer, Integer> BADGES =
            Table.of("badges", Integer.class, Integer.class).shardedByKey();

    private Wallets() {}

    public static void wrap(Update cx, Gift gift) {
        cx.sendAt(cx.now().plusMillis(400), Wallets::keep, gift);
    }

    public static void keep(Update cx, Gift gift) {
        cx.put(GIFTS, gift.serial(), gift);
    }
}
