package dev.stillframe.bench.load;

/** One of several equal parts of a run, numbered from 0: a generator's, or a lane's within it. */
public record Share(int index, int of) {
    public static final Share WHOLE = new Share(0, 1);

    /** Splits this share further. The parts of different shares never overlap, however each is split. */
    Share part(int part, int parts) {
        return new Share(index + part * of, of * parts);
    }

    /** Whether a user's rank, or the number of a group or a node, falls to this share. */
    public boolean owns(int number) {
        return number % of == index;
    }

    /** Numbers the ranks that this share owns from 0. */
    int slot(int rank) {
        return rank / of;
    }
}
