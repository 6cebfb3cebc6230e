import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.IOUtils;

/**
 * Writes three files in the directory at the URI in its first argument, and ends with two of them open. With a second
 * argument, its own shutdown hook closes the file system, which Hadoop does not cache.
 */
public class ExitingProgram {
    public static void main(String[] arguments) throws Exception {
        Path directory = new Path(arguments[0]);
        boolean hasOwnHook = arguments.length > 1;
        var configuration = new Configuration();
        configuration.setBoolean("fs.leasefs.impl.disable.cache", hasOwnHook);
        FileSystem fileSystem = directory.getFileSystem(configuration);
        if (hasOwnHook) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> IOUtils.closeStream(fileSystem)));
        }
        fileSystem.create(new Path(directory, "unflushed")).write(new byte[333]);
        writeRecords(fileSystem.create(new Path(directory, "flushed")));
        try (FSDataOutputStream output = fileSystem.create(new Path(directory, "closed"))) {
            writeRecords(output);
        }
        System.exit(0);
    }

    private static void writeRecords(FSDataOutputStream output) throws Exception {
        output.write(new byte[1000]);
        output.hsync();
        output.write(new byte[333]);
    }
}
