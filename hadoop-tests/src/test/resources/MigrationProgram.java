import java.io.File;
import java.io.OutputStream;
import java.util.Random;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.tools.DistCp;
import org.apache.hadoop.tools.OptionsParser;
import org.apache.hadoop.tools.mapred.CopyMapper;

/**
 * Starts HDFS on loopback in the directory in its second argument, and migrates two files to the URI in its first.
 * Prints what each run of distcp copied, and the modification time of one copy.
 */
public class MigrationProgram {
    private static final int FILE_BYTES = (5 << 20) + 1;

    public static void main(String[] arguments) throws Exception {
        Configuration configuration = new Configuration();
        configuration.set("hadoop.tmp.dir", arguments[1]);
        configuration.set("mapreduce.jobtracker.staging.root.dir", arguments[1]);
        configuration.set("mapreduce.client.completion.pollinterval", "100");
        configuration.set("dfs.blocksize", "1m");
        configuration.set("dfs.checksum.combine.mode", "COMPOSITE_CRC");
        Path target = new Path(arguments[0]);
        try (MiniDFSCluster cluster = new MiniDFSCluster.Builder(configuration, new File(arguments[1], "hdfs")).build()) {
            FileSystem hdfs = cluster.getFileSystem();
            Path source = hdfs.makeQualified(new Path("/source"));
            writeFile(hdfs, new Path(source, "intact"), 1);
            writeFile(hdfs, new Path(source, "changed"), 2);
            hdfs.setTimes(new Path(source, "intact"), 1_500_000_000_000L, -1);
            runDistCp(configuration, source, target);

            FileSystem leaseFs = target.getFileSystem(configuration);
            writeFile(leaseFs, new Path(target, "changed"), 3);
            runDistCp(configuration, source, target);
            runDistCp(configuration, source, target);
            System.out.println(leaseFs.getFileStatus(new Path(target, "intact")).getModificationTime());
        }
        System.exit(0);
    }

    private static void runDistCp(Configuration configuration, Path source, Path target) throws Exception {
        String[] options = {"-update", "-pt", source.toString(), target.toString()};
        Job job = new DistCp(configuration, OptionsParser.parse(options)).execute();
        System.out.println("copied " + job.getCounters().findCounter(CopyMapper.Counter.BYTESCOPIED).getValue() / FILE_BYTES);
    }

    private static void writeFile(FileSystem fileSystem, Path path, int seed) throws Exception {
        byte[] bytes = new byte[FILE_BYTES];
        new Random(seed).nextBytes(bytes);
        try (OutputStream output = fileSystem.create(path)) {
            output.write(bytes);
        }
    }
}
