package dev.stillframe.core.sandbox.guest;

/**
 * Arithmetic whose overflow has a message even when compiled. The JIT compiler replaces these methods of {@link Math},
 * and may then throw an exception that it cannot tell from a division by zero.
 */
public final class Exact {
    private Exact() {}

    public static int addExact(int x, int y) {
        try {
            return Math.addExact(x, y);
        } catch (ArithmeticException _) {
            throw new ArithmeticException("integer overflow");
        }
    }

    public static long addExact(long x, long y) {
        try {
            return Math.addExact(x, y);
        } catch (ArithmeticException _) {
            throw new ArithmeticException("long overflow");
        }
    }

    public static int subtractExact(int x, int y) {
        try {
            return Math.subtractExact(x, y);
        } catch (ArithmeticException _) {
            throw new ArithmeticException("integer overflow");
        }
    }

    public static long subtractExact(long x, long y) {
        try {
            return Math.subtractExact(x, y);
        } catch (ArithmeticException _) {
            throw new ArithmeticException("long overflow");
        }
    }

    public static int multiplyExact(int x, int y) {
        try {
            return Math.multiplyExact(x, y);
        } catch (ArithmeticException _) {
            throw new ArithmeticException("integer overflow");
        }
    }

    public static long multiplyExact(long x, long y) {
        try {
            return Math.multiplyExact(x, y);
        } catch (ArithmeticException _) {
            throw new ArithmeticException("long overflow");
        }
    }

    public static int negateExact(int x) {
        try {
            return Math.negateExact(x);
        } catch (ArithmeticException _) {
            throw new ArithmeticException("integer overflow");
        }
    }

    public static long negateExact(long x) {
        try {
            return Math.negateExact(x);
        } catch (ArithmeticException _) {
            throw new ArithmeticException("long overflow");
        }
    }

    public static int incrementExact(int x) {
        try {
            return Math.incrementExact(x);
        } catch (ArithmeticException _) {
            throw new ArithmeticException("integer overflow");
        }
    }

    public static long incrementExact(long x) {
        try {
            return Math.incrementExact(x);
        } catch (ArithmeticException _) {
            throw new ArithmeticException("long overflow");
        }
    }

    public static int decrementExact(int x) {
        try {
            return Math.decrementExact(x);
        } catch (ArithmeticException _) {
            throw new ArithmeticException("integer overflow");
        }
    }

    public static long decrementExact(long x) {
        try {
            return Math.decrementExact(x);
        } catch (ArithmeticException _) {
            throw new ArithmeticException("long overflow");
        }
    }

    public static long multiplyExact(long x, int y) {
        return multiplyExact(x, (long) y);
    }
}
