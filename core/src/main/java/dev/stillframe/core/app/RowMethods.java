package dev.stillframe.core.app;

import dev.stillframe.api.Context;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.Read;
import dev.stillframe.api.ReadMethod;
import dev.stillframe.api.Update;
import dev.stillframe.core.app.ServiceMethod.Kind;
import dev.stillframe.core.app.ServiceMethod.Traits;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Document;
import dev.stillframe.core.codec.DocumentCodec;
import dev.stillframe.core.codec.UnsupportedTypeException;
import dev.stillframe.core.sandbox.Entry;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The methods by which an admin sees and changes the rows of one table. They use the context that service code does, so to all that
 * routes, runs, indexes, reproduces or follows, they are nothing new.
 */
public final class RowMethods {
    /** What follows a table's name in that of the read which takes a {@link RowQuery}. */
    public static final String ROWS = IndexType.SEPARATOR + "rows";

    /** The same for the update that takes a {@link RowChange}. */
    public static final String CHANGE = IndexType.SEPARATOR + "change";

    /** The same for the read that makes a {@link DryRun} of an array of those. */
    public static final String CHECK = IndexType.SEPARATOR + "check";

    private static final String PART = IndexType.SEPARATOR + "part";
    private static final String LOOK = IndexType.SEPARATOR + "look";
    private static final Codec TEXT = new DocumentCodec(Document.Text.class, Document.Text::new);

    /** A method's code, which also serves as a reference to it. Its shard key is a row's hash, since a number is its own. */
    private static final class Code<A> extends Entry implements ReadMethod<A, Document> {
        private final BiFunction<Context, A, Object> body;
        private final Function<A, OptionalLong> hash;

        Code(BiFunction<Context, A, Object> body, Function<A, OptionalLong> hash) {
            this.body = body;
            this.hash = hash;
        }

        @Override
        @SuppressWarnings({"unchecked", "NullAway"}) // Its codec has made the argument.
        public Object invoke(@Nullable Context cx, @Nullable Object argument, @Nullable Outcome<?> outcome) {
            return body.apply(cx, (A) argument);
        }

        @Override
        @SuppressWarnings("unchecked")
        public @Nullable Object shardKey(Object argument) {
            OptionalLong found = hash.apply((A) argument);
            return found.isPresent() ? found.getAsLong() : null;
        }

        @Override
        public Document run(Read cx, A argument) {
            return (Document) body.apply(cx, argument);
        }
    }

    private RowMethods() {}

    static List<ServiceMethod> of(TableType table, IntSupplier reads) throws UnsupportedTypeException {
        Codec bytes = table.service().program().codecs().of(byte[].class);
        Codec word = table.service().program().codecs().of(String.class);
        Codec queries = new DocumentCodec(RowQuery.class, json -> new RowQuery(table, json));
        Codec changes = new DocumentCodec(RowChange.class, json -> new RowChange(table, json));
        var part = new Code<byte[]>((cx, ask) -> RowScan.partIn(cx, table, ask), _ -> OptionalLong.empty());
        var rows = new Code<RowQuery>((cx, query) -> query.answer(cx, part), RowQuery::shardHash);
        var look = new Code<RowChange>(DryRun::ofOne, RowChange::shardHash);
        var check = new Code<Document>((cx, all) -> DryRun.ofAll(cx, table, all, look), _ -> OptionalLong.empty());
        var change = new Code<RowChange>((cx, wanted) -> wanted.make((Update) cx), RowChange::shardHash);
        ServiceType service = table.service();
        String name = table.name();
        var hidden = new Traits(false, false, false);
        var anywhere = new Traits(true, true, false);
        boolean claimsKeys = table.indexes().stream().anyMatch(IndexType::needsAtomicClaims);
        var atTheRow = new Traits(true, table.owner() != null, claimsKeys);
        return List.of(
                new ServiceMethod(service, name + PART, Kind.READ, reads.getAsInt(), bytes, TEXT, part, hidden),
                new ServiceMethod(service, name + LOOK, Kind.READ, reads.getAsInt(), changes, TEXT, look, hidden),
                new ServiceMethod(service, name + ROWS, Kind.READ, reads.getAsInt(), queries, TEXT, rows, anywhere),
                new ServiceMethod(service, name + CHECK, Kind.READ, reads.getAsInt(), TEXT, TEXT, check, anywhere),
                new ServiceMethod(service, name + CHANGE, Kind.UPDATE, 0, changes, word, change, atTheRow));
    }
}
