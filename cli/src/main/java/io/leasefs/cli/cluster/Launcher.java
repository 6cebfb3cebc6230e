package io.leasefs.cli.cluster;

import static com.google.common.base.Preconditions.checkState;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Locates and runs {@code bin/leasefs}. */
public final class Launcher {
    private static final String HOME_PROPERTY = "leasefs.home";

    private Launcher() {}

    /** Returns the directory that contains {@code bin/leasefs}. */
    public static Path getHomeDirectory() {
        String home = System.getProperty(HOME_PROPERTY);
        checkState(home != null, "the system property %s must name the directory with bin/leasefs", HOME_PROPERTY);
        return Path.of(home).toAbsolutePath();
    }

    /** Returns a builder for {@code bin/leasefs arguments}, which runs this JVM's build of LeaseFS and rebuilds nothing. */
    public static ProcessBuilder createProcessBuilder(String... arguments) {
        var command = new ArrayList<String>();
        command.add(getHomeDirectory().resolve("bin/leasefs").toString());
        command.addAll(List.of(arguments));
        var builder = new ProcessBuilder(command);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("LEASEFS_SKIP_BUILD", "1");
        // The launcher uses its ahead-of-time caches only with the jars that it finds itself.
        if (!isRunningFromJar()) {
            builder.environment().put("LEASEFS_CLASSPATH", System.getProperty("java.class.path"));
        }
        return builder;
    }

    /** Returns false in a Maven build that stops before the package phase, and so has no current jars. */
    private static boolean isRunningFromJar() {
        return Launcher.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .getPath()
                .endsWith(".jar");
    }
}
