package io.leasefs.hadoop;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.contract.AbstractFSContract;

/** Binds Hadoop's contract suites to the shared cluster. */
final class LeaseFsContract extends AbstractFSContract {
    LeaseFsContract(Configuration configuration) {
        super(configuration);
        addConfResource("leasefs-contract.xml");
    }

    @Override
    public FileSystem getTestFileSystem() throws IOException {
        return FileSystem.get(SharedCluster.FILE_SYSTEM_URI, SharedCluster.createConfiguration());
    }

    @Override
    public String getScheme() {
        return "leasefs";
    }

    @Override
    public Path getTestPath() {
        return new Path("/contract");
    }
}
