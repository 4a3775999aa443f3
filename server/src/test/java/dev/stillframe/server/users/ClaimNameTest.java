package dev.stillframe.server.users;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClaimNameTest {
    private static final List<String> PIECES = List.of("a", ".", "\\", "/", ":", "h://", "\n");

    @Test
    void aNameLeadsBackToItsOnlyPath() {
        var random = new Random(1);
        for (int i = 0; i < 100_000; i++) {
            List<String> path = Stream.generate(() -> random.ints(random.nextInt(5), 0, PIECES.size())
                            .mapToObj(PIECES::get)
                            .collect(joining()))
                    .limit(1 + random.nextInt(3))
                    .toList();
            ClaimName name = ClaimName.of(path.getFirst());
            for (String member : path.subList(1, path.size())) {
                name = name.member(member);
            }
            assertThat(ClaimName.pathOf(name.text())).isEqualTo(path);
        }
    }
}
