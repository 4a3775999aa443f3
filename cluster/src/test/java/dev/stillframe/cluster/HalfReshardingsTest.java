package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.stillframe.core.group.catalog.Shard;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HalfReshardingsTest {
    @Test
    void oneIsNamedOnlyWhileItsServiceHasTheShardsOfTheSplit(@TempDir Path dir) {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        HalfReshardings.note(folder, "kv", 6, 3);

        assertThat(advice(folder, 6)).singleElement().asString().contains("`stillframe reshard kv 3` has not finished");
        assertThat(advice(folder, 3)).isEmpty();
        assertThat(advice(folder, 12)).isEmpty();
        HalfReshardings.forget(folder, "kv");
        assertThat(advice(folder, 6)).isEmpty();
    }

    private static List<String> advice(ClusterFolder folder, int shards) {
        var status = JsonNodeFactory.instance.objectNode().put("role", "leader");
        var services = status.putObject("services");
        IntStream.range(0, shards).forEach(index -> services.put(Shard.nameOf("kv", index), 0));
        return HalfReshardings.of(folder, List.of(new NodeStatus(folder.config().member(0), status)));
    }
}
