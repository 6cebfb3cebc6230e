import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Writes three files in the directory at the URI in its argument, and ends with two of them open. */
public class ExitingProgram {
    public static void main(String[] arguments) throws Exception {
        Path directory = new Path(arguments[0]);
        FileSystem fileSystem = directory.getFileSystem(new Configuration());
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
