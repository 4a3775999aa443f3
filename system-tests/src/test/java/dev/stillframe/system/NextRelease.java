package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Installation;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Builds the release after this one, from this one's source. Under the next cluster version it sends a kind of message,
 * and stores its roster in a format, that this one does not know.
 */
final class NextRelease {
    static final String NAME = "99.0.0";

    private static final String IS_NEXT = "version() > " + Version.newest();

    private final Path sources;
    private final List<String> edited = new ArrayList<>();

    private NextRelease(Path sources) {
        this.sources = sources;
    }

    static Installation buildIn(Path folder) throws IOException {
        Path home = ReplaceTest.copy(
                Installation.current().home(), Files.createDirectories(folder).resolve("dist"));
        var build = new NextRelease(Files.createDirectory(folder.resolve("sources")));
        build.edit("core", "Version", "(release\\(\\) \\{\\s*return )\"[^\"]*\"", "$1\"" + NAME + "\"");
        build.edit("core", "Version", "(newest\\(\\) \\{\\s*return )", "$1 1 + ");
        build.edit("core", "Tag", ",?\\s*}\\s*$", ", LATER_POLL }");
        build.edit("core", "Dispatcher", "case POLL ->", "case POLL, LATER_POLL ->");
        build.edit(
                "core",
                "Survey",
                "node.send\\(peer, new Poll\\(\\)\\)",
                "node.outbox().send(peer, dev.stillframe.core.runtime.link.Tag.valueOf(node.topology()." + IS_NEXT
                        + " ? \"LATER_POLL\" : \"POLL\"), new dev.stillframe.core.base.wire.Encoder())");
        build.edit("cluster", "RosterText", "format > FORMAT", "format > FORMAT + 1");
        build.edit("cluster", "RosterText", "FORMAT,", "FORMAT + (topology." + IS_NEXT + " ? 1 : 0),");
        build.compileInto(home.resolve("lib"));
        return new Installation(home);
    }

    private void edit(String module, String type, String pattern, String replacement) throws IOException {
        Path file = sources.resolve(type + ".java");
        if (!Files.exists(file)) {
            try (Stream<Path> all = Files.walk(Path.of("..", module, "src/main/java"))) {
                Files.copy(
                        all.filter(source -> source.endsWith(type + ".java"))
                                .findAny()
                                .orElseThrow(),
                        file);
            }
            edited.add(file.toString());
        }
        String text = Files.readString(file);
        assertThat(text).containsPattern(pattern);
        Files.writeString(file, text.replaceFirst(pattern, replacement));
    }

    private void compileInto(Path lib) throws IOException {
        Path classes = Files.createDirectory(sources.resolve("classes"));
        var arguments = new ArrayList<>(
                List.of("-proc:none", "-cp", System.getProperty("java.class.path"), "-d", classes.toString()));
        arguments.addAll(edited);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .isZero();
        for (String module : List.of("core", "cluster")) {
            Path jar = lib.resolve("stillframe-" + module + "-" + Version.release() + ".jar");
            try (FileSystem contents = FileSystems.newFileSystem(jar);
                    Stream<Path> files = Files.walk(classes.resolve("dev/stillframe/" + module))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    Files.copy(
                            file,
                            contents.getPath(classes.relativize(file).toString()),
                            StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }
    }
}
