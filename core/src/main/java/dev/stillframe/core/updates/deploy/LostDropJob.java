package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.across.message.Courier;
import dev.stillframe.core.group.catalog.Condemned;
import dev.stillframe.core.group.catalog.Discards;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.mail.DroppedMail;
import org.jspecify.annotations.Nullable;

/**
 * Finishes the drop of a service in a group that is quarantined, and has lost the end of that drop. The service's {@link Condemned} mark
 * has barred its return here, so all that the group holds of it is old. The mark goes last, so a new leader begins again.
 */
public final class LostDropJob implements Job {
    private final Node node;
    private final Courier courier;
    private final String name;
    private @Nullable DroppedMail mail;

    public LostDropJob(Node node, Courier courier, String name) {
        this.node = node;
        this.courier = courier;
        this.name = name;
    }

    @Override
    public boolean attempt(BlockBuilder builder) {
        Rows state = builder.run().state();
        if (!Condemned.has(state, name)) {
            return true;
        }
        builder.want();
        Leftovers dropped = Leftovers.of(state).drop(name);
        if (!dropped.equals(Leftovers.of(state))) {
            builder.add(new Item.Leave(dropped));
        }
        if (DropJob.purgeSome(builder, name)) {
            return false;
        }
        mail = mail != null
                ? mail
                : new DroppedMail(
                        node, courier, DropJob.droppedService(state, name).orElseThrow());
        if (!mail.advanceAlone(builder)) {
            return false;
        }
        Discards.add(builder.writes());
        Condemned.remove(builder.writes(), name);
        return true;
    }
}
