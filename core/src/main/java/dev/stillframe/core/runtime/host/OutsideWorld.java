package dev.stillframe.core.runtime.host;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes HTTP requests to the operator's endpoints. Only this ever sees a secret's value. */
public interface OutsideWorld {
    OutsideWorld NONE = new OutsideWorld() {
        @Override
        public void send(OutsideRequest request, Consumer<OutsideReply> done) {
            done.accept(new OutsideReply.Unsent("this host makes no outside calls"));
        }

        @Override
        public @Nullable String troubleWithSecret(String name, boolean signs) {
            return null;
        }
    };

    /** Tries once, and calls back once on the replica's thread, by the request's timeout. */
    void send(OutsideRequest request, Consumer<OutsideReply> done);

    /** Null if this node can use it, as a credential or to sign. Otherwise it reads like "lacks the secret key". */
    @Nullable
    String troubleWithSecret(String name, boolean signs);
}
