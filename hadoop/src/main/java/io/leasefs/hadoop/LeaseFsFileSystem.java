package io.leasefs.hadoop;

import com.google.common.base.Ascii;
import java.io.IOException;
import org.apache.hadoop.fs.CommonPathCapabilities;
import org.apache.hadoop.fs.LeaseRecoverable;
import org.apache.hadoop.fs.Path;

/** The file system for Hadoop 3.3.6 and later, which have {@link LeaseRecoverable}. */
public class LeaseFsFileSystem extends LeaseFsBaseFileSystem implements LeaseRecoverable {
    @Override
    public boolean hasPathCapability(Path path, String capability) throws IOException {
        return super.hasPathCapability(path, capability)
                || Ascii.equalsIgnoreCase(capability, CommonPathCapabilities.LEASE_RECOVERABLE);
    }
}
