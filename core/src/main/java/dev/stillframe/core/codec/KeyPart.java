package dev.stillframe.core.codec;

/** One of the numbers and texts that a key comes to. Keys sort by their parts in turn. Each is compared only with its own kind. */
sealed interface KeyPart {
    boolean isLeast();

    boolean isGreatest();

    /** Whether the other is greater, with no room between the two. */
    boolean isJustBefore(KeyPart other);

    /** Whether programs write this for "from the start", in a range whose lower bound has the other in the same place. */
    boolean standsForStart(KeyPart lower);

    /** @param countsFromZero whether programs take zero for its first value, as they do for an id or a time */
    record Whole(long value, long least, long greatest, boolean countsFromZero) implements KeyPart {
        Whole(long value, long least, long greatest) {
            this(value, least, greatest, true);
        }

        @Override
        public boolean isLeast() {
            return value == least;
        }

        @Override
        public boolean isGreatest() {
            return value == greatest;
        }

        @Override
        public boolean isJustBefore(KeyPart other) {
            return !isGreatest() && ((Whole) other).value == value + 1;
        }

        @Override
        public boolean standsForStart(KeyPart lower) {
            return isLeast() || (countsFromZero && value == 0 && ((Whole) lower).value >= 0);
        }
    }

    record Text(String value) implements KeyPart {
        @Override
        public boolean isLeast() {
            return value.isEmpty();
        }

        @Override
        public boolean isGreatest() {
            return false;
        }

        @Override
        public boolean isJustBefore(KeyPart other) {
            return ((Text) other).value.equals(value + '\0');
        }

        @Override
        public boolean standsForStart(KeyPart lower) {
            return isLeast();
        }
    }
}
