package dev.stillframe.core.reads.prefetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.reads.reuse.CallKey;
import dev.stillframe.core.reads.reuse.Form;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Lessons are made up here, as a chain would give them. An order names its buyer, who has a row in another service. */
class HabitTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Orders.class, People.class}) class Shop {}

            record Who(String name) {}

            record Look(@ShardKey long order, int noise) {}

            record Order(int noise, Who buyer) {}

            record Line(long order, int number) {}

            @Service(name = "orders", shards = 5) class Orders {
                static final Table<Line, Integer> LINES = Table.of("lines", Line.class, Integer.class).perShard();
                static final Table<Long, Order> ORDERS = Table.of("orders", Long.class, Order.class).perShard();

                @Exposed public static Line look(Read cx, Look look) { return null; }
                public static int price(Read cx, Line line) { return 0; }
            }

            @Service(name = "people", shards = 3) class People {
                static final Table<String, Integer> PEOPLE = Table.of("people", String.class, Integer.class).perShard();
            }
            """);

    private final Placement placement = new Placement(new Release("shop", "", 1), Program.load(JAR, 1), 8);
    private final ServiceType orders = placement.program().services().get(0);
    private final ServiceType people = placement.program().services().get(1);
    private final ServiceMethod look = orders.method("look");
    private final TableType lines = orders.tables().get(0);
    private final TableType orderRows = orders.tables().get(1);
    private final TableType peopleRows = people.tables().get(0);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Habit habit = new Habit();

    /** What the guesser has done, in order. */
    private final List<String> done = new ArrayList<>();

    HabitTest() throws InvalidApplication {}

    @Test
    void itFollowsAFieldOfOneRowToAnotherServicesShard() {
        teach((lesson, order) -> {
            readOrder(lesson, order);
            readPerson(lesson, buyerOf(order));
        });

        warm(1_000_001, 1_000_002);

        assertThat(done)
                .containsExactly(
                        orderKey(1_000_001),
                        orderKey(1_000_002),
                        "prefetch",
                        personKey(buyerOf(1_000_001)),
                        personKey(buyerOf(1_000_002)),
                        "prefetch");
    }

    @Test
    void itGuessesNoKeyThatNothingExplainsAndNoRowThatIsSeldomRead() {
        teach((lesson, order) -> {
            readOrder(lesson, order);
            readPerson(lesson, "someone " + random.nextInt());
            if (order % 4 == 0) {
                readPerson(lesson, buyerOf(order));
            }
        });

        warm(77);

        assertThat(done).containsExactly(orderKey(77), "prefetch");
    }

    @Test
    void aScanIsSoughtByTheLeadingPartOfItsFirstKey() {
        teach((lesson, order) -> {
            Object first = look.result().fromJson(json("{'order':" + order + ",'number':-1}"));
            byte[] from = Tables.keyOf(shardOf(order), lines, first);
            lesson.scanned(shardOf(order), lines, new Range(from, StateKeys.after(from), 10, false));
        });

        warm(77);

        Encoder prefix = new Encoder().i64(shardOf(77).prefixOf(lines));
        lines.key().writePrefix(new Object[] {77L}, prefix);
        assertThat(done).containsExactly(name(shardOf(77).group(), prefix), "prefetch");
    }

    @Test
    void equalCallsInARowShareTheirRows() {
        teach(this::readOrder);

        warm(77, 77, 77);

        assertThat(done).containsExactly(orderKey(77), "prefetch");
    }

    @Test
    void numbersOfEveryLengthNameTheirRows() {
        teach(this::readOrder);
        long[] numbers = {Long.MIN_VALUE, -1L << 50, -1, (1L << 48) - 1, 1L << 48, Long.MAX_VALUE};

        warm(numbers);

        assertThat(done)
                .startsWith(Arrays.stream(numbers).mapToObj(this::orderKey).toArray(String[]::new));
    }

    @Test
    void aKeptResultWhoseLastPartNothingExplainsIsNamedWithoutIt() {
        ServiceMethod price = orders.method("price");
        teach((lesson, order) -> {
            Object line = look.result().fromJson(json("{'order':" + order + ",'number':" + random.nextInt(4) + "}"));
            var key = new CallKey(price, Form.VALUE, new Encoder());
            key.set(CallKey.prefixOf(price, shardOf(order)), line);
            lesson.recalled(shardOf(order), price, key.bytes());
        });

        warm(77);

        assertThat(done)
                .containsExactly(CallKey.prefixOf(price, shardOf(77)) + " " + KeyWord.of(77) + " open", "prefetch");
    }

    private void teach(BiConsumer<Lesson, Long> reads) {
        for (long order = 1_000; ; order++) {
            Lesson lesson = habit.watch(call(order));
            if (lesson == null) {
                return;
            }
            reads.accept(lesson, order);
            lesson.end();
        }
    }

    private void readOrder(Lesson lesson, long order) {
        lesson.read(shardOf(order), orderRows, keyOf(shardOf(order), orderRows, order), rowOf(order));
    }

    private void readPerson(Lesson lesson, String name) {
        lesson.read(homeOf(name), peopleRows, keyOf(homeOf(name), peopleRows, name), new Decoder(new byte[0]));
    }

    private void warm(long... numbers) {
        Map<String, Long> byKey = new HashMap<>();
        Arrays.stream(numbers).forEach(order -> byKey.put(orderKey(order), order));
        Invocation[] calls = Arrays.stream(numbers).mapToObj(this::call).toArray(Invocation[]::new);
        new Guesser().warm(habit.plan(), calls, new Guesser.Rows() {
            @Override
            public Decoder peek(int group, Encoder key) {
                return rowOf(byKey.get(name(group, key)));
            }

            @Override
            public void expect(int group, Encoder key, boolean scans) {
                done.add(name(group, key));
            }

            @Override
            public void expectResult(long prefix, long word, boolean endsOpen) {
                done.add(prefix + " " + word + (endsOpen ? " open" : ""));
            }

            @Override
            public void prefetch() {
                done.add("prefetch");
            }

            @Override
            public void sendFor(int group, Encoder key) {
                throw new AssertionError("warming sends nothing");
            }
        });
    }

    private Invocation call(long order) {
        String argument = "{'order':" + order + ",'noise':" + random.nextInt(3) + "}";
        return new Invocation(shardOf(order), look, look.argument().fromJson(json(argument)));
    }

    private Decoder rowOf(long order) {
        Object row = orderRows
                .value()
                .fromJson(json("{'noise':" + order % 2 + ",'buyer':{'name':'" + buyerOf(order) + "'}}"));
        return new Decoder(orderRows.value().toBytes(row));
    }

    private static String buyerOf(long order) {
        return "buyer " + order * 31;
    }

    private Shard shardOf(long order) {
        return placement.shardsOf(orders).get(orders.shardOf(orders.shardHash(order), orders.shards()));
    }

    private Shard homeOf(String name) {
        return placement.shardsOf(people).get(people.shardOf(people.shardHash(name), people.shards()));
    }

    private String orderKey(long order) {
        return name(shardOf(order).group(), keyOf(shardOf(order), orderRows, order));
    }

    private String personKey(String name) {
        return name(homeOf(name).group(), keyOf(homeOf(name), peopleRows, name));
    }

    private static Encoder keyOf(Shard shard, TableType table, Object key) {
        return Tables.writeKey(shard, table, key, new Encoder());
    }

    private static String name(int group, Encoder key) {
        return group + ":" + Arrays.toString(key.toBytes());
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }
}
