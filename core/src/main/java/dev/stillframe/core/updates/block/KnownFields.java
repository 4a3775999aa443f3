package dev.stillframe.core.updates.block;

import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.codec.StoredFields;
import dev.stillframe.core.group.catalog.Erasures;
import dev.stillframe.core.group.catalog.FieldHistory;
import dev.stillframe.core.group.catalog.Offers;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Result;
import org.jspecify.annotations.Nullable;

/**
 * Holds one run of an update to the rule that running code knows every stored field: it may not handle a message, or read or
 * replace a row, that holds a field which its code lacks and nobody has erased. Deployments see to that beforehand, so this stops
 * only a message from a group that has switched first, and data that no deployment has checked. Each refusal is a passing one,
 * so a message waits.
 */
final class KnownFields {
    private final Rows state;
    private final Program program;
    private @Nullable Erasures erasures;

    KnownFields(Rows state, Program program) {
        this.state = state;
        this.program = program;
    }

    @Nullable
    Failure refusalOf(TableType table, byte @Nullable [] row) {
        return row == null || !StoredFields.holdsUnknown(table.value(), row)
                ? null
                : unlessErased("a row of " + table, StoredType.of(table), row);
    }

    @Nullable
    Failure refusalOf(ServiceMethod method, Letter letter) {
        Failure refusal = refusalOf(method, StoredType.argumentOf(method), letter.argument());
        return refusal == null && letter.reply() instanceof Result.Value(byte[] outcome)
                ? refusalOf(method, StoredType.outcomeOf(method), outcome)
                : refusal;
    }

    /** A group that has switched already may have brought an erased field back, so no erasure counts during a deployment. */
    private @Nullable Failure refusalOf(ServiceMethod method, StoredType type, byte[] value) {
        if (!StoredFields.holdsUnknown(type.codec(), value)) {
            return null;
        }
        String what = "a message to " + method;
        return Offers.areOpen(state, program.name())
                ? refusal(what, nameIn(type, value), "if no deployment is under way, deploy the last jar again")
                : unlessErased(what, type, value);
    }

    private @Nullable Failure unlessErased(String what, StoredType type, byte[] value) {
        erasures = erasures != null ? erasures : Erasures.of(state, program.name());
        byte[] kept = erasures.strip(type, value);
        if (!StoredFields.holdsUnknown(type.codec(), kept)) {
            return null;
        }
        String name = nameIn(type, kept);
        return refusal(
                what,
                name,
                "deploy a jar that has the field, or delete its data with `stillframe deploy JAR --erase " + name
                        + "`");
    }

    private String nameIn(StoredType type, byte[] value) {
        return FieldHistory.lackedBy(program, state, program)
                .lackedIn(type.codec(), value)
                .getFirst()
                .name();
    }

    private static Failure refusal(String what, String field, String remedy) {
        return new Failure(
                Code.UNAVAILABLE, what + " holds " + field + ", which the running jar lacks and could lose: " + remedy);
    }
}
