package dev.stillframe.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Around a move, groups differ on which shard is nearest to a node, and so on where a read with a null key runs. */
class MovingShardTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Stock.class, Everywhere.class}) class Shop {}

            @Service(name = "front") class Front {}

            @Service(name = "stock", shards = 2) class Stock {
                @Exposed public static int which(Read cx, @ShardKey String anywhere) {
                    cx.askAll(Everywhere::echo, 1).get();
                    return cx.shard();
                }
            }

            @Service(name = "everywhere", shards = 3) class Everywhere {
                public static int echo(Read cx, int number) { return number; }
            }
            """);

    private final SimulatedCluster cluster = SimulatedCluster.start(new Topology(3, 1), Limits.DEFAULTS, 2);
    private final Verifier verifier = new Verifier(Shop.keysOf(cluster), Limits.DEFAULTS, List.of(JAR));

    @Test
    void theOtherShardsResultNeverVerifies() throws InvalidProof {
        List<ObjectNode> answers = answersDuringAMove();

        assertThat(answers).map(answer -> answer.get("result").asInt()).contains(0, 1);
        for (ObjectNode answer : answers) {
            int shard = answer.get("result").asInt();
            byte[] edited = Shop.bytes(answer.deepCopy().put("result", 1 - shard));

            assertThatThrownBy(() -> verifier.verify(edited)).isInstanceOf(InvalidProof.class);
            assertThat(verifier.verify(Shop.bytes(answer)).result()).isEqualTo(String.valueOf(shard));
        }
    }

    @Test
    void norDoesItInAProofThatNamesNoShard() throws InvalidProof {
        for (ObjectNode answer : answersDuringAMove()) {
            byte[] old = Forger.of(cluster).inFormat(4, answer);
            byte[] edited = Shop.bytes(
                    Shop.tree(old).put("result", 1 - answer.get("result").asInt()));

            assertThatThrownBy(() -> verifier.verify(edited)).isInstanceOf(InvalidProof.class);
        }
    }

    @Test
    void aLyingNodeCannotPickTheShardOfAKey() throws InvalidProof {
        cluster.deploy(JAR, 1);
        ObjectNode answer = Shop.tree(cluster.call(0, Shop.request("stock", "which", "\"ink\"")));
        int other = 1 - answer.get("result").asInt();
        answer.put("result", other).withObject("/proof").put("shard", "stock-" + other);
        byte[] forged = Forger.of(cluster).signedAfresh(answer);

        assertThatThrownBy(() -> verifier.verify(forged)).hasMessageContaining("the result is not");
    }

    private List<ObjectNode> answersDuringAMove() {
        cluster.deploy(JAR, 1);
        cluster.network().add(LinkFault.lag(Set.of(0, 2), Set.of(1), 60_000));
        cluster.administer(2, 2, new Command.MoveShard("stock-1", 0), _ -> {});
        List<ObjectNode> answers = new ArrayList<>();
        for (int step = 0; step < 20; step++) {
            cluster.submit(0, Shop.request("stock", "which", "null"), response -> {
                if (response instanceof Answer) {
                    answers.add(Shop.tree(response));
                }
            });
            cluster.timeline().runFor(50_000);
        }
        return answers;
    }
}
