package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** A next epoch as the cluster agrees on it. It holds all that another copy of the cluster file needs to carry it out. */
record ProposedEpoch(long epoch, String text) {
    /** Proposing this changes nothing. */
    static final ProposedEpoch NONE = new ProposedEpoch(0, "");

    static ProposedEpoch of(ClusterConfig changed) {
        String text = changed.changes().toToml(changed.topology())
                + new String(changed.roster().toBytes(), UTF_8);
        return new ProposedEpoch(changed.topology().epoch(), text.strip());
    }

    /** A cluster file of the epoch before, with this change under way. */
    ClusterConfig appliedTo(ClusterConfig config) {
        try {
            Fields fields = ClusterFile.fields(text);
            Roster roster = RosterText.read(fields, config.tls());
            Changes notes = Changes.read(fields, roster);
            return config.with(config.roster().merge(roster))
                    .with(notes.with(notes.signers().keeping(config.changes().signers())));
        } catch (IOException e) {
            throw ClusterException.of("cannot read the change that the cluster agreed on", e);
        }
    }
}
