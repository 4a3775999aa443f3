package dev.stillframe.core.sandbox.guest;

import java.time.zone.ZoneRulesProvider;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Hides from this JDK's parsers the zones that it knows and the built-in edition does not. A parser takes the longest name that fits.
 * So it acts as on a JDK without a name if it cannot read the character at which that name parts from all the built-in ones.
 */
final class NewZoneNames {
    private static final char UNREADABLE = '\uFFFF';

    /** {@code longer} are the built-in names that contain it, which must stay readable. */
    private record Name(String text, int partsAt, List<String> longer) {
        boolean standsAlone(String in, int at) {
            return longer.stream().noneMatch(other -> in.startsWith(other, at - other.indexOf(text)));
        }
    }

    /** {@code zones} is how many the JDK knew. A provider can add more at any time. */
    private record Known(int zones, List<Name> names) {}

    /** Errors quote the text as it was given. */
    private record Hidden(String text, BitSet places) implements CharSequence {
        @Override
        public int length() {
            return text.length();
        }

        @Override
        public char charAt(int index) {
            return places.get(index) ? UNREADABLE : text.charAt(index);
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    private static volatile Known known = new Known(0, List.of());

    private NewZoneNames() {}

    static CharSequence hiddenIn(CharSequence given) {
        List<Name> names = names();
        if (names.isEmpty()) {
            return given;
        }
        String text = given.toString();
        var places = new BitSet();
        for (Name name : names) {
            for (int at = text.indexOf(name.text()); at >= 0; at = text.indexOf(name.text(), at + 1)) {
                if (name.standsAlone(text, at)) {
                    places.set(at + name.partsAt());
                }
            }
        }
        return places.isEmpty() ? given : new Hidden(text, places);
    }

    private static List<Name> names() {
        Set<String> ofJdk = ZoneRulesProvider.getAvailableZoneIds();
        Known last = known;
        if (last.zones() != ofJdk.size()) {
            Set<String> builtIn = Set.copyOf(ZoneTable.builtIn().names());
            last = new Known(
                    ofJdk.size(),
                    ofJdk.stream()
                            .filter(name -> !builtIn.contains(name))
                            .map(name -> new Name(
                                    name,
                                    sharedChars(name, builtIn),
                                    builtIn.stream()
                                            .filter(other -> other.contains(name))
                                            .toList()))
                            .toList());
            known = last;
        }
        return last.names();
    }

    private static int sharedChars(String name, Set<String> others) {
        int most = others.stream()
                .mapToInt(other -> Arrays.mismatch(name.toCharArray(), other.toCharArray()))
                .max()
                .orElse(0);
        return Math.min(most, name.length() - 1);
    }
}
