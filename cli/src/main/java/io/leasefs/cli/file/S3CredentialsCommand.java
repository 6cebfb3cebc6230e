package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ObjectClient;
import io.leasefs.protocol.wire.S3Credentials;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "s3-credentials",
        description = "Print the keys with which S3 clients read what this token may read, as environment variables.")
public final class S3CredentialsCommand extends ClientCommand {
    @Option(names = "--json", description = "Print one JSON object, in the format of AWS's credential_process.")
    boolean isJson;

    @Option(names = "--write", description = "Print other keys, which can also write what this token may write.")
    boolean canWrite;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        S3Credentials credentials =
                canWrite ? new ObjectClient(client).getWriteCredentials() : client.getS3Credentials();
        if (isJson) {
            stdout.printJson(json -> {
                json.writeNumberField("Version", 1);
                json.writeStringField("AccessKeyId", credentials.getAccessKeyId());
                json.writeStringField("SecretAccessKey", credentials.getSecretAccessKey());
            });
        } else {
            stdout.printLine(
                    "AWS_ACCESS_KEY_ID=%s%nAWS_SECRET_ACCESS_KEY=%s",
                    credentials.getAccessKeyId(), credentials.getSecretAccessKey());
        }
    }
}
