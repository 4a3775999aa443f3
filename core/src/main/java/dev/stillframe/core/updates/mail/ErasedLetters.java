package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Erasures;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Offers;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Result;
import java.util.HashMap;
import java.util.Map;

/** Takes erased fields out of the letters that a group keeps for long: its timers and its failed messages. */
public final class ErasedLetters {
    private final Rows state;
    private final Catalog catalog;
    private final Map<String, Erasures> byApplication = new HashMap<>();

    public ErasedLetters(Rows state, Catalog catalog) {
        this.state = state;
        this.catalog = catalog;
    }

    /** For a letter that has just arrived. During a deployment its sender may have brought the field back, so it stays whole. */
    Letter stripArrived(String to, Letter letter) {
        boolean deploying = catalog.placements().stream()
                .anyMatch(running -> Offers.areOpen(state, running.release().application()));
        return deploying ? letter : strip(to, letter);
    }

    /** The running code need not have its method, nor its service. */
    public Letter strip(String to, Letter letter) {
        String shard = MergedQueues.heirOf(catalog, state, to);
        String service = catalog.isShard(shard)
                ? catalog.serviceNameOf(shard)
                : Leftovers.of(state).serviceNameOf(shard);
        Letter stripped = letter;
        for (Placement running : catalog.placements()) {
            if (catalog.isShard(shard) && running.program().service(service) == null) {
                continue;
            }
            Erasures erasures = byApplication.computeIfAbsent(
                    running.release().application(), application -> Erasures.of(state, application));
            stripped = stripped.with(
                    erasures.strip(
                            service, StoredType.argumentSlot(letter.method(), letter.kind()), stripped.argument()),
                    stripped.reply() instanceof Result.Value(byte[] outcome)
                            ? new Result.Value(
                                    erasures.strip(service, StoredType.outcomeSlot(letter.method()), outcome))
                            : stripped.reply());
        }
        return stripped;
    }
}
