package dev.stillframe.core.group.log;

/**
 * A replica's term, its vote in that term, and whether its disk is known to have lost something.
 *
 * @param campaign the nonce of the campaign that got the vote, or {@link #NOBODY}. Naming only the candidate would let
 *     one whose disk was rolled back win the same term twice.
 */
public record Vote(long term, long campaign, boolean blank) {
    public static final long NOBODY = 0;

    public static final String FILE = "vote";

    /** The file without which a disk that has never been used is blank. No running replica has one. */
    public static final String FIRST_FILE = "first-vote";

    /** This vote, or an unspent one if {@code newTerm} is later. */
    public Vote atLeast(long newTerm) {
        return newTerm > term ? new Vote(newTerm, NOBODY, blank) : this;
    }

    public Vote castFor(long newCampaign) {
        return new Vote(term, newCampaign, blank);
    }

    public Vote withBlank(boolean newBlank) {
        return new Vote(term, campaign, newBlank);
    }
}
