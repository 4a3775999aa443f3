package dev.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.PrivateFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "types",
        description = "Prints TypeScript types for the methods that are deployed.",
        footer = "Save them as api.ts, and call through new StillframeClient(options).typed<Api>().")
final class TypesCommand implements Callable<Integer> {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "Only the methods that this key may call. Default: DIR/client.key.")
    @Nullable
    Path keyFile;

    @Option(names = "--users", description = "Only the methods that are marked for end users, as for a web page.")
    boolean users;

    @Override
    public Integer call() throws IOException {
        ClusterFolder folder = cluster.open();
        try (var client = new AdminClient(folder, keyFile != null ? PrivateFile.read(keyFile) : folder.clientKey())) {
            int node = client.anyReady(folder.config().members()).node();
            var response = client.send(node, client.request(node, "/v1/openapi.json"), Duration.ofSeconds(10));
            if (response.statusCode() != 200) {
                throw new ClusterException("the methods were not listed: " + new String(response.body(), UTF_8));
            }
            JsonNode document = new ObjectMapper().readTree(response.body());
            document.withObjectProperty("paths")
                    .removeIf(path -> users && !path.at("/post/x-for-users").asBoolean());
            if (document.path("paths").isEmpty()) {
                throw new ClusterException(
                        users
                                ? "no deployed method has @Exposed(users = true)"
                                : "there is no method that this key may call. Deploy an application first");
            }
            System.out.print(TypeScriptTypes.of(document));
            return 0;
        }
    }
}
