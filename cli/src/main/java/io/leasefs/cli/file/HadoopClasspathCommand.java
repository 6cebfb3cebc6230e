package io.leasefs.cli.file;

import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.common.ProductVersion;
import io.leasefs.cli.common.Subcommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;

@Command(name = "hadoop-classpath", description = "Print the path of the Hadoop adapter jar.")
public final class HadoopClasspathCommand extends Subcommand {
    @Override
    protected void runCommand() throws IOException {
        String version = ProductVersion.readVersion();
        Path home = Launcher.getHomeDirectory();
        boolean isRelease = Files.isDirectory(home.resolve("lib"));
        Path jarFile = home.resolve(isRelease ? "maven/io/leasefs/leasefs-hadoop/" + version : "hadoop/target")
                .resolve("leasefs-hadoop-" + version + ".jar");
        if (!Files.isRegularFile(jarFile)) {
            throw new IOException(jarFile + " does not exist. Build it with 'bin/maven -DskipTests package'.");
        }
        stdout.printLine("%s", jarFile);
    }
}
