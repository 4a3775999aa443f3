package dev.stillframe.testkit;

import dev.stillframe.api.Application;
import dev.stillframe.api.Caller;
import dev.stillframe.api.Caller.User;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.time.Instant;
import java.util.List;

/** The application that the kit's own tests run. */
@Application(
        name = "bank",
        services = {Bank.Fees.class, Bank.Accounts.class})
final class Bank {
    private Bank() {}

    @Service(name = "fees")
    static final class Fees {
        static final Table<String, Long> FEES = Table.of("fees", String.class, Long.class);

        @Exposed(admin = true)
        public static void setFee(Update cx, long cents) {
            cx.put(FEES, "deposit", cents);
        }

        @Exposed
        public static void waive(Update cx) {
            cx.delete(FEES, "deposit");
        }

        @Exposed
        public static void setFeeIn(Update cx, int seconds) {
            var _ = cx.sendAt(cx.now().plusSeconds(seconds), Fees::setFee, 5L);
        }

        @Exposed(users = true)
        public static Caller caller(Read cx) {
            return cx.caller();
        }

        @Exposed(users = true)
        public static User enrol(Update cx) {
            User user = cx.caller().user().orElseThrow(() -> new Rejected("only for users"));
            cx.put(FEES, user.subject() + user.claim("role").orElse(""), (long)
                    user.claims("role").size());
            return user;
        }

        @Exposed(users = true)
        public static String describeUser(Read cx, int times) {
            String text = "";
            for (int i = 1; i < times; i++) {
                text = cx.caller().user().orElseThrow().subject();
            }
            return text + cx.caller().user().orElseThrow();
        }

        public static long fee(Read cx, String kind) {
            return cx.get(FEES, kind).orElse(0L);
        }

        public static long perDay(Read cx, int days) {
            return 100 / days;
        }

        public static void audit(Update cx, long cents) {
            if (cents == 13) {
                throw new Rejected("unlucky");
            }
            cx.put(FEES, "share", 100 / cents);
        }
    }

    @Service(name = "accounts", shards = 2)
    static final class Accounts {
        record Deposit(@ShardKey String owner, long cents) {}

        record Transfer(@ShardKey String from, String to, long cents) {}

        record Posting(String owner, long id) {}

        static final Table<Posting, Long> POSTINGS =
                Table.of("postings", Posting.class, Long.class).perShard();

        @Exposed
        public static long deposit(Update cx, Deposit deposit) {
            cx.log("depositing " + deposit.cents());
            long before = balance(cx, deposit.owner());
            long net = deposit.cents() - cx.call(Fees::fee, "deposit");
            cx.put(POSTINGS, new Posting(deposit.owner(), cx.newId()), net);
            return before + net;
        }

        @Exposed
        public static void transfer(Update cx, Transfer transfer) {
            if (balance(cx, transfer.from()) < transfer.cents()) {
                throw new Rejected("too little money");
            }
            cx.put(POSTINGS, new Posting(transfer.from(), cx.newId()), -transfer.cents());
            cx.send(Accounts::deposit, new Deposit(transfer.to(), transfer.cents()));
            cx.send(Fees::audit, transfer.cents());
        }

        @Exposed
        public static List<Long> postings(Read cx, @ShardKey String owner) {
            cx.log("listing " + owner);
            return cx.scanPrefix(POSTINGS, 1000, owner).stream().map(Row::value).toList();
        }

        @Exposed
        public static List<Long> latest(Read cx, @ShardKey String owner) {
            return cx.scanBackward(POSTINGS, new Posting(owner, 0), new Posting(owner, Long.MAX_VALUE), 2).stream()
                    .map(Row::value)
                    .toList();
        }

        @Exposed
        public static long fee(Read cx, @ShardKey String any) {
            return cx.call(Fees::fee, "deposit");
        }

        @Exposed
        public static long dailyFee(Read cx, @ShardKey int days) {
            return cx.call(Fees::perDay, days);
        }

        @Exposed
        public static int misspelt(Read cx, @ShardKey int owner) {
            return cx.scanPrefix(POSTINGS, 1, owner).size();
        }

        @Exposed
        public static Instant time(Read cx, @ShardKey String any) {
            return cx.now();
        }

        private static long balance(Update cx, String owner) {
            return cx.scanPrefix(POSTINGS, 1000, owner).stream()
                    .mapToLong(Row::value)
                    .sum();
        }
    }
}
