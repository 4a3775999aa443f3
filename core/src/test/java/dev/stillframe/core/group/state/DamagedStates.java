package dev.stillframe.core.group.state;

public final class DamagedStates {
    private DamagedStates() {}

    /** One row, of which a bit has changed in memory since it was hashed. */
    public static Snapshot withAFlippedBit() {
        Draft draft = Snapshot.EMPTY.edit();
        draft.put(new byte[] {1}, new byte[1_000]);
        Snapshot state = draft.commit();
        state.root().asLeaf().blob(0).value()[0] ^= 1;
        return state;
    }
}
