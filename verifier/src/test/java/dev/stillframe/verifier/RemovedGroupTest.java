package dev.stillframe.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Seat;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class RemovedGroupTest {
    @Test
    void aReadersChoiceOfShardHoldsOnceTheFirstGroupIsGone() throws InvalidProof {
        assertThat(verifiedWithoutFirstGroup(2, 1, text -> text).heights()).containsOnlyKeys("g2");
    }

    @Test
    void itAlsoHoldsIfTheProofCoversTheShardThatAReaderWouldNowChoose() throws InvalidProof {
        assertThat(verifiedWithoutFirstGroup(2, 2, text -> text).result()).isEqualTo("0");
    }

    @Test
    void thatShardsResultCannotTakeItsPlace() {
        assertThatThrownBy(() -> verifiedWithoutFirstGroup(2, 2, text -> text.replace("\"result\":0", "\"result\":1")))
                .isInstanceOf(InvalidProof.class)
                .hasMessageContaining("the result is not");
    }

    @Test
    void anOldProofNamesNoFirstGroupSoItNeedsConsentWhereThatMatters() throws InvalidProof {
        SimulatedCluster cluster = withShardsIn(2, 2);
        ObjectNode answer = Shop.tree(cluster.call(3, Shop.request("stock", "which", "null")));
        byte[] honest = Forger.of(cluster).inFormat3(answer);
        byte[] edited = Shop.bytes(Shop.tree(honest).put("result", 1));
        Verifier verifier = verifierWithoutFirstGroup(cluster);

        for (byte[] saved : List.of(honest, edited)) {
            assertThatThrownBy(() -> verifier.verify(saved)).hasMessageContaining("on which shard");
        }
        assertThat(verifier.allowingIncomplete().verify(honest).doubt()).contains("on which shard");
    }

    private static Verified verifiedWithoutFirstGroup(int groupOfShard0, int groupOfShard1, UnaryOperator<String> edit)
            throws InvalidProof {
        SimulatedCluster cluster = withShardsIn(groupOfShard0, groupOfShard1);
        byte[] answer = ((Answer) cluster.call(3, Shop.request("stock", "which", "null"))).json();
        return verifierWithoutFirstGroup(cluster)
                .verify(edit.apply(new String(answer, UTF_8)).getBytes(UTF_8));
    }

    private static SimulatedCluster withShardsIn(int groupOfShard0, int groupOfShard1) {
        var cluster = SimulatedCluster.start(new Topology(3, 1).withReadersApart(1), Limits.DEFAULTS, 1);
        cluster.deploy(Shop.FIRST, 1);
        new TreeMap<>(Map.of("stock-0", groupOfShard0, "stock-1", groupOfShard1)).forEach((shard, group) -> {
            cluster.administer(0, 3 - group, new Command.MoveShard(shard, group), _ -> {});
            cluster.timeline().runFor(3_000_000);
        });
        return cluster;
    }

    private static Verifier verifierWithoutFirstGroup(SimulatedCluster cluster) {
        List<Seat> seats = cluster.topology().seats().stream()
                .map(seat -> seat.group() == 0 ? seat.as(Seat.Kind.GONE) : seat)
                .toList();
        var keys = Shop.keysOf(cluster, new Topology(1, 3, 1, 1, seats));
        return new Verifier(keys, Limits.DEFAULTS, List.of(Shop.FIRST));
    }
}
