package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows and messages outlive the versions that know their types, and no later one takes them for something else. */
class ReturningTypesTest {
    private static final String TABLE = """
            static final Table<Integer, Wallet> WALLETS = Table.of("wallets", Integer.class, Wallet.class);
            @Exposed public static void put(Update cx, Wallet wallet) { cx.put(WALLETS, 1, wallet); }
            @Exposed public static void clear(Update cx) { cx.delete(WALLETS, 1); }
            @Exposed public static Wallet get(Read cx) { return cx.get(WALLETS, 1).orElse(null); }
            """;

    private static final byte[] EMPTY = bank("");

    private final Stage stage = new Stage(EMPTY, 2);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            int cents                    | {'cents':5}                | long cents                   | Wallet.cents: the type changed from int to long
            int cents                    | {'cents':5}                | int amount                   | removing [cents] while adding [amount]
            List<Map<String, Small>> all | {'all':[{'a':{'n':5}}]}    | List<Map<String, Large>> all | Wallet.all[][].n: the type changed
            Set<Small> all               | {'all':[{'n':5}]}          | Set<Large> all               | Wallet.all[].n: the type changed
            Set<Small> all               | {'all':[{'n':5}]}          | Set<None> all                | the fields of a key cannot change
            """)
    void aTableReturnsOnlyWithTheTypesOfItsRows(String fields, String row, String changed, String reason) {
        deploy(wallets(fields));
        stage.update(0, "bank.put", row).result();
        deploy(EMPTY);

        assertThat(refusalOf(wallets(changed))).contains("bank.wallets: cannot read a row", reason);

        deploy(wallets(fields + ", boolean added"));
        assertThat(stage.read(0, "bank.get", "{}").outcome()).isEqualTo(row.replaceAll("}$", ",'added':false}"));
        stage.assertUnharmed();
    }

    @Test
    void aTableMayReturnWithFewerFieldsOrWithOtherTypesOnceItIsDropped() {
        deploy(wallets("int cents, int spare"));
        stage.update(0, "bank.put", "{'cents':5,'spare':6}").result();
        deploy(EMPTY, wallets("int cents"));
        assertThat(stage.read(0, "bank.get", "{}").outcome()).isEqualTo("{'cents':5}");

        deploy(EMPTY);
        assertThat(stage.await(stage.startDrop("bank.wallets")).code()).isEqualTo("ok");
        deploy(wallets("long cents"));
        assertThat(stage.read(0, "bank.get", "{}").outcome()).isEqualTo("null");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Optional<Small> price | {'n':5} | Optional<Large> price | Wallet.price.n: the type changed from int to long
            int price             | 5       | long price            | Wallet.price: the type changed from int to long
            Small price           | {'n':5} | Other price           | removing [n] while adding [m]
            """)
    void soDoesAField(String field, String value, String changed, String reason) {
        deploy(wallets("int id, " + field));
        stage.update(0, "bank.put", "{'id':1,'price':" + value + "}").result();
        deploy(wallets("int id"), wallets("int id, int unrelated"));

        assertThat(refusalOf(wallets("int id, int unrelated, " + changed))).contains(reason);

        stage.update(0, "bank.clear", "{}").result();
        deploy(wallets("int id, int unrelated, " + changed));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Small | {'n':5} | Large  | Large.n: the type changed from int to long
            Small | {'n':5} | Other  | removing [n] while adding [m]
            Long  | 5       | Double | the type changed from Long to Double
            """)
    void aHandlerKeepsTheTypesOfItsTimers(String type, String value, String changed, String reason) {
        deploy(handler(changed, false), handler(type, false), handler(type, true));
        stage.update(0, "bank.later", value).result();
        deploy(handler(type, false));

        assertThat(refusalOf(handler(changed, false)))
                .as("a rollback")
                .contains("bank.pay: cannot read a message", reason);
        assertThat(refusalOf(bank(payment(changed) + "record Unused() {}"))).contains(reason);
        deploy(EMPTY);
        assertThat(refusalOf(handler(changed, true)))
                .as("after a version without it")
                .contains(reason);

        deploy(handler(type, false));
        stage.runFor(60_000);
        deploy(handler(changed, false));
    }

    @Test
    void andOfItsFailedMessages() {
        String failing = "public static void pay(Update cx, %s cents) { throw new Rejected(\"no\"); }";
        String sender = "@Exposed public static void now(Update cx) { cx.send(Bank::pay, 500L); }";
        deploy(bank(failing.formatted("long") + sender));
        stage.update(0, "bank.now", "{}").result();
        deploy(bank(failing.formatted("long")));

        assertThat(refusalOf(bank(failing.formatted("double")))).contains("the type changed from long to double");
    }

    @Test
    void aKeysNewConstructorMayNotChangeAStoredKey() {
        String source = """
                record Email(String text) { %s }
                static final Table<Email, Long> CREDIT = Table.of("credit", Email.class, Long.class);
                @Exposed public static void put(Update cx, String email) { cx.put(CREDIT, new Email(email), 500L); }
                @Exposed public static void delete(Update cx, String email) { cx.delete(CREDIT, new Email(email)); }
                """;
        byte[] lowering = bank(source.formatted("Email { text = text.toLowerCase(); }"));
        deploy(bank(source.formatted("")));
        stage.update(0, "bank.put", "'ann'").result();
        stage.update(0, "bank.put", "'Bob'").result();

        assertThat(refusalOf(lowering)).contains("bank.credit", "a constructor changes its key");

        stage.update(0, "bank.delete", "'Bob'").result();
        deploy(lowering);
    }

    @Test
    void aRollbackMayTradeOneTableForAnother() {
        byte[] wallets = wallets("int cents");
        deploy(wallets);
        stage.update(0, "bank.put", "{'cents':5}").result();
        deploy(EMPTY, bank("record Wallet(int cents) {}" + TABLE.replace("\"wallets\"", "\"purses\"")));
        stage.update(0, "bank.put", "{'cents':6}").result();

        deploy(wallets);

        assertThat(stage.read(0, "bank.get", "{}").outcome()).isEqualTo("{'cents':5}");
    }

    @Test
    void orOneFieldForAnotherUnlessThatIsARename() {
        deploy(wallets("int id"), wallets("int id, int coupons"));
        stage.update(0, "bank.put", "{'id':1,'coupons':5}").result();
        deploy(wallets("int id"), wallets("int id, int wishes"));
        stage.update(0, "bank.put", "{'id':1,'wishes':6}").result();

        deploy(wallets("int id, int coupons"));
        assertThat(stage.read(0, "bank.get", "{}").outcome()).isEqualTo("{'id':1,'coupons':5}");

        stage.update(0, "bank.clear", "{}").result();
        deploy(EMPTY, wallets("int number, int coupons"));
        stage.update(0, "bank.put", "{'number':1,'coupons':5}").result();
        assertThat(refusalOf(wallets("int id, int coupons"))).contains("removing [number] while adding [id]");
    }

    @Test
    void aRenameByWayOfAVersionWithBothIsOneAllTheSame() {
        deploy(wallets("int id"), wallets("int id, int cents"));
        deploy(wallets("int id, int cents, long amount"), wallets("int id, long amount"));
        stage.update(0, "bank.put", "{'id':1,'amount':5}").result();

        assertThat(refusalOf(wallets("int id, int cents"))).contains("removing [amount] while adding [cents]");
    }

    @Test
    void twoRenamesInARowAreOneAllTheSame() {
        deploy(wallets("int id"), wallets("int id, int cents"));
        deploy(wallets("int id, int cents, long amount"), wallets("int id, long amount"));
        deploy(wallets("int id, long amount, long total"), wallets("int id, long total"));
        stage.update(0, "bank.put", "{'id':1,'total':5}").result();

        assertThat(refusalOf(wallets("int id, int cents"))).contains("removing [total] while adding [cents]");
    }

    @Test
    void aHiddenFieldKeepsItsTypeInAnotherTable() {
        String archive = TABLE + """
                static final Table<Integer, Wallet> OLD = Table.of("old", Integer.class, Wallet.class);
                @Exposed public static void archive(Update cx) { cx.put(OLD, 1, cx.get(WALLETS, 1).get()); clear(cx); }
                """;
        deploy(wallets("int id, int cents"));
        stage.update(0, "bank.put", "{'id':1,'cents':5}").result();
        deploy(bank("record Wallet(int id) {}" + archive));
        stage.update(0, "bank.archive", "{}").result();

        assertThat(refusalOf(bank("record Wallet(int id, long cents) {}" + archive)))
                .contains("bank.old", "Wallet.cents: the type changed from int to long");

        deploy(bank("record Wallet(int id, long other) {}" + archive));
    }

    @Test
    void soDoesACollectionOfCollections() {
        String archive = TABLE + """
                static final Table<Integer, Wallet> OLD = Table.of("old", Integer.class, Wallet.class);
                @Exposed public static void archive(Update cx) { cx.put(OLD, 1, cx.get(WALLETS, 1).get()); clear(cx); }
                """;
        deploy(wallets("int id, List<List<Integer>> cents"));
        stage.update(0, "bank.put", "{'id':1,'cents':[[5]]}").result();
        deploy(bank("record Wallet(int id) {}" + archive));
        stage.update(0, "bank.archive", "{}").result();

        assertThat(refusalOf(bank("record Wallet(int id, List<List<Long>> cents) {}" + archive)))
                .contains("bank.old", "the type changed from List<List<Integer>>");
    }

    private void deploy(byte[]... jars) {
        for (byte[] jar : jars) {
            stage.cluster.deploy(jar, 1);
        }
        stage.runFor(100);
    }

    private String refusalOf(byte[] jar) {
        return stage.cluster.tryDeploy(0, jar, 1) instanceof Failure failure ? failure.message() : "accepted";
    }

    private static byte[] wallets(String fields) {
        return bank("record Wallet(" + fields + ") {}" + TABLE);
    }

    private static byte[] handler(String type, boolean sends) {
        String sender = """
                @Exposed public static void later(Update cx, %s sum) { cx.sendAt(cx.now().plusSeconds(50), Bank::pay, sum); }
                """;
        return bank(payment(type) + (sends ? sender.formatted(type) : ""));
    }

    private static String payment(String type) {
        return "public static void pay(Update cx, " + type + " sum) {}";
    }

    private static byte[] bank(String members) {
        return TestJars.compile("""
                record Small(int n) {} record Large(long n) {} record Other(int m) {} record None() {}
                @Application(name = "bank", services = Bank.class) @Service(name = "bank") class Bank { %s }
                """.formatted(members));
    }
}
