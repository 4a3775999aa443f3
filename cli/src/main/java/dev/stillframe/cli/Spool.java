package dev.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** Keeps rows of texts in a temporary file, and gives them back once. No text has a line's end or a tab. */
final class Spool implements Closeable {
    private final FileChannel file;
    private final Writer out;
    private boolean empty = true;

    Spool() throws IOException {
        file = FileChannel.open(
                Files.createTempFile("stillframe-changes", ""),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        out = new BufferedWriter(Channels.newWriter(file, UTF_8));
    }

    void add(String... texts) throws IOException {
        out.write(String.join("\t", texts) + "\n");
        empty = false;
    }

    boolean isEmpty() {
        return empty;
    }

    Stream<String[]> rows() throws IOException {
        out.flush();
        return new BufferedReader(Channels.newReader(file.position(0), UTF_8))
                .lines()
                .map(line -> line.split("\t", -1));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
