package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a cluster's state does not say, and may have changed since a moment's base, as one node had it.
 *
 * @param needsKeys whether it refused calls that bore no key
 */
public record SavedSettings(boolean needsKeys, Limits limits) {
    static SavedSettings read(Decoder in) {
        boolean needsKeys = in.bool();
        Map<String, Long> figures = new HashMap<>();
        for (int left = in.count(); left > 0; left--) {
            figures.put(in.string(), in.i64());
        }
        Limits limits = Limits.DEFAULTS;
        for (Limit limit : Limit.values()) {
            limits = limits.with(limit, figures.getOrDefault(limit.key(), limit.defaultValue()));
        }
        return new SavedSettings(needsKeys, limits);
    }

    Encoder write(Encoder out) {
        List<Limit> changed = Stream.of(Limit.values())
                .filter(limit -> limits.get(limit) != limit.defaultValue())
                .toList();
        return out.bool(needsKeys)
                .list(changed, (limit, to) -> to.string(limit.key()).i64(limits.get(limit)));
    }
}
