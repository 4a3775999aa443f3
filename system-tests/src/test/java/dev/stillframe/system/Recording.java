package dev.stillframe.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A folder of {@code src/test/released}. It was written by the commit that it is named after, with the {@code record} script
 * there, and is never written again. Its keys guard nothing.
 */
record Recording(String commit) {
    static final Recording FIRST_RELEASE = new Recording("e6bc0b3");
    static final Recording THIRD_RELEASE = new Recording("0b03404");
    static final Recording FOURTH_RELEASE = new Recording("cb5cb69");
    static final Recording FIFTH_RELEASE = new Recording("5f48fcb");

    Path resolve(String name) {
        return Path.of("src/test/released", commit, name).toAbsolutePath();
    }

    JsonNode saved(String name) throws IOException {
        return new ObjectMapper().readTree(resolve(name).toFile());
    }

    /** Its cluster of two groups of one, on free ports. */
    ClusterFolder copyTo(Path copy) throws IOException {
        Path original = resolve("cluster");
        try (Stream<Path> files = Files.walk(original)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(original.relativize(file)));
            }
        }
        int firstPort = FreePorts.find(4);
        Starts.edit(
                copy.resolve(ClusterFile.NAME),
                text -> Pattern.compile("_port = 1740(\\d)")
                        .matcher(text)
                        .replaceAll(port -> "_port = " + (firstPort + Integer.parseInt(port.group(1)))));
        return ClusterFolder.open(copy);
    }
}
