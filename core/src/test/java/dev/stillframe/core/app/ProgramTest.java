package dev.stillframe.core.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.stillframe.api.Application;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.Read;
import dev.stillframe.api.ReadMethod;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;
import dev.stillframe.core.app.ServiceMethod.Kind;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ProgramTest {
    private static Program program;
    private static ServiceType carts;
    private static ServiceType tax;

    @BeforeAll
    static void load() throws InvalidApplication {
        program = Program.load(TestJars.compile("""
                @Application(name = "shop", services = {Carts.class, Tax.class}) class Shop {}
                record UserId(long value) {}
                record Add(@ShardKey UserId user, int count) {
                    Add { while (count < 0) {} }
                }
                @Service(name = "carts", shards = 3) class Carts {
                    private static final Table<UserId, String> NOTES = Table.of("notes", UserId.class, String.class).perShard();
                    static final Table<UserId, Integer> COUNTS = Table.of("counts", UserId.class, Integer.class).perShard();
                    @Exposed @ReadsOwnService public static void addToCart(Update cx, Add add) {}
                    @Recursive public static long owner(Read cx, @ShardKey long user) { return user + 1; }
                    public static String heard(Update cx, Integer context, Outcome<List<String>> outcome) {
                        return context + " " + outcome;
                    }
                    static void helper(Update cx, int a, int b) {}
                }
                @Service(name = "tax") class Tax {
                    @Exposed(admin = true) public static int rate(Read cx) { return ((String) null).length(); }
                }
                """), 2);
        carts = program.services().get(0);
        tax = program.services().get(1);
    }

    @Test
    void spreadMultipliesOnlyShardedServices() {
        assertThat(program.services()).map(ServiceType::shards).containsExactly(6, 1);
        assertThat(program.services()).map(ServiceType::firstSlot).containsExactly(0, 6);
    }

    @Test
    void methodsAndTablesAreFoundByTheirDeclarations() {
        assertThat(carts.methods()).map(ServiceMethod::name).containsExactly("add_to_cart", "heard", "owner");
        assertThat(carts.methods()).map(ServiceMethod::kind).containsExactly(Kind.UPDATE, Kind.CALLBACK, Kind.READ);
        assertThat(carts.methods()).map(ServiceMethod::exposed).containsExactly(true, false, false);
        assertThat(carts.methods()).map(ServiceMethod::readsOwnService).containsExactly(true, false, false);
        assertThat(carts.methods()).map(ServiceMethod::recursive).containsExactly(false, false, true);
        assertThat(tax.method("rate").adminOnly()).isTrue();
        assertThat(carts.tables()).map(TableType::name).containsExactly("counts", "notes");
        assertThat(program.services().getFirst().table(Table.of("notes", Long.class, String.class)))
                .isNull();
    }

    @Test
    void aKeyPicksOneShardHoweverItIsWrapped() {
        ServiceMethod add = carts.method("add_to_cart");
        for (long user = 0; user < 100; user++) {
            Object argument = parse(add, "{\"user\": {\"value\": " + user + "}, \"count\": 1}");
            assertThat(add.shardOf(argument, 6))
                    .isEqualTo(carts.method("owner").shardOf(user, 6))
                    .isEqualTo(carts.shardOf(carts.shardHash(user), 6))
                    .isEqualTo(add.shardOf(argument, 18) % 6);
        }
        assertThat(IntStream.range(0, 100).map(user -> carts.shardOf(user, 6)).distinct())
                .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
        assertThat(add.shardOf(null, 6)).isEqualTo(-1);
        assertThat(tax.method("rate").shardOf(null, 6)).isEqualTo(-1);
    }

    @Test
    void aCallbackGetsItsContextAndOutcome() {
        Object result = carts.method("heard").run(null, 7, new Outcome.Done<>("x"), new Allowance(1_000, 10_000));
        assertThat(result).isEqualTo("7 Done[value=x]");
    }

    @Test
    void aFailureIsDescribedWithoutTheJvmsWords() {
        Throwable thrown = catchThrowable(() -> tax.method("rate").run(null, null, null, new Allowance(100, 100)));
        assertThat(ServiceMethod.describe(thrown)).isEqualTo("NullPointerException: a value is null");
    }

    @Test
    void aConstructorThatRunsWhileDecodingIsMetered() {
        assertThatThrownBy(() -> parse(carts.method("add_to_cart"), "{\"user\": {\"value\": 1}, \"count\": -1}"))
                .isInstanceOf(OverBudget.class)
                .hasMessage("service code ran out of steps");
    }

    @Test
    void onlyARewrittenReferenceNamesAMethod() {
        ReadMethod<Integer, Integer> outside = Nested::twice;
        assertThatIllegalArgumentException().isThrownBy(() -> ServiceMethod.of(outside));
    }

    @Test
    void anApplicationCanBePackedFromTheClassPathOfATest() throws InvalidApplication {
        byte[] jar = ApplicationJar.of(Nested.class);
        assertThat(ApplicationJar.of(Nested.class)).isEqualTo(jar);
        assertThat(new FakeContext(Program.load(jar, 1)).run("twice", 21)).isEqualTo(42);
    }

    @Application(name = "nested", services = Nested.class)
    @Service(name = "nested")
    static final class Nested {
        private record Doubled(int half) {}

        private Nested() {}

        public static int twice(Read cx, int n) {
            return 2 * new Doubled(n).half;
        }
    }

    private static Object parse(ServiceMethod method, String json) {
        byte[] text = json.getBytes(StandardCharsets.UTF_8);
        return program.metered(
                new Allowance(10_000, 10_000), () -> method.argument().fromJson(text));
    }
}
