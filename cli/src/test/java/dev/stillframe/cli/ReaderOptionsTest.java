package dev.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ReaderOptionsTest {
    /** A generated class is named after the one that it extends. */
    private static final Pattern NAMED = Pattern.compile("inline,([\\w.$]+?\\w)(?:Impl)?\\*?::(\\S+)");

    /** The JVM says nothing of a name that matches no method, so a renaming would only make readers slower to warm. */
    @Test
    void everyMethodThatTheCompilerIsToldOfExists() throws IOException, ClassNotFoundException {
        List<MatchResult> named = NAMED.matcher(Files.readString(Path.of("src/main/dist/reader.options")))
                .results()
                .toList();
        assertThat(named).isNotEmpty();
        for (MatchResult each : named) {
            assertThat(Class.forName(each.group(1), false, getClass().getClassLoader())
                            .getDeclaredMethods())
                    .as(each.group())
                    .extracting(Method::getName)
                    .anyMatch(name -> name.matches(each.group(2).replace("*", ".*")));
        }
    }
}
