package dev.stillframe.core.base.thread;

/**
 * Whether the calling thread may wait for a page of state to be read from the disk. None may unless it says so. Hosts say so
 * for their workers' jobs, so a replica's thread and a lane never wait, whatever they call.
 */
public final class DiskWaits {
    private static final ThreadLocal<DiskWaits> CURRENT = ThreadLocal.withInitial(DiskWaits::new);

    private boolean allowed;

    private DiskWaits() {}

    public static boolean areAllowed() {
        return CURRENT.get().allowed;
    }

    public static <T, E extends Exception> T allowed(Owner.Work<T, E> work) throws E {
        return CURRENT.get().run(true, work);
    }

    /** For the part of a job that others wait behind. A page that it lacks is a miss, as on a replica's thread. */
    public static <T, E extends Exception> T refused(Owner.Work<T, E> work) throws E {
        return CURRENT.get().run(false, work);
    }

    private <T, E extends Exception> T run(boolean meanwhile, Owner.Work<T, E> work) throws E {
        boolean before = allowed;
        allowed = meanwhile;
        try {
            return work.run();
        } finally {
            allowed = before;
        }
    }
}
