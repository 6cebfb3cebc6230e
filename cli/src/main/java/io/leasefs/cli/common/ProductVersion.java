package io.leasefs.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import picocli.CommandLine.IVersionProvider;

/** The project's version, which the build writes into a resource. */
public final class ProductVersion implements IVersionProvider {
    public static String readVersion() throws IOException {
        return Resources.toString(Resources.getResource(ProductVersion.class, "version.txt"), UTF_8)
                .strip();
    }

    @Override
    public String[] getVersion() throws IOException {
        return new String[] {"leasefs " + readVersion()};
    }
}
