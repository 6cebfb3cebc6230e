package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.wire.ChunkServerStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "df", description = "Print the raw space of the live chunk servers. Each byte is stored three times.")
public final class DiskFreeCommand extends ClientCommand {
    @Mixin
    SizeOption sizeOption;

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        List<ChunkServerStatus> liveServers = client.getClusterStatus().getStorage().getServersList().stream()
                .filter(server -> server.getState() == ChunkServerStatus.State.LIVE)
                .toList();
        var rows = new ArrayList<List<String>>();
        rows.add(List.of("SERVER", "CAPACITY", "USED", "AVAILABLE"));
        liveServers.forEach(server -> rows.add(createRow(server.getName(), List.of(server))));
        rows.add(createRow("total", liveServers));
        stdout.printTable(rows);
    }

    private List<String> createRow(String name, List<ChunkServerStatus> servers) {
        return List.of(
                name,
                formatSum(servers, ChunkServerStatus::getCapacityBytes),
                formatSum(servers, ChunkServerStatus::getUsedBytes),
                formatSum(servers, ChunkServerStatus::getAvailableBytes));
    }

    private String formatSum(List<ChunkServerStatus> servers, ToLongFunction<ChunkServerStatus> field) {
        return sizeOption.formatSize(servers.stream().mapToLong(field).sum());
    }
}
