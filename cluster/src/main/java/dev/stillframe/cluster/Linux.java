package dev.stillframe.cluster;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandleProxies;

/** Calls into the C library, for what Java cannot ask of the kernel. */
public final class Linux {
    private Linux() {}

    public static boolean isHere() {
        return System.getProperty("os.name").equals("Linux");
    }

    /** The first use is slow and takes some memory, so an idle node should not come here. */
    @SuppressWarnings("restricted")
    public static <T> T link(String function, Class<T> type, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return MethodHandleProxies.asInterfaceInstance(
                type, linker.downcallHandle(linker.defaultLookup().findOrThrow(function), signature, options));
    }
}
