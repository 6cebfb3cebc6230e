package io.leasefs.cli.node;

import com.google.common.reflect.ClassPath;
import com.google.common.reflect.Reflection;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Loads and verifies a node's classes in the background. Otherwise its event loop does so at the first roll-over,
 * repair or election, while flushes wait.
 */
final class ClassPreloader {
    private static final String PROTOCOL_PACKAGE = "io.leasefs.protocol";

    private ClassPreloader() {}

    /** Covers the protocol, and the package of {@code nodeClass} with its subpackages. */
    static void startPreloading(Class<?> nodeClass) {
        Thread.ofPlatform().name("class-preloader").daemon().start(() -> preloadClasses(nodeClass));
    }

    /**
     * Also initializes the wire messages and the node's own classes, whose static initializers must not depend on each
     * other in a cycle. The JVM then compiles the methods that are hot in its ahead-of-time cache, before their first call.
     */
    static void startInitializing(Class<?> nodeClass) {
        Thread.ofPlatform().name("class-preloader").daemon().start(() -> {
            for (Class<?> type : preloadClasses(nodeClass)) {
                if (type.getName().startsWith(nodeClass.getPackageName()) || Message.class.isAssignableFrom(type)) {
                    Reflection.initialize(type);
                }
            }
        });
    }

    private static List<Class<?>> preloadClasses(Class<?> nodeClass) {
        List<Class<?>> classes = new ArrayList<>();
        try {
            for (ClassPath.ClassInfo info :
                    ClassPath.from(nodeClass.getClassLoader()).getAllClasses()) {
                if (info.getName().startsWith(nodeClass.getPackageName())
                        || info.getName().startsWith(PROTOCOL_PACKAGE)) {
                    // Links the class. In a cycle of initializers, running one could deadlock with another thread.
                    classes.add(info.load());
                    var _ = classes.getLast().getDeclaredConstructors();
                }
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(ClassPreloader.class).warn("Cannot list the class path: {}", e.toString());
        }
        return classes;
    }
}
