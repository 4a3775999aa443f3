package dev.stillframe.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.server.http.Reply;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class OpenChangesTest {
    private static final ClientKey KEY = new ClientKey("app", new byte[0], false, false, false, List.of());

    private final OpenChanges changes = new OpenChanges();
    private boolean accepted = true;
    private final Consumer<Reply> answer = changes.begin(new Principal(KEY, null, _ -> accepted), _ -> {});

    @Test
    void onlyTheRevokedKeysChangesAreWaitedFor() {
        var _ = changes.begin(new Principal(KEY, null, _ -> true), _ -> {});
        assertThat(changes.includeRevokedKey()).isFalse();
        accepted = false;
        assertThat(changes.includeRevokedKey()).isTrue();
        answer.accept(Reply.OK);
        assertThat(changes.includeRevokedKey()).isFalse();
    }
}
