package dev.stillframe.simulator.wallets.first;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Rewrites, moves and forwards the records of the second version, whose amounts it does not know. */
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

    /** Makes each record that has a place anew, and moves the others as they are. */
    @Exposed
    public static void login(Update cx, @ShardKey int id) {
        rewrite(cx, id, false);
    }

    /** Also changes a list's item, which cannot be told from a new one. So it is refused if the item has an amount. */
    @Exposed
    public static void swipe(Update cx, @ShardKey int id) {
        rewrite(cx, id, true);
    }

    private static void rewrite(Update cx, int id, boolean swiping) {
        Table<Integer, Wallet> table = cx.get(ODD, id).isPresent() ? ODD : EVEN;
        cx.get(table, id).ifPresent(old -> {
            List<Card> cards = new ArrayList<>(old.cards().reversed());
            if (swiping) {
                cards.set(1, used(cards.get(1)));
            }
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
