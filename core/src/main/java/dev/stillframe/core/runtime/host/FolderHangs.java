package dev.stillframe.core.runtime.host;

import java.io.IOException;

/** A job has been left behind in a folder that does not answer. Nothing else may touch that folder until the job has ended. */
public final class FolderHangs extends IOException {
    /** A call to a disk that lasts so long hangs. */
    public static final long AFTER_MICROS = 3_000_000;

    private final transient Runnable waitForJob;

    public FolderHangs(Runnable waitForJob) {
        super("a call to its folder has lasted over " + AFTER_MICROS / 1_000_000
                + " s, and must end first: check that disk");
        this.waitForJob = waitForJob;
    }

    /** For a worker. */
    public boolean awaitEnd() {
        waitForJob.run();
        return true;
    }
}
