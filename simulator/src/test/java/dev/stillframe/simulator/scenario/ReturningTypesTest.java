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
            int cents                    | {'cents':5}             | long cents                   | Wallet.cents, but the type changed from int to long
            int cents                    | {'cents':5}             | int amount                   | Wallet.cents, which this jar lacks
            List<Map<String, Small>> all | {'all':[{'a':{'n':5}}]} | List<Map<String, Large>> all | Large.n, but the type changed
            Set<Small> all               | {'all':[{'n':5}]}       | Set<Large> all               | Large.n, but the type changed
            Set<Small> all               | {'all':[{'n':5}]}       | Set<None> all                | the fields of a key cannot change
            """)
    void aTableReturnsOnlyWithTheTypesOfItsRows(String fields, String row, String changed, String reason) {
        deploy(wallets(fields));
        stage.update(0, "bank.put", row).result();
        deploy(EMPTY);

        assertThat(refusalOf(wallets(changed))).contains("bank.wallets: a row in bank holds", reason);

        deploy(wallets(fields + ", boolean added"));
        assertThat(stage.read(0, "bank.get", "{}").outcome()).isEqualTo(row.replaceAll("}$", ",'added':false}"));
        stage.assertUnharmed();
    }

    @Test
    void aTableMayReturnWithFewerFieldsIfTheyAreErasedOrWithOtherTypesOnceItIsDropped() {
        deploy(wallets("int cents, int spare"));
        stage.update(0, "bank.put", "{'cents':5,'spare':6}").result();
        deploy(EMPTY);
        assertThat(refusalOf(wallets("int cents"))).contains("--erase Wallet.spare");
        stage.cluster.deploy(wallets("int cents"), 1, "Wallet.spare");
        assertThat(stage.read(0, "bank.get", "{}").outcome()).isEqualTo("{'cents':5}");

        deploy(EMPTY);
        assertThat(stage.await(stage.startDrop("bank.wallets")).code()).isEqualTo("ok");
        deploy(wallets("long cents"));
        assertThat(stage.read(0, "bank.get", "{}").outcome()).isEqualTo("null");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Optional<Small> price | {'n':5} | Optional<Large> price | null
            int price             | 5       | long price            | 0
            """)
    void aFieldChangesItsTypeOnlyByBeingErased(String field, String value, String changed, String absent) {
        deploy(wallets("int id, " + field));
        stage.update(0, "bank.put", "{'id':1,'price':" + value + "}").result();
        assertThat(refusalOf(wallets("int id, " + changed))).contains("the type changed from int to long");
        assertThat(refusalOf(wallets("int id"))).contains("--erase Wallet.price");

        stage.cluster.deploy(wallets("int id"), 1, "Wallet.price");
        deploy(wallets("int id, " + changed));

        assertThat(stage.read(0, "bank.get", "{}").outcome()).isEqualTo("{'id':1,'price':" + absent + "}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Small | {'n':5} | Large  | Large.n, but the type changed from int to long
            Small | {'n':5} | Other  | Other.n, which this jar lacks
            Long  | 5       | Double | the type changed from Long to Double
            """)
    void aHandlerKeepsTheTypesOfItsTimers(String type, String value, String changed, String reason) {
        deploy(handler(changed, false), handler(type, false), handler(type, true));
        stage.update(0, "bank.later", value).result();
        deploy(handler(type, false));

        assertThat(refusalOf(handler(changed, false))).as("a rollback").contains("bank.pay: ", reason);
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
    void aFieldIsRenamedByCopyingItAndThenErasingTheOldOne() {
        deploy(wallets("int id, int cents"));
        stage.update(0, "bank.put", "{'id':1,'cents':5}").result();
        assertThat(refusalOf(wallets("int id, long amount"))).contains("Wallet.cents, which this jar lacks");

        deploy(wallets("int id, int cents, long amount"));
        stage.update(0, "bank.put", "{'id':1,'cents':5,'amount':5}").result();
        stage.cluster.deploy(wallets("int id, long amount"), 1, "Wallet.cents");

        assertThat(stage.read(0, "bank.get", "{}").outcome()).isEqualTo("{'id':1,'amount':5}");
        assertThat(refusalOf(wallets("int id, int cents"))).contains("Wallet.amount, which this jar lacks");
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
