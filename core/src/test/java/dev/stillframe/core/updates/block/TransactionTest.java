package dev.stillframe.core.updates.block;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Snapshot;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TransactionTest {
    private static final int KEYS = 40;

    @Test
    void getsAndScansSeeItsOwnWritesAsASortedMapWould() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            TreeMap<Integer, Integer> model = new TreeMap<>();
            random.ints(random.nextInt(KEYS), 0, KEYS).forEach(key -> model.put(key, key));
            Snapshot before = stateOf(model);
            Transaction transaction = new Transaction(before, 0);
            for (int step = 0; step < 40; step++) {
                int key = random.nextInt(KEYS);
                switch (random.nextInt(4)) {
                    case 0 -> {
                        model.put(key, 50 + step);
                        transaction.put(bytes(key), bytes(50 + step));
                    }
                    case 1 -> {
                        model.remove(key);
                        transaction.delete(bytes(key));
                    }
                    case 2 ->
                        assertThat(transaction.get(bytes(key)))
                                .isEqualTo(model.containsKey(key) ? bytes(model.get(key)) : null);
                    default -> {
                        int to = random.nextInt(KEYS + 1);
                        int limit = random.nextInt(8);
                        boolean backward = random.nextBoolean();
                        NavigableMap<Integer, Integer> part = model.subMap(key, true, Math.max(key, to), false);
                        assertThat(scan(transaction, key, to, limit, backward))
                                .isEqualTo((backward ? part.descendingMap() : part)
                                        .entrySet().stream().limit(limit).toList());
                    }
                }
            }
            Draft after = before.edit();
            transaction.applyTo(after);
            assertThat(scan(new Transaction(after, 0), 0, KEYS, KEYS, false)).isEqualTo(List.copyOf(model.entrySet()));
        }
    }

    @Test
    void aScanThatReachedItsLimitDependsOnNothingBeyondItsLastRow() {
        Transaction transaction = new Transaction(stateOf(Map.of(2, 0, 4, 0, 6, 0, 8, 0)), 0);
        transaction.delete(bytes(2));

        scan(transaction, 1, 9, 1, false);
        scan(transaction, 1, 9, 2, true);
        scan(transaction, 1, 9, 4, false);

        assertThat(transaction.reads())
                .map(range -> Arrays.toString(range.from()) + Arrays.toString(range.to()))
                .containsExactly("[1][4, 0]", "[6][9]", "[1][9]");
    }

    @Test
    void anAbsenceIsReadAndItsOwnWriteIsNot() {
        Transaction transaction = new Transaction(Snapshot.EMPTY, 0);
        transaction.put(bytes(1), bytes(1));

        transaction.get(bytes(1));
        transaction.get(bytes(2));

        assertThat(transaction.reads()).singleElement().extracting(Range::from).isEqualTo(bytes(2));
    }

    @Test
    void anEmptyValueIsNoDelete() {
        Transaction transaction = new Transaction(Snapshot.EMPTY, 0);
        transaction.put(bytes(1), new byte[0]);

        assertThat(transaction.get(bytes(1))).isEmpty();
        assertThat(transaction.growth()).isEqualTo(1);
    }

    @Test
    void growthIsWhatItsLastWritesAddLessWhatTheyReplace() {
        Transaction transaction = new Transaction(stateOf(Map.of(1, 0, 2, 0)), 0);
        transaction.put(bytes(1), new byte[100]);
        transaction.put(bytes(1), new byte[11]);
        transaction.delete(bytes(2));
        transaction.delete(bytes(3));

        assertThat(transaction.growth()).isEqualTo(10 - 2);
    }

    private static List<Map.Entry<Integer, Integer>> scan(
            Transaction transaction, int from, int to, int limit, boolean backward) {
        return transaction.scan(new Range(bytes(from), bytes(to), limit, backward), Long.MAX_VALUE).stream()
                .map(row -> Map.entry((int) row.key()[0], (int) row.value()[0]))
                .toList();
    }

    private static Snapshot stateOf(Map<Integer, Integer> rows) {
        Draft draft = Snapshot.EMPTY.edit();
        rows.forEach((key, value) -> draft.put(bytes(key), bytes(value)));
        return draft.commit();
    }

    private static byte[] bytes(int value) {
        return new byte[] {(byte) value};
    }
}
