package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.testkit.engine.EngineTestKit;
import org.junit.platform.testkit.engine.Events;

class ServicesManualTest {
    private static final Pattern CLASS = Pattern.compile("\\bclass (\\w+) \\{");
    private static final String IMPORTS = """
            package library;
            import dev.stillframe.api.*;
            import dev.stillframe.testkit.*;
            import java.time.*;
            import java.util.*;
            import org.junit.jupiter.api.*;
            import static org.junit.jupiter.api.Assertions.*;
            """;

    @Test
    void theManualsTestsPassOnTheManualsApplication(@TempDir Path folder) throws IOException, ClassNotFoundException {
        List<Path> sources = new ArrayList<>();
        for (String page : List.of("build/services.md", "build/recipes.md", "build/testing.md")) {
            for (String example : Manual.examples(page, "java")) {
                String name = CLASS.matcher(example)
                        .results()
                        .findFirst()
                        .orElseThrow()
                        .group(1);
                sources.add(Files.writeString(folder.resolve(name + ".java"), IMPORTS + example));
            }
        }

        try (var classes = Manual.compile(sources, folder)) {
            Events tests = EngineTestKit.engine("junit-jupiter")
                    .selectors(selectClass(classes.loadClass("library.LibraryTest")))
                    .execute()
                    .testEvents();

            assertThat(tests.failed().list()).isEmpty();
            assertThat(tests.succeeded().count()).isPositive();
        }
    }
}
