package io.leasefs.cli.admin;

import io.leasefs.cli.common.Subcommand;
import java.io.IOException;
import java.time.Duration;

/** A command that works through an {@link AdminConnection}. */
abstract class ConnectedCommand extends Subcommand {
    /** A leader's status lists every chunk server, so it is not requested more often. */
    static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    abstract void runWithConnection(AdminConnection connection) throws IOException, InterruptedException;

    @Override
    protected final void runCommand() throws IOException, InterruptedException {
        try (var connection = new AdminConnection(loadClientConfig())) {
            runWithConnection(connection);
        }
    }
}
