package dev.stillframe.core.updates.lead;

import dev.stillframe.core.across.move.Steps;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.KeyInheritance;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/** One step of a move, in the first block that is stamped after what it follows from. */
public record StepJob(long after, Consumer<Steps.Edit> step, Runnable logged) implements Job {
    @Override
    public boolean attempt(BlockBuilder builder) {
        if (builder.stamp() <= after) {
            return false;
        }
        step.accept(new CutEdit(builder));
        builder.want();
        builder.whenLogged(logged);
        return true;
    }

    private record CutEdit(BlockBuilder builder) implements Steps.Edit {
        @Override
        public WritableRows state() {
            return builder.writes();
        }

        @Override
        public void place(Homes homes) {
            builder.add(new Item.Place(homes));
        }

        @Override
        public void raiseIds(long ids) {
            builder.add(new Item.RaiseIds(ids));
        }

        @Override
        public void adoptReceipts(String shard, Entry row) {
            builder.add(new Item.Adopt(shard, row.value()));
        }

        @Override
        public void bequeathReceipts(Entry row, List<String> heirs, LongFunction<String> ownerOf) {
            KeyInheritance.bequeath(row, heirs, ownerOf).forEach(builder::add);
        }

        @Override
        public boolean thinReceipts(Entry row, LongPredicate owned, boolean shardExists) {
            var item = KeyInheritance.thin(row, owned, shardExists);
            item.ifPresent(builder::add);
            return item.isPresent();
        }

        @Override
        public void disownReceipts(byte[] key) {
            builder.add(new Item.Disown(key));
        }
    }
}
