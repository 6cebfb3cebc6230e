package io.leasefs.mount;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.List;

/** The system calls for which Java has no method. */
final class LibC {
    private LibC() {}

    @SuppressWarnings("restricted")
    static Object callFunction(String name, FunctionDescriptor descriptor, Object... arguments) throws Throwable {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor)
                .invokeWithArguments(List.of(arguments));
    }
}
