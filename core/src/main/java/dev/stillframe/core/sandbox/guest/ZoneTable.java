package dev.stillframe.core.sandbox.guest;

import dev.stillframe.core.base.wire.Sha256;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One edition of the time zone database, from a file in the form of the JDK's {@code lib/tzdb.dat}. Each zone's rules are in the serialized form that
 * {@link ZoneRules} documents. Any thread may use it.
 */
public final class ZoneTable {
    /** Its name at the root of a jar. */
    public static final String FILE = "tzdb.dat";

    /** Five times today's. */
    public static final int MOST_FILE_BYTES = 512 << 10;

    private static final int HEAP_BYTES_PER_BYTE = 24;
    private static final int QUARTER_HOUR = 900;
    private static final int HALF_HOUR = 1800;
    private static final long START_OF_1825 = -4_575_744_000L;
    private static final Constructor<?> REGION = constructorOfRegions();

    /** The offset at the start of time, and its changes. */
    private record History(ZoneOffset first, List<ZoneOffsetTransition> changes) {}

    private final String edition;
    private final String hash;
    private final long heapBytes;
    private final Map<String, ZoneId> zones = new TreeMap<>();

    private ZoneTable(byte[] file, String origin) throws IOException {
        var in = new DataInputStream(new ByteArrayInputStream(file));
        if (in.readByte() != 1 || !in.readUTF().equals("TZDB") || in.readShort() != 1) {
            throw new IOException("it begins otherwise");
        }
        this.edition = in.readUTF() + ", " + origin;
        this.hash = HexFormat.of().formatHex(Sha256.of(file));
        this.heapBytes = (long) HEAP_BYTES_PER_BYTE * file.length;
        List<String> names = new ArrayList<>();
        for (int left = in.readShort(); left > 0; left--) {
            names.add(in.readUTF());
        }
        List<ZoneRules> rules = new ArrayList<>();
        for (int left = in.readShort(); left > 0; left--) {
            rules.add(rulesOf(new DataInputStream(new ByteArrayInputStream(in.readNBytes(in.readShort())))));
        }
        for (int left = in.readShort(); left > 0; left--) {
            String name = names.get(in.readShort());
            zones.put(name, regionOf(name, rules.get(in.readShort())));
        }
    }

    public static ZoneTable read(byte[] file) throws IOException {
        try {
            return new ZoneTable(file, "from the jar");
        } catch (EOFException e) {
            throw new IOException("it is cut short", e);
        } catch (DateTimeException | IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new IOException("it is damaged", e);
        }
    }

    /** For a jar without the file. It must never change, since deployed jars and saved proofs rely on it. */
    public static ZoneTable builtIn() {
        try (InputStream in = Objects.requireNonNull(ZoneTable.class.getResourceAsStream("tzdb-2026a.dat"))) {
            return new ZoneTable(in.readAllBytes(), "built in, since the jar has no " + FILE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Such as {@code 2026a}, and where it is from. */
    public String edition() {
        return edition;
    }

    public String hash() {
        return hash;
    }

    /** An estimate. */
    public long heapBytes() {
        return heapBytes;
    }

    @Nullable
    ZoneId find(String name) {
        return zones.get(name);
    }

    Collection<String> names() {
        return zones.keySet();
    }

    private static ZoneRules rulesOf(DataInputStream in) throws IOException {
        if (in.readByte() != 1) {
            throw new IOException("it is damaged");
        }
        History standard = historyOf(in);
        History wall = historyOf(in);
        List<ZoneOffsetTransitionRule> yearly = new ArrayList<>();
        for (int left = in.readByte(); left > 0; left--) {
            yearly.add(yearlyRuleOf(in));
        }
        return ZoneRules.of(standard.first(), wall.first(), standard.changes(), wall.changes(), yearly);
    }

    private static History historyOf(DataInputStream in) throws IOException {
        List<Long> seconds = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            int high = in.readUnsignedByte();
            seconds.add(
                    high == 255
                            ? in.readLong()
                            : START_OF_1825 + QUARTER_HOUR * (((long) high << 16) + in.readUnsignedShort()));
        }
        ZoneOffset first = offsetOf(in);
        List<ZoneOffsetTransition> changes = new ArrayList<>();
        for (long second : seconds) {
            ZoneOffset before = changes.isEmpty() ? first : changes.getLast().getOffsetAfter();
            changes.add(ZoneOffsetTransition.of(LocalDateTime.ofEpochSecond(second, 0, before), before, offsetOf(in)));
        }
        return new History(first, changes);
    }

    private static ZoneOffset offsetOf(DataInputStream in) throws IOException {
        int quarters = in.readByte();
        return ZoneOffset.ofTotalSeconds(quarters == 127 ? in.readInt() : quarters * QUARTER_HOUR);
    }

    /** A field of all ones says that its value follows in full. */
    private static ZoneOffsetTransitionRule yearlyRuleOf(DataInputStream in) throws IOException {
        int bits = in.readInt();
        int weekday = (bits >>> 19) & 7;
        int hour = (bits >>> 14) & 31;
        int quarters = (bits >>> 4) & 255;
        int halvesBefore = (bits >>> 2) & 3;
        int halvesAfter = bits & 3;
        LocalTime time = hour == 31 ? LocalTime.ofSecondOfDay(in.readInt()) : LocalTime.of(hour % 24, 0);
        int standard = quarters == 255 ? in.readInt() : (quarters - 128) * QUARTER_HOUR;
        int before = halvesBefore == 3 ? in.readInt() : standard + halvesBefore * HALF_HOUR;
        int after = halvesAfter == 3 ? in.readInt() : standard + halvesAfter * HALF_HOUR;
        return ZoneOffsetTransitionRule.of(
                Month.of(bits >>> 28),
                ((bits >>> 22) & 63) - 32,
                weekday == 0 ? null : DayOfWeek.of(weekday),
                time,
                hour == 24,
                TimeDefinition.values()[(bits >>> 12) & 3],
                ZoneOffset.ofTotalSeconds(standard),
                ZoneOffset.ofTotalSeconds(before),
                ZoneOffset.ofTotalSeconds(after));
    }

    private static ZoneId regionOf(String name, ZoneRules rules) {
        try {
            return (ZoneId) REGION.newInstance(name, rules);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK cannot make a time zone of given rules", e);
        }
    }

    /**
     * The JDK's public way to other rules takes only names that it does not have, for the whole JVM. The factory that it exports for serialization
     * libraries needs no flag. It is named by reflection because javac warns of it. See journal/time-zones.md.
     */
    private static Constructor<?> constructorOfRegions() {
        try {
            Class<?> region = Class.forName("java.time.ZoneRegion");
            Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
            return (Constructor<?>) factory.getMethod("newConstructorForSerialization", Class.class, Constructor.class)
                    .invoke(
                            factory.getMethod("getReflectionFactory").invoke(null),
                            region,
                            region.getDeclaredConstructor(String.class, ZoneRules.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("time zones need the JDK's module jdk.unsupported", e);
        }
    }
}
