import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import java.io.DataOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** Writes a file with the Java client, and prints it through the Hadoop adapter. */
public class Consumer {
    public static void main(String[] arguments) throws Exception {
        try (var client = LeaseFsClient.connect(ClientConfig.loadDefault());
                var output = new DataOutputStream(client.createFile("/consumer"))) {
            output.writeUTF("written by the client");
        }
        var path = new Path("leasefs://studio/consumer");
        System.out.print(path.getFileSystem(new Configuration()).open(path).readUTF());
    }
}
