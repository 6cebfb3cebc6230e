package io.leasefs.cli.node;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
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

    private static void preloadClasses(Class<?> nodeClass) {
        try {
            for (ClassPath.ClassInfo info :
                    ClassPath.from(nodeClass.getClassLoader()).getAllClasses()) {
                if (info.getName().startsWith(nodeClass.getPackageName())
                        || info.getName().startsWith(PROTOCOL_PACKAGE)) {
                    // Links the class. Running its initializer too could deadlock with another thread's.
                    var _ = info.load().getDeclaredConstructors();
                }
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(ClassPreloader.class).warn("Cannot list the class path: {}", e.toString());
        }
    }
}
