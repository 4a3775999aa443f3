package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.lead.BlockBuilder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The shard that a letter is for today. A timer's may be another than when it was set, since it outlives reshardings. */
record Addressee(String shard, int group) {
    /** Null if it cannot be told yet. This may run service code. */
    static @Nullable Addressee of(
            BlockBuilder cut, Limits limits, String addressed, int addressedGroup, Letter letter) {
        Catalog catalog = cut.run().catalog();
        String name = MergedQueues.heirOf(catalog, cut.run().state(), addressed);
        if (catalog.reshardedAs(name) != null && letter.callback() == null && letter.reply() == null) {
            Subject subject = new Subject(name, letter.method(), letter.argument());
            try {
                if (!cut.admits(subject)) {
                    return null;
                }
                name = ownerOf(cut, limits, subject).name();
            } catch (Refusal _) {
                // Its handler will fail for the same reason, and then it is kept.
            }
        }
        return new Addressee(name, catalog.groupOf(name, addressedGroup));
    }

    static @Nullable Addressee of(BlockBuilder cut, Limits limits, Timer timer) {
        return of(cut, limits, timer.channel().to(), timer.toGroup(), timer.letter());
    }

    private static Shard ownerOf(BlockBuilder cut, Limits limits, Subject subject) throws Refusal {
        Shard addressed = cut.run().catalog().shard(subject.shard());
        ServiceMethod handler = addressed.method(subject.method(), ServiceMethod.Kind.UPDATE);
        return cut.guarded(
                subject,
                () -> Arguments.convert(
                        addressed,
                        limits,
                        Code.SERVICE_ERROR,
                        () -> Objects.requireNonNullElse(
                                addressed.siblingFor(handler, handler.argument().fromBytes(subject.argument())),
                                addressed)));
    }
}
