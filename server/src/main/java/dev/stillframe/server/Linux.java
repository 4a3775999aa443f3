package dev.stillframe.server;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandleProxies;

/** Calls into the C library, for what Java cannot ask of the kernel. */
final class Linux {
    private Linux() {}

    static boolean isHere() {
        return System.getProperty("os.name").equals("Linux");
    }

    /** The first use is slow and takes some memory, so it belongs on a spare thread of a node that has work. */
    @SuppressWarnings("restricted")
    static <T> T link(String function, Class<T> type, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return MethodHandleProxies.asInterfaceInstance(
                type, linker.downcallHandle(linker.defaultLookup().findOrThrow(function), signature));
    }
}
