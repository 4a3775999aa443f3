package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.node.Node;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A busy reader's sample of reads, in its data folder, for a start at which no peer has one. It holds callers' arguments. So it is deleted
 * once the node has run for {@link RecentReads#KEPT_MICROS} without writing it anew, and as soon as the node finds other releases
 * running than those it was taken under. Losing it costs only speed. For the replica's thread.
 */
final class SampleFile {
    static final String NAME = "samples";

    private static final Logger LOG = LoggerFactory.getLogger(SampleFile.class);
    private static final String DRAFT = NAME + "-draft";
    private static final int FORMAT = 1;
    private static final long PERIOD_MICROS = 10_000_000;
    private static final long MOST_BYTES = 16 << 20;

    private record Contents(List<Release> releases, Samples samples) {}

    private final Node node;
    private final RecentReads recent;
    private @Nullable Contents found;

    /** Those of the file, or null if there is none. */
    private @Nullable List<Release> releases;

    private boolean loaded;
    private boolean working = true;
    private long expiresAt;
    private long dueAt;

    /** Begins to load it. */
    SampleFile(Node node, RecentReads recent) {
        this.node = node;
        this.recent = recent;
        Disk disk = node.host().disk();
        node.host().bulkWorker().submit(() -> Optional.ofNullable(read(disk)), read -> {
            Contents contents = read.orElse(null);
            found = contents;
            releases = contents == null ? null : contents.releases();
            expiresAt = node.now() + RecentReads.KEPT_MICROS;
            loaded = true;
            working = false;
        });
    }

    boolean isLoaded() {
        return loaded;
    }

    boolean hasSamples() {
        return found != null;
    }

    /** Gives what it held at the start, once, and only if no deployment has come between. */
    Samples take(List<Release> running) {
        Contents contents = found;
        found = null;
        return contents != null && contents.releases().equals(running) ? contents.samples() : Samples.NONE;
    }

    void turn(List<Release> running) {
        if (working) {
            return;
        }
        if (releases != null && (node.now() >= expiresAt || !releases.equals(running))) {
            replace(running, Samples.NONE);
        } else if (node.now() >= dueAt) {
            dueAt = node.now() + PERIOD_MICROS;
            Samples samples = node.settings().isReader() ? recent.ifBusy() : Samples.NONE;
            if (!samples.isEmpty()) {
                replace(running, samples);
            }
        }
    }

    /** With no samples, it deletes the file. */
    private void replace(List<Release> running, Samples samples) {
        Contents contents = samples.isEmpty() ? null : new Contents(running, samples);
        working = true;
        found = null;
        Disk disk = node.host().disk();
        node.host().bulkWorker().submit(() -> write(disk, contents), written -> {
            working = false;
            // After a failure some sample may remain, and is deleted at the next try.
            releases = written && contents == null ? null : running;
            expiresAt = node.now() + (written ? RecentReads.KEPT_MICROS : PERIOD_MICROS);
        });
    }

    private static boolean write(Disk disk, @Nullable Contents contents) {
        try {
            if (contents == null) {
                delete(disk, DRAFT);
                delete(disk, NAME);
            } else {
                Encoder body = new Encoder().u8(FORMAT).list(contents.releases(), Release::write);
                contents.samples().write(body);
                byte[] bytes = body.raw(Sha256.of(body.toBytes())).toBytes();
                try (DiskFile file = disk.open(DRAFT)) {
                    file.truncate(0);
                    file.write(0, bytes, 0, bytes.length);
                    file.sync();
                }
                disk.rename(DRAFT, NAME);
            }
            disk.syncFolder();
            return true;
        } catch (IOException e) {
            LOG.debug("cannot replace the sample of reads: {}", e.toString());
            return false;
        }
    }

    /** A file that it cannot use is deleted. */
    private static @Nullable Contents read(Disk disk) {
        try {
            delete(disk, DRAFT);
            if (!disk.list().contains(NAME)) {
                return null;
            }
            try (DiskFile file = disk.open(NAME)) {
                byte[] bytes = new byte[Math.clamp(file.size(), Sha256.BYTES, (int) MOST_BYTES)];
                file.read(0, bytes, 0, bytes.length);
                return parse(bytes);
            }
        } catch (IOException | MalformedException e) {
            LOG.debug("cannot use the sample of reads: {}", e.toString());
            var _ = write(disk, null);
            return null;
        }
    }

    private static Contents parse(byte[] bytes) {
        byte[] body = Arrays.copyOf(bytes, bytes.length - Sha256.BYTES);
        var in = new Decoder(body);
        if (!Arrays.equals(Sha256.of(body), 0, Sha256.BYTES, bytes, body.length, bytes.length) || in.u8() != FORMAT) {
            throw new MalformedException("it is damaged, or of another format");
        }
        return new Contents(in.list(Release::read), Samples.read(in));
    }

    private static void delete(Disk disk, String name) throws IOException {
        if (disk.list().contains(name)) {
            disk.delete(name);
        }
    }
}
