package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Erasures;
import dev.stillframe.core.group.catalog.Offers;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Refusal;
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

    /** A letter for a method that the running code lacks stays as it is, and is judged when that method returns. */
    public Letter strip(String to, Letter letter) {
        Shard shard;
        ServiceMethod method;
        try {
            shard = catalog.shard(MergedQueues.heirOf(catalog, state, to));
            method = shard.method(letter.method(), letter.kind());
        } catch (Refusal _) {
            return letter;
        }
        Erasures erasures = byApplication.computeIfAbsent(
                shard.placement().release().application(), application -> Erasures.of(state, application));
        return letter.with(
                erasures.strip(StoredType.argumentOf(method), letter.argument()),
                letter.reply() instanceof Result.Value(byte[] outcome)
                        ? new Result.Value(erasures.strip(StoredType.outcomeOf(method), outcome))
                        : letter.reply());
    }
}
