package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BalanceTest {
    @Test
    void newGroupsGetTheirShareOfIdleShards() {
        List<ShardLoad> shards = IntStream.range(0, 40)
                .mapToObj(i -> shard("s-" + i, i % 3, 0, 0))
                .toList();
        List<Balance.Step> plan =
                Balance.plan(shards, IntStream.range(0, 12).boxed().toList());

        assertThat(after(shards, plan).stream()
                        .collect(Collectors.groupingBy(ShardLoad::group, Collectors.counting()))
                        .values())
                .hasSize(12)
                .allMatch(count -> count == 3 || count == 4);
        assertThat(plan).hasSize(28);
    }

    @Test
    void twoHotShardsPartAndSoDoTwoLargeOnes() {
        List<ShardLoad> shards = List.of(
                shard("hot", 0, 9_000, 0),
                shard("hotter", 0, 10_000, 0),
                shard("large", 1, 0, 900 << 20),
                shard("larger", 1, 0, 1_000 << 20));

        List<ShardLoad> after = after(shards, Balance.plan(shards, List.of(0, 1)));
        assertThat(after.get(0).group()).isNotEqualTo(after.get(1).group());
        assertThat(after.get(2).group()).isNotEqualTo(after.get(3).group());
    }

    @Test
    void anEvenClusterStaysAsItIsAndAGroupThatIsLeftOutIsEmptied() {
        List<ShardLoad> shards = IntStream.range(0, 9)
                .mapToObj(i -> shard("s-" + i, i % 3, 1_000 + 10 * i, 50 << 20))
                .toList();

        assertThat(Balance.plan(shards, List.of(0, 1, 2))).isEmpty();
        assertThat(after(shards, Balance.plan(shards, List.of(0, 2)))).noneMatch(shard -> shard.group() == 1);
    }

    private static ShardLoad shard(String name, int group, double updatesPerSecond, long bytes) {
        return new ShardLoad(name, group, updatesPerSecond, 0, 0, bytes);
    }

    private static List<ShardLoad> after(List<ShardLoad> shards, List<Balance.Step> plan) {
        Map<String, Integer> moved = plan.stream().collect(Collectors.toMap(Balance.Step::shard, Balance.Step::to));
        return shards.stream()
                .map(old -> shard(old.shard(), moved.getOrDefault(old.shard(), old.group()), 0, 0))
                .toList();
    }
}
