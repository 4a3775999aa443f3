package dev.stillframe.core.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InvalidApplicationTest {
    private static final Map<String, byte[]> SHOP = TestJars.classFiles("""
            @Application(name = "shop", services = Shop.class) @Service(name = "shop") class Shop {
                public static String read(Read cx, Item item) {
                    try { return Stream.of(item).map(Item::name).toList() + "!"; } catch (Rejected e) { return ""; }
                }
            }
            record Item(String name) {}
            """);

    @Test
    void aBrokenJarIsNamedAsSuch() {
        byte[] jar = ApplicationJar.of(SHOP);
        assertThat(problem(new byte[0])).contains("not a zip file");
        assertThat(problem(Arrays.copyOf(jar, jar.length - 30))).contains("cut short");
        assertThat(problem(new byte[(16 << 20) + 1])).contains("larger than 16 MiB");
        assertThat(problem(with("zeros.bin", new byte[49 << 20]))).contains("unpacks to more than 48 MiB");
        assertThat(problem(with("shop/Item.class", new byte[] {1, 2}))).contains("Item.class: is not a class file");
        assertThat(problem(with("shop/Item.class", new byte[40 << 20]))).contains("unpacks to more than 4 MiB");
        assertThat(problem(with("shop/Item.class", null))).contains("shop.Item.name", "not in the jar");
        assertThat(problem(with("shop/Shop.class", null))).contains("exactly one class marked @Application");
    }

    @Test
    void bundledCopiesOfTheApiAreIgnored() throws InvalidApplication {
        assertThat(Program.load(with("dev/stillframe/api/Read.class", new byte[] {1}), 1)
                        .name())
                .isEqualTo("shop");
    }

    @Test
    void damagedClassFilesAreLoadedOrRefusedButNeverCrashTheLoader() {
        var random = new Random(1);
        int refused = 0;
        for (int round = 0; round < 400; round++) {
            String path = random.nextBoolean() ? "shop/Shop.class" : "shop/Item.class";
            byte[] file = SHOP.get(path).clone();
            file[random.nextInt(file.length)] = (byte) random.nextInt(256);
            refused += catchThrowableOfType(InvalidApplication.class, () -> Program.load(with(path, file), 1)) == null
                    ? 0
                    : 1;
        }
        assertThat(refused).isGreaterThan(100);
    }

    @Test
    void everyMistakeInTheDeclarationsIsListed() {
        List<String> problems = problems(TestJars.compile("""
                @Application(name = "My Shop", services = {A.class, B.class, C.class, D.class}) class Shop {}
                record Two(@ShardKey int a, @ShardKey int b) {}
                @Service(name = "a", shards = 2) class A {
                    public static int twice(Read cx, int n) { return cx.call(A::hidden, n); }
                    public static int twice(Read cx, long n) { return 0; }
                    static int hidden(Read cx, int n) { return 0; }
                    public static int many(Read cx, int a, int b) { return 0; }
                    public static void silent(Read cx) {}
                    public static void keys(Update cx, Two two) {}
                    @Exposed static void shy(Update cx) {}
                    @Recursive public static void again(Update cx) {}
                    @Exposed public static void heard(Update cx, int context, Outcome<String> outcome) {}
                }
                @Service(name = "a-1") class B {}
                @Service(name = "c", shards = 0) class C {}
                class D {}
                """));
        assertThat(problems)
                .map(problem -> problem.split("[;,]", 2)[0])
                .containsExactlyInAnyOrder(
                        "shop.Shop: \"My Shop\" is not a name",
                        "shop.A.twice: is one of two methods named twice",
                        "shop.A.twice(Shop.java:4): shop.A::hidden is not a service method",
                        "shop.A.many: has too many parameters",
                        "shop.A.silent: is a read",
                        "shop.A.keys: has an argument with more than one @ShardKey",
                        "shop.A.shy: is @Exposed",
                        "shop.A.again: is not a read",
                        "shop.A.heard: is a callback",
                        "shop.B: its name",
                        "shop.C: would have 0 shards",
                        "shop.D: is listed in @Application");
    }

    @Test
    void aReaderKeyIsAComponentOfAReadsArgument() {
        assertThat(problems(TestJars.compile("""
                @Application(name = "shop", services = A.class) class Shop {}
                record Visit(int user, int item) {}
                @Service(name = "a") class A {
                    @Exposed(readerKey = "item") public static int page(Read cx, Visit visit) { return 1; }
                    @Exposed(readerKey = "itme") public static int typo(Read cx, Visit visit) { return 1; }
                    @Exposed(readerKey = "item") public static int bare(Read cx, int item) { return 1; }
                    @Exposed(readerKey = "item") public static void buy(Update cx, Visit visit) {}
                }
                """)))
                .map(problem -> problem.split("[;,]", 2)[0])
                .containsExactlyInAnyOrder(
                        "shop.A.typo: has the readerKey itme",
                        "shop.A.bare: has the readerKey item",
                        "shop.A.buy: is not a read");
    }

    @Test
    void typesAndTablesAreChecked() {
        assertThat(problems(TestJars.service("""
                static final Table<Long, String> A = Table.of("rows", Long.class, String.class).perShard();
                static final Table<Long, String> B = Table.of("rows", Long.class, String.class).perShard();
                static final Table<Long, Object> C = Table.of("things", Long.class, Object.class).perShard();
                public static StringBuilder build(Read cx) { return null; }
                """)))
                .map(problem -> problem.substring(0, problem.indexOf(':')))
                .containsExactlyInAnyOrder("shop.Shop.B", "shop.Shop, table things", "shop.Shop.build");
    }

    @Test
    void aRecordThatIsTooWideIsNamed() throws InvalidApplication {
        String longs = IntStream.range(0, 126).mapToObj(i -> "long f" + i).collect(Collectors.joining(", "));
        String members = "record Wide(" + longs + ", %s last) {} public static void take(Update cx, Wide wide) {}";

        assertThat(Program.load(TestJars.service(members.formatted("int")), 1).services())
                .hasSize(1);
        assertThat(problem(TestJars.service(members.formatted("long"))))
                .contains("shop.Shop.take", "Wide", "at most 253 fields");
    }

    private static byte[] with(String path, byte[] file) {
        var files = new HashMap<>(SHOP);
        files.compute(path, (_, _) -> file);
        return ApplicationJar.of(files);
    }

    private static String problem(byte[] jar) {
        return String.join("\n", problems(jar));
    }

    private static List<String> problems(byte[] jar) {
        return catchThrowableOfType(InvalidApplication.class, () -> Program.load(jar, 1))
                .problems();
    }
}
