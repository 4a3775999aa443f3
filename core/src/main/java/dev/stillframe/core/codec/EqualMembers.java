package dev.stillframe.core.codec;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys in a stored value's sets and maps that a hand-written {@code equals} takes for one, so that any copy would lose the others.
 * It looks at each set as it is decoded, since a constructor may keep only such a copy.
 */
public final class EqualMembers {
    private static final ScopedValue<EqualMembers> SOUGHT = ScopedValue.newInstance();

    /** @param firsts for each member, the place of the first that equals it */
    private record Merged(Codec key, int[] firsts) {
        boolean isAlsoIn(@Nullable Merged other) {
            return other != null
                    && IntStream.range(0, firsts.length)
                            .allMatch(place -> other.firsts[place] == other.firsts[firsts[place]]);
        }
    }

    /** By where each set ends in the value, which is the same for every version. */
    private final Map<Integer, Merged> sets = new TreeMap<>();

    /** This runs service code. */
    public void findIn(Codec codec, byte[] value) {
        ScopedValue.where(SOUGHT, this).run(() -> codec.fromBytes(value));
    }

    static void meet(FrozenSet keys, Codec key, int end) {
        if (SOUGHT.isBound() && keys.hasEqualMembers()) {
            SOUGHT.get().sets.put(end, new Merged(key, keys.firstEquals()));
        }
    }

    public boolean isEmpty() {
        return sets.isEmpty();
    }

    /** The reason for a refusal, unless another version has found all of these equal too. */
    public @Nullable String whyNotAfter(EqualMembers other) {
        return sets.entrySet().stream()
                .filter(set -> !set.getValue().isAlsoIn(other.sets.get(set.getKey())))
                .map(set -> "two keys of a set or a map would become equal as a "
                        + set.getValue().key().type.getSimpleName()
                        + ". First merge them, under a version that tells them apart")
                .findFirst()
                .orElse(null);
    }
}
