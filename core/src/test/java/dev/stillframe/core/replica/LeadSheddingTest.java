package dev.stillframe.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.runtime.host.Jit;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeadSheddingTest {
    private int second;

    @Test
    void aWarmNodeShedsOneLeadASecondAfterThreeSeconds() {
        assertThat(sheddingSeconds(at -> at <= 5, _ -> false)).containsExactly(3, 4, 5);
    }

    @Test
    void aNodeThatIsSaturatedOnlyWhileItCompilesShedsNothing() {
        assertThat(sheddingSeconds(at -> at <= 15, at -> at <= 15)).isEmpty();
    }

    @Test
    void oneThatStaysSaturatedAfterwardsSheds() {
        assertThat(sheddingSeconds(at -> at <= 17, at -> at <= 15)).containsExactly(16, 17);
    }

    @Test
    void compilersThatNeverRestDelayItByHalfAMinute() {
        assertThat(sheddingSeconds(at -> at <= 31, _ -> true)).containsExactly(30, 31);
    }

    private List<Integer> sheddingSeconds(IntPredicate saturated, IntPredicate compiling) {
        var shedding = new LeadShedding(
                new Jit() {
                    @Override
                    public BooleanSupplier watch() {
                        return () -> !compiling.test(second);
                    }

                    @Override
                    public void yieldToClients(boolean bulkToo) {}
                },
                () -> second * 950_000L);
        return IntStream.range(0, 60)
                .filter(at -> {
                    second = at;
                    return shedding.reliefAt(at * 1_000_000L, saturated.test(at)) == LeadShedding.Relief.ONE_LEAD;
                })
                .boxed()
                .toList();
    }
}
