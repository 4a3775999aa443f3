package dev.stillframe.core.runtime.host;

import dev.stillframe.core.runtime.call.Failure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a replica puts what an application's author would want to read. A method is named like {@code cart-2.add}. */
public interface ServiceLog {
    /** The log of the process. */
    ServiceLog STANDARD = new ServiceLog() {
        private static final Logger LOG = LoggerFactory.getLogger("service");

        @Override
        public void line(String method, String text) {
            LOG.info("{}: {}", method, text);
        }

        @Override
        public void unheard(String method, Failure failure) {
            LOG.warn("{}: a message ended in {}: {}", method, failure.label(), failure.message());
        }
    };

    /** For calls that no client has made. */
    ServiceLog SILENT = new ServiceLog() {
        @Override
        public void line(String method, String text) {}

        @Override
        public void unheard(String method, Failure failure) {}
    };

    /** A line that a method logged. */
    void line(String method, String text);

    /** A message failed, and has no callback to tell. */
    void unheard(String method, Failure failure);
}
