import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Writes and reads the file at the URI in its argument, and then returns from main without closing anything. */
public class RecordingProgram {
    public static void main(String[] arguments) throws Exception {
        Path path = new Path(arguments[0]);
        FileSystem fileSystem = path.getFileSystem(new Configuration());
        FSDataOutputStream output = fileSystem.create(path);
        output.writeUTF("recorded");
        output.hsync();
        System.out.println(fileSystem.open(path).readUTF());
        Class<?> epoll = Class.forName("io.leasefs.hadoop.shaded.io.netty.channel.epoll.Epoll");
        System.out.println("epoll " + epoll.getMethod("isAvailable").invoke(null));
    }
}
