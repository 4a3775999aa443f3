package dev.stillframe.core.group.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Safety under every fault that the design allows, and progress once they end. {@code -Dseeds=N} runs more. */
class RandomFaultsTest {
    private static final int[] SIZES = {1, 2, 3, 3, 3, 4, 5, 5, 5, 6, 7};

    @Test
    void staysSafeAndRecovers() {
        long first = Long.getLong("firstSeed", 0);
        List<String> failures = LongStream.range(first, first + Integer.getInteger("seeds", 100))
                .parallel()
                .mapToObj(RandomFaultsTest::failure)
                .filter(Objects::nonNull)
                .toList();
        assertThat(failures.stream().limit(3))
                .as("%d seeds failed", failures.size())
                .isEmpty();
    }

    private static String failure(long seed) {
        try {
            new Storm(seed).run();
            return null;
        } catch (AssertionError | RuntimeException e) {
            return "seed " + seed + ": " + e + " at " + List.of(e.getStackTrace());
        }
    }

    private static final class Storm {
        private final Group group;
        private final SplittableRandom random;
        private final int size;
        private final List<List<Machine.Backup>> backups = new ArrayList<>();

        /** Disks that have lost something, and whose replicas have not joined since. */
        private final Set<Machine> damaged = new HashSet<>();

        private boolean calm;

        Storm(long seed) {
            size = SIZES[(int) (seed % SIZES.length)];
            group = new Group(size, seed, Group.SMALL_HEAP);
            random = group.random.split();
            group.machines.forEach(each -> each.judgesOwnDisks = seed % 2 == 0);
            group.machines.forEach(each -> backups.add(new ArrayList<>(List.of(each.backUp()))));
        }

        void run() {
            group.machines.forEach(Machine::start);
            // Each seed has its own pace, and leaves out its own kinds of fault.
            int paceMillis = 10 << random.nextInt(6);
            int kinds = random.ints(2).reduce(0, (some, more) -> some | more);
            for (int step = 0; step < 240; step++) {
                int kind = random.nextInt(25);
                if ((kinds >> kind & 1) == 1) {
                    strike(kind, random.nextInt(3) == 0 ? group.leader().orElseGet(this::anyone) : anyone());
                }
                group.machines.stream()
                        .filter(each -> !each.isUp() && random.nextInt(3) == 0)
                        .forEach(Machine::start);
                if (random.nextBoolean()) {
                    group.work(random.nextInt(paceMillis));
                } else {
                    group.run(random.nextInt(paceMillis));
                }
                damaged.removeIf(each -> each.isUp() && each.raft.joined());
            }
            calm();
            group.millisToCommit();
            group.runUntil(group::isSettled);
        }

        private void strike(int kind, Machine victim) {
            switch (kind) {
                case 0 -> victim.kill();
                case 1 -> victim.losePower();
                case 2 -> victim.fuse.blowAfter(random.nextInt(12));
                case 3 -> victim.pause(random.nextInt(800));
                case 4 -> victim.syncMicros = random.nextInt(4) == 0 ? 1_000L << random.nextInt(10) : 1_000;
                case 5 -> partition(random.longs(2).reduce(-1, (some, fewer) -> some & fewer));
                case 6 -> split(random.nextInt(1 << size));
                case 7, 8 -> group.heal();
                case 9 -> group.lost = _ -> random.nextInt(5) == 0;
                case 10 -> group.jitterMicros = 200L << random.nextInt(11);
                case 11 -> replayOldMessages();
                case 12 -> victim.takeCheckpoint();
                case 13 -> backups.get(victim.index).add(victim.backUp());
                case 14 -> damage(victim, victim::wipe);
                case 15 -> damage(victim, () -> victim.rollBack(any(backups.get(victim.index))));
                case 16 ->
                    damage(victim, () -> {
                        victim.kill();
                        victim.disk.corrupt(random);
                    });
                case 17 -> victim.handOver();
                case 18 -> victim.input(raft -> raft.abstain(random.nextInt(3) == 0));
                // Any opinion at all, which no safety may rest on.
                case 19 -> {
                    int ill = random.nextInt(1 << size);
                    group.machines.stream().filter(_ -> random.nextInt(4) > 0).forEach(each -> each.thinksIll = ill);
                }
                case 20, 21, 22 -> victim.stopCleanly(() -> stopped(victim));
                case 23 ->
                    damage(
                            victim,
                            () -> victim.rollBack(backups.get(victim.index).getLast()));
                default -> victim.input(raft -> raft.linkDown(random.nextInt(size)));
            }
        }

        private void stopped(Machine victim) {
            backups.get(victim.index).add(victim.backUp());
            if (calm) {
                victim.start();
            }
        }

        /** Stays within the design's bound: a minority damaged. */
        private void damage(Machine victim, Runnable harm) {
            if (damaged.contains(victim) || damaged.size() < (size - 1) / 2) {
                damaged.add(victim);
                harm.run();
            }
        }

        private void partition(long cutLinks) {
            group.lost = letter -> (cutLinks >> (letter.from() * size + letter.to()) & 1) == 1;
        }

        private void split(int side) {
            group.lost = letter -> (side >> letter.from() & 1) != (side >> letter.to() & 1);
        }

        private void replayOldMessages() {
            int count = group.sent.size();
            for (int i = 0; i < 30 && count > 0; i++) {
                group.deliver(group.sent.get(count - 1 - random.nextInt(Math.min(count, 1 << random.nextInt(16)))));
            }
        }

        private void calm() {
            calm = true;
            group.heal();
            group.jitterMicros = 200;
            for (Machine each : group.machines) {
                if (!each.isUp()) {
                    each.start();
                }
                each.syncMicros = 1_000;
                each.thinksIll = 0;
                each.fuse.blowAfter(Long.MAX_VALUE);
                each.input(raft -> raft.abstain(false));
            }
        }

        private Machine anyone() {
            return any(group.machines);
        }

        private <T> T any(List<T> choices) {
            return choices.get(random.nextInt(choices.size()));
        }
    }
}
