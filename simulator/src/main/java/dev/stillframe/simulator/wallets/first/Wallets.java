package dev.stillframe.simulator.wallets.first;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;
import java.util.Map;

/** Lacks the second version's amounts, and would lose any that it met as it rewrites, moves and forwards their records. */
@Application(name = "wallets", services = Wallets.class)
@Service(name = "wallet", shards = 2)
public final class Wallets {
    enum Mood {
        CALM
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

    private Wallets() {}

    /** Makes some of a wallet's records anew, and moves it to the other table. */
    @Exposed
    public static void login(Update cx, @ShardKey int id) {
        Table<Integer, Wallet> table = cx.get(ODD, id).isPresent() ? ODD : EVEN;
        cx.get(table, id).ifPresent(old -> {
            List<Card> cards = old.cards().reversed();
            cx.put(table, id, new Wallet(old.logins() + 1, used(old.main()), cards, Map.of("spare", new Card(9, 0))));
            cx.put(
                    table.name().equals("odd") ? EVEN : ODD,
                    id,
                    cx.get(table, id).orElseThrow());
            cx.delete(table, id);
        });
    }

    @Exposed
    public static void note(Update cx, Note note) {
        var _ = cx.get(NOTES, note.id());
        cx.put(NOTES, note.id(), note);
    }

    public static void wrap(Update cx, Gift gift) {
        cx.sendAt(cx.now().plusMillis(150), Wallets::keep, gift);
    }

    public static void keep(Update cx, Gift gift) {
        cx.put(GIFTS, gift.serial(), gift);
    }

    private static Card used(Card card) {
        return new Card(card.number(), card.uses() + 1);
    }
}
