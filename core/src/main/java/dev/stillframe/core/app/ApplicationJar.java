package dev.stillframe.core.app;

import dev.stillframe.core.sandbox.Sandbox;
import dev.stillframe.core.sandbox.guest.ZoneTable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Makes an application's jar without a build, for tests and the simulator. Equal classes give equal bytes. */
public final class ApplicationJar {
    private static final LocalDateTime TIMESTAMP = LocalDateTime.of(2000, 1, 1, 0, 0);

    private ApplicationJar() {}

    /** Packs the class path's classes in this class's package and below, except other applications' root classes. */
    public static byte[] of(Class<?> application) {
        return pack(application, new TreeMap<>());
    }

    /** Like {@link #of(Class)}, with all else in the folder or jar that the class came from, as its build would pack. */
    public static byte[] ofModule(Class<?> application) {
        var files = new TreeMap<String, byte[]>();
        try {
            Path module = Path.of(application
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
            if (Files.isDirectory(module)) {
                collect(module, "", files);
            } else {
                collectFromJar(module, "", files);
            }
        } catch (IOException | URISyntaxException e) {
            throw unreadable(application, e);
        }
        return pack(application, files);
    }

    private static byte[] pack(Class<?> application, Map<String, byte[]> files) {
        String folder = application.getPackageName().replace('.', '/');
        String root = application.getName().replace('.', '/') + ".class";
        try {
            for (URL url : Collections.list(application.getClassLoader().getResources(folder))) {
                if (url.openConnection() instanceof JarURLConnection jar) {
                    collectFromJar(Path.of(jar.getJarFileURL().toURI()), folder, files);
                } else {
                    collect(Path.of(url.toURI()), folder, files);
                }
            }
        } catch (IOException | URISyntaxException e) {
            throw unreadable(application, e);
        }
        files.entrySet()
                .removeIf(file -> !file.getKey().equals(root)
                        && file.getKey().endsWith(".class")
                        && Sandbox.isApplication(file.getValue()));
        return of(files);
    }

    /** Packs files, given by their paths in the jar. */
    public static byte[] of(Map<String, byte[]> files) {
        var bytes = new ByteArrayOutputStream();
        try (var zip = new ZipOutputStream(bytes)) {
            for (Map.Entry<String, byte[]> file : new TreeMap<>(files).entrySet()) {
                var entry = new ZipEntry(file.getKey());
                entry.setTimeLocal(TIMESTAMP);
                zip.putNextEntry(entry);
                zip.write(file.getValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static IllegalStateException unreadable(Class<?> application, Exception cause) {
        return new IllegalStateException("cannot read the classes of " + application.getName(), cause);
    }

    private static void collectFromJar(Path jar, String folder, Map<String, byte[]> files) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(jar)) {
            collect(zip.getPath("/", folder), folder, files);
        }
    }

    private static void collect(Path directory, String folder, Map<String, byte[]> files) throws IOException {
        try (Stream<Path> walk = Files.walk(directory)) {
            for (Path file : walk.filter(path -> path.toString().endsWith(".class") || path.endsWith(ZoneTable.FILE))
                    .toList()) {
                String below = directory.relativize(file).toString().replace('\\', '/');
                files.putIfAbsent(folder.isEmpty() ? below : folder + "/" + below, Files.readAllBytes(file));
            }
        }
    }
}
