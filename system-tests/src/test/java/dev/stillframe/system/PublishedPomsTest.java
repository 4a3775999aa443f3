package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator is left out: users need only a part of it, and {@link TutorialTest} shows that they get enough. */
class PublishedPomsTest {
    private static final Pattern DEPENDENCY =
            Pattern.compile("(?s)<dependency>.*?<artifactId>(.*?)</artifactId>(.*?)</dependency>");

    @ParameterizedTest
    @ValueSource(strings = {"api", "core", "client", "testkit", "cluster", "verifier"})
    void aPublishedPomNamesWhatItsModuleNeeds(String module) throws IOException {
        assertThat(dependencies("cli/src/main/published/" + module + ".pom"))
                .containsExactlyInAnyOrderElementsOf(dependencies(module + "/pom.xml"));
    }

    private static List<String> dependencies(String pom) throws IOException {
        return DEPENDENCY
                .matcher(Files.readString(Manual.CHECKOUT.resolve(pom)))
                .results()
                .filter(dependency -> !dependency.group(2).contains("<scope>"))
                .map(dependency -> dependency.group(1))
                .toList();
    }
}
