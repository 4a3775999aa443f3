package dev.stillframe.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Installation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Does what the tutorial says, with Stillframe installed from the release archive. */
class TutorialTest {
    /** A command of a console block, and what is shown of its output. */
    private static final Pattern COMMAND = Pattern.compile("^\\$ (.*)\n((?:[^$].*\n)*)", Pattern.MULTILINE);

    /** The file that a Markdown link names, unless the link is a URL. */
    private static final Pattern LINK = Pattern.compile("]\\(([\\w./-]+)[#)]");

    @TempDir
    Path folder;

    @Test
    void aNewcomerBuildsDeploysAndUpgrades() throws IOException {
        Installation installed = install();
        try (var cluster = TestCluster.start(TestCluster.plan(2, 1), folder.resolve("cluster"))) {
            var shell = new Shell(
                    folder,
                    Map.of(
                            "PATH",
                            installed.home().resolve("bin") + File.pathSeparator + System.getenv("PATH"),
                            "STILLFRAME_CLUSTER",
                            cluster.folder().path().toString(),
                            "MAVEN_OPTS",
                            "-XX:TieredStopAtLevel=1"));
            for (Manual.Block block : Manual.blocks("start/tutorial.md")) {
                switch (block.language()) {
                    case "console" -> shell = type(block.text(), shell);
                    case "java" -> save(block.text(), shell.folder());
                    default -> {} // Installing and starting a cluster, which are done above.
                }
            }
            assertThat(cluster.admin().log(1, 0).toString()).contains("\"method\":\"place\"");
        } finally {
            forgetInLocalRepository(installed.publishedVersion());
        }
    }

    @Test
    void theArchiveHasEveryFileThatItsManualLinksTo() throws IOException {
        Path home = install().home();
        var targets = new ArrayList<Path>();
        try (Stream<Path> files = Files.walk(home)) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                if (!page.startsWith(home.resolve("journal"))) {
                    LINK.matcher(Files.readString(page))
                            .results()
                            .forEach(link -> targets.add(
                                    page.resolveSibling(link.group(1)).normalize()));
                }
            }
        }
        assertThat(targets).contains(home.resolve("docs/start/tutorial.md")).allMatch(Files::exists);
    }

    @Test
    void newOverwritesNothingAndFindsUsableNames() throws IOException {
        Files.writeString(folder.resolve("pom.xml"), "mine");

        assertThat(Cli.run("new", folder).complaint()).contains("is not empty");
        assertThat(Cli.run("new", folder.resolve("a"), "--package", "my.class").complaint())
                .contains("my.class");
        assertThat(Cli.run("new", folder.resolve("2 Cool & Fast")).output()).contains("application 2-cool-fast ");
        assertThat(folder.resolve("pom.xml")).hasContent("mine");
        assertThat(folder.resolve("a")).doesNotExist();
        assertThat(folder.resolve("2 Cool & Fast/src/main/java/app2coolfast/App.java"))
                .exists();
    }

    private Installation install() throws IOException {
        Path home = Files.createDirectory(folder.resolve("an installation"));
        new Shell(home, Map.of("ARCHIVE", System.getProperty("stillframe.archive")))
                .run("tar xzf \"$ARCHIVE\" --strip-components=1");
        return new Installation(home);
    }

    private static Shell type(String transcript, Shell start) throws IOException {
        Shell shell = start;
        for (MatchResult step : COMMAND.matcher(transcript).results().toList()) {
            String command = step.group(1);
            if (command.startsWith("cd ")) {
                shell = shell.in(command.substring("cd ".length()));
            } else {
                String shown = Pattern.compile(" ?… ?")
                        .splitAsStream(step.group(2).strip())
                        .map(Pattern::quote)
                        .collect(joining(".*", "(?s)", ""));
                assertThat(shell.run(command))
                        .as(command)
                        .containsPattern(shown)
                        .doesNotContain("has been called by dev.stillframe");
            }
        }
        return shell;
    }

    /** The first line is a comment with the file's path. */
    private static void save(String source, Path project) throws IOException {
        Files.writeString(project.resolve(source.substring("// ".length(), source.indexOf('\n'))), source);
    }

    /** No other build will ask for this version, so Maven's copies of it would only pile up. */
    private void forgetInLocalRepository(String version) throws IOException {
        new Shell(folder, Map.of("REPOSITORY", System.getProperty("localRepository"), "VERSION", version))
                .run("rm -rf \"$REPOSITORY\"/dev/stillframe/*/\"${VERSION:?}\"");
    }
}
