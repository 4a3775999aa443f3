package dev.stillframe.core.base.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Memory.Holder;
import dev.stillframe.core.base.wire.HeapBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryTest {
    private static final long MIB = 1 << 20;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5, 7})
    void allSharesTogetherFitEveryHeap(int replicas) {
        for (long heap = 128 * MIB; heap <= 256 * 1024 * MIB; heap += heap < 2048 * MIB ? MIB : heap / 16) {
            Settings settings = lastOf(replicas, heap);
            Memory memory = new Memory(settings);
            for (int tenths = 0; tenths <= 10; tenths++) {
                long state = settings.heapShareBytes(Limit.STATE_HEAP_PERCENT) / 10 * tenths;
                memory.stateTakes(state);
                long calls = memory.largeBytes() + memory.smallBytes() + memory.httpBytes();

                assertThat(state + Memory.standingBytes(settings) + calls)
                        .as("%d tenths of the state's limit, in a heap of %d MiB", tenths, heap / MIB)
                        .isLessThan(heap - 8 * MIB);
            }
        }
    }

    /** Idempotency keys and failed messages are part of the state, and what an update writes is about to be. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "(?!STATE|IDEMPOTENCY|FAILED|WRITE).*_HEAP_PERCENT")
    void noShareIsLeftOutOfTheSum(Limit share) {
        Settings usual = lastOf(3, 1024 * MIB);
        Settings without = new Settings(
                usual.topology(),
                usual.self(),
                usual.limits().with(share, 0),
                new byte[32],
                new byte[32],
                usual.heapBytes());

        assertThat(Memory.standingBytes(usual) - Memory.standingBytes(without)).isEqualTo(usual.heapShareBytes(share));
    }

    @Test
    void aGrowingStateTakesFromTheRoom() {
        Memory memory = new Memory(lastOf(3, 1024 * MIB));
        assertThat(memory.hasRoom(200 * MIB)).isTrue();

        memory.stateTakes(400 * MIB);
        assertThat(memory.hasRoom(200 * MIB)).isFalse();
    }

    @Test
    void clientsGetAnEighthOfTheHeapAtMostAndAlwaysRoomForAJar() {
        Settings settings = lastOf(3, 4096 * MIB);
        Memory memory = new Memory(settings);
        assertThat(memory.httpBytes()).isEqualTo(settings.heapBytes() / 8);

        memory.stateTakes(settings.heapBytes());
        assertThat(memory.httpBytes()).isBetween(HeapBytes.of(Limits.MAX_JAR_BYTES) + 1, 20 * MIB);
    }

    @Test
    void holdersShareTheRoomAndLeaveSomeForSmallCalls() {
        Memory memory = new Memory(lastOf(3, 256 * MIB));
        memory.holds(Holder.JOBS, memory.largeBytes() - MIB);
        memory.holds(Holder.SUBMISSIONS, MIB);
        assertThat(memory.hasRoom(1)).isFalse();
        assertThat(memory.hasRoomForSmall(MIB)).isTrue();

        memory.holds(Holder.JOBS, 0);
        assertThat(memory.hasRoom(MIB)).isTrue();
    }

    @Test
    void aSlowCheckpointHoldsUpOnlyLargeCalls() {
        Memory memory = new Memory(lastOf(3, 256 * MIB));
        memory.holds(Holder.CHECKPOINT, 2 * memory.largeBytes());

        assertThat(memory.hasRoom(1)).isFalse();
        assertThat(memory.hasRoomForSmall(MIB)).isTrue();
    }

    @Test
    void smallBudgetsShareOneReserveAndKeepTheirOwnRoom() {
        var ledger = new MemoryLedger();
        Settings settings = lastOf(3, 40 * MIB);
        Memory greedy = ledger.open(settings);
        Memory neighbour = ledger.open(lastOf(3, 40 * MIB));
        assertThat(greedy.reserve(Holder.JOBS, 16 * MIB)).isTrue();
        assertThat(neighbour.hasRoom(16 * MIB)).isFalse();
        assertThat(neighbour.hasRoomForSmall(MIB)).isTrue();
        ledger.close(settings);
        assertThat(neighbour.hasRoom(16 * MIB)).isTrue();
    }

    /** The last replica of a group logs the most between its checkpoints. */
    private static Settings lastOf(int replicas, long heapBytes) {
        return new Settings(
                new Topology(1, replicas),
                replicas - 1,
                Limits.DEFAULTS.within(heapBytes),
                new byte[32],
                new byte[32],
                Memory.sharedPartOf(heapBytes));
    }
}
