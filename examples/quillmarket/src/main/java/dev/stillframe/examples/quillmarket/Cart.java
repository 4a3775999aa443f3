package dev.stillframe.examples.quillmarket;

import java.util.ArrayList;
import java.util.List;

/** A user's lines, oldest first, each one unit of a product; and how many orders the user has placed. */
public record Cart(List<Integer> lines, int orders) {
    private static final int MOST_LINES = 10;

    static Cart empty() {
        return new Cart(List.of(), 0);
    }

    boolean isFull() {
        return lines.size() >= MOST_LINES;
    }

    /** A full cart makes room by dropping its oldest line. */
    Cart with(int product) {
        var longer = new ArrayList<>(lines.size() < MOST_LINES ? lines : lines.subList(1, lines.size()));
        longer.add(product);
        return new Cart(longer, orders);
    }

    Cart without(int product) {
        return new Cart(lines.stream().filter(line -> line != product).toList(), orders);
    }

    Cart checkedOut() {
        return new Cart(List.of(), orders + 1);
    }

    /** Newest first. */
    List<Integer> newest(int count) {
        return lines.reversed().subList(0, Math.min(count, lines.size()));
    }
}
