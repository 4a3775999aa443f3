package dev.stillframe.core.base.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class NextEpochTest {
    @Example
    void replicasComeAndGoWithoutAVoteAndVotesChangeByOne() {
        List<String> steps = new ArrayList<>();
        Topology topology = new Topology(2, 3);
        for (int wanted : List.of(5, 3)) {
            while (!NextEpoch.hasSize(topology, wanted)) {
                topology = NextEpoch.resize(topology, wanted);
                steps.add(topology.voting() + " of " + topology.replicas());
            }
        }

        assertThat(steps).containsExactly("3 of 5", "4 of 5", "5 of 5", "4 of 5", "3 of 5", "3 of 3");
    }

    @Example
    void aGroupKeepsItsReaderWhenItShrinks() {
        Topology topology = new Topology(1, 5).withReaders(List.of(4));
        while (!NextEpoch.hasSize(topology, 3)) {
            topology = NextEpoch.resize(topology, 3);
        }

        assertThat(topology.readers()).containsExactly(2);
    }

    @Property(seed = "1", tries = 200)
    void aNumberNeverChangesItsNameAndNoNameHasTwoNumbers(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        Topology now = new Topology(2, 3);
        for (int step = 0; step < 30; step++) {
            Topology next = anyStep(now, random);
            List<String> names = next.seats().stream().map(Seat::name).toList();

            assertThat(names)
                    .doesNotHaveDuplicates()
                    .startsWith(now.seats().stream().map(Seat::name).toArray(String[]::new));
            assertThat(next.epoch()).isEqualTo(now.epoch() + 1);
            assertThat(Math.abs(next.voting() - now.voting())).isLessThanOrEqualTo(1);
            assertThat(next.foundingGroups()).isEqualTo(2);
            now = next;
        }
    }

    private static Topology anyStep(Topology now, SplittableRandom random) {
        List<Integer> groups = now.groupNumbers();
        int node = now.nodeNumbers().get(random.nextInt(now.nodeNumbers().size()));
        return switch (random.nextInt(groups.size() > 1 ? 6 : 5)) {
            case 0 -> NextEpoch.addGroups(now, 1);
            case 1 -> NextEpoch.addReadersApart(now, 2);
            case 2 -> NextEpoch.setReader(now, node, !now.isReader(node));
            case 3, 4 -> NextEpoch.resize(now, random.nextInt(1, 8));
            default -> NextEpoch.removeGroup(now, groups.get(random.nextInt(groups.size())));
        };
    }
}
