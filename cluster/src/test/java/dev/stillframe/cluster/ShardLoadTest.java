package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardLoadTest {
    @Test
    void aGroupThatLosesItsLeaderMeanwhileIsNotTakenForEmpty(@TempDir Path dir) {
        ClusterConfig config = ClusterPlan.loopback(2, 1, 7000).create(dir).config();
        List<NodeStatus> led = List.of(status(config.member(0), "leader"), status(config.member(1), "leader"));
        List<NodeStatus> later = List.of(led.getFirst(), status(config.member(1), "follower"));

        assertThat(ShardLoad.between(config.topology(), led, led, 1).requireAll())
                .hasSize(2);
        assertThatThrownBy(ShardLoad.between(config.topology(), led, later, 1)::requireAll)
                .hasMessageContaining("g1 has no leader");
    }

    private static NodeStatus status(Member member, String role) {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("role", role);
        json.putObject("shards").putObject("kv-" + member.node());
        return new NodeStatus(member, json);
    }
}
