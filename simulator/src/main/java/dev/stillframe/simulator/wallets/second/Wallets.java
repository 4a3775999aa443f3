package dev.stillframe.simulator.wallets.second;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Adds an amount to every record, a constant, and a table. Each amount is higher than all before, so one that is lost or comes back shows. */
@Application(name = "wallets", services = Wallets.class)
@Service(name = "wallet", shards = 2)
public final class Wallets {
    /** A run makes a third, stricter version by putting zero in its place. */
    public static final int LEAST_MARK = -1_000_000;

    enum Mood {
        CALM,
        CROSS
    }

    record Card(int number, int uses, int amount) {}

    record Wallet(int logins, int amount, Card main, List<Card> cards, Map<String, Card> named) {}

    record Gift(@ShardKey int to, int serial, int amount) {}

    record Grant(@ShardKey int id, int amount, int friend) {}

    public record Note(@ShardKey int id, int mark, Mood mood) {
        public Note {
            if (mark < LEAST_MARK) {
                throw new IllegalArgumentException("the mark is too low");
            }
        }
    }

    /**
     * What a wallet and its shard's gifts hold.
     *
     * @param least the lowest amount anywhere in the wallet
     * @param amounts all that are in either
     */
    record Audit(int least, List<Integer> emptiedGifts, List<Integer> amounts) {}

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

    @Exposed
    public static void grant(Update cx, Grant grant) {
        int amount = grant.amount();
        if (amount > least(cx.get(ODD, grant.id()).or(() -> cx.get(EVEN, grant.id())).stream())) {
            List<Card> cards = Stream.of(1, 2, 3)
                    .map(number -> new Card(number, 0, amount))
                    .toList();
            cx.delete(ODD, grant.id());
            cx.put(EVEN, grant.id(), new Wallet(0, amount, cards.getFirst(), cards, Map.of("spare", cards.getLast())));
        }
        cx.put(BADGES, grant.id(), amount);
        cx.send(Wallets::wrap, new Gift(grant.friend(), amount, amount));
    }

    @Exposed
    public static Audit audit(Read cx, @ShardKey int id) {
        var _ = cx.get(NOTES, id);
        List<Row<Integer, Gift>> gifts = cx.scan(GIFTS, null, null, 10_000);
        List<Wallet> wallets = Stream.of(EVEN, ODD)
                .flatMap(table -> cx.get(table, id).stream())
                .toList();
        return new Audit(
                least(wallets.stream()),
                gifts.stream()
                        .filter(row -> row.value().amount() != row.key())
                        .map(Row::key)
                        .toList(),
                Stream.concat(
                                amounts(wallets.stream()),
                                gifts.stream().map(row -> row.value().amount()))
                        .distinct()
                        .toList());
    }

    @Exposed
    public static void note(Update cx, Note note) {
        var _ = cx.get(NOTES, note.id());
        cx.put(NOTES, note.id(), note);
    }

    public static void wrap(Update cx, Gift gift) {
        cx.sendAt(cx.now().plusMillis(400), Wallets::keep, gift);
    }

    public static void keep(Update cx, Gift gift) {
        cx.put(GIFTS, gift.serial(), gift);
    }

    private static int least(Stream<Wallet> wallets) {
        return amounts(wallets).min(Integer::compare).orElse(0);
    }

    private static Stream<Integer> amounts(Stream<Wallet> wallets) {
        return wallets.flatMap(wallet -> Stream.concat(
                Stream.of(wallet.amount()),
                Stream.of(List.of(wallet.main()), wallet.cards(), wallet.named().values())
                        .flatMap(cards -> cards.stream().map(Card::amount))));
    }
}
