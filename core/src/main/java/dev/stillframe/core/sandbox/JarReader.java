package dev.stillframe.core.sandbox;

import static dev.stillframe.core.base.cluster.Limits.MAX_JAR_BYTES;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/** Unpacks a jar's class files, in bounded time and memory whatever the jar claims. */
final class JarReader {
    static final int MAX_UNPACKED_BYTES = 48 << 20;
    static final int MAX_ENTRIES = 20_000;

    private static final int MAX_CLASS_BYTES = 4 << 20;
    private static final int CLASS_MAGIC = 0xCAFEBABE;
    private static final String SUFFIX = ".class";
    private static final int END_RECORD_BYTES = 22;
    private static final int MAX_COMMENT_BYTES = 0xFFFF;

    private JarReader() {}

    /** Class files by internal name, without bundled copies of the API. */
    static SortedMap<String, byte[]> classFiles(byte[] jar) throws IOException {
        if (jar.length > MAX_JAR_BYTES) {
            throw new ZipException("it is larger than " + (MAX_JAR_BYTES >> 20) + " MiB");
        }
        if (!hasEndRecord(jar)) {
            throw new ZipException("it is not a zip file, or was cut short");
        }
        var files = new TreeMap<String, byte[]>();
        int room = MAX_UNPACKED_BYTES;
        int entries = 0;
        try (var zip = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                String path = entry.getName();
                byte[] content = isClass(path) ? readClass(zip, path) : null;
                room -= content != null ? content.length : (int) zip.skip(room + 1L);
                if (room < 0) {
                    throw new ZipException("it unpacks to more than " + (MAX_UNPACKED_BYTES >> 20) + " MiB");
                }
                if (++entries > MAX_ENTRIES) {
                    throw new ZipException("it has more than " + MAX_ENTRIES + " entries");
                }
                if (content != null && files.put(path.substring(0, path.length() - SUFFIX.length()), content) != null) {
                    throw new ZipException("it holds " + path + " twice");
                }
            }
        } catch (IllegalArgumentException malformedName) {
            throw new ZipException("an entry's name is not UTF-8");
        }
        return files;
    }

    /** One file of a jar that {@link #classFiles} has read, or null. */
    static byte @Nullable [] file(byte[] jar, String path, int mostBytes) throws IOException {
        try (var zip = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (entry.getName().equals(path)) {
                    byte[] content = zip.readNBytes(mostBytes + 1);
                    if (content.length > mostBytes) {
                        throw new ZipException("it is larger than " + (mostBytes >> 10) + " KiB");
                    }
                    return content;
                }
            }
        }
        return null;
    }

    private static byte[] readClass(ZipInputStream zip, String path) throws IOException {
        byte[] content = zip.readNBytes(MAX_CLASS_BYTES + 1);
        if (content.length > MAX_CLASS_BYTES) {
            throw new ZipException(path + " unpacks to more than " + (MAX_CLASS_BYTES >> 20) + " MiB");
        }
        if (content.length < Integer.BYTES || ByteBuffer.wrap(content).getInt() != CLASS_MAGIC) {
            throw new ZipException(path + ": is not a class file");
        }
        return content;
    }

    private static boolean isClass(String path) {
        return path.endsWith(SUFFIX)
                && !path.endsWith("-info" + SUFFIX)
                && !path.startsWith("META-INF/")
                && !path.startsWith(Bytecode.API);
    }

    /** {@link ZipInputStream} takes a file that stops between two entries for a whole one. */
    private static boolean hasEndRecord(byte[] jar) {
        int last = jar.length - END_RECORD_BYTES;
        for (int at = last; at >= Math.max(0, last - MAX_COMMENT_BYTES); at--) {
            if (jar[at] == 'P' && jar[at + 1] == 'K' && jar[at + 2] == 5 && jar[at + 3] == 6) {
                return true;
            }
        }
        return false;
    }
}
