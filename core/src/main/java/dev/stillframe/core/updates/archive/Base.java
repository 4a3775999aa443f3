package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.cluster.Topology;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An ordinary backup in an archive's folder, from which the later moments of its series can be replayed. */
public record Base(long series, long frame) {
    /** As in any backup, the others are of no use without this file. */
    public static final String MANIFEST = "backup.toml";

    private static final Pattern FILE = Pattern.compile("bases/(\\d{1,18})-(\\d{1,18})/[^/]+");

    /** The base that a file belongs to. */
    static Optional<Base> owning(String file) {
        Matcher parts = FILE.matcher(file);
        return parts.matches()
                ? Optional.of(new Base(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))))
                : Optional.empty();
    }

    public String folder() {
        return "bases/" + series + "-" + frame;
    }

    public String manifest() {
        return folder() + "/" + MANIFEST;
    }

    public String fileOf(int group) {
        return folder() + "/" + Topology.groupName(group) + ".checkpoint";
    }

    boolean serves(Moment moment) {
        return series == moment.series() && frame <= moment.frame();
    }

    /** Whether a replay from this base may begin with a moment's file. */
    boolean liesIn(Moment moment) {
        return serves(moment) && frame >= moment.after();
    }
}
