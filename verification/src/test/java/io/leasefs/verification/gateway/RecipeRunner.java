package io.leasefs.verification.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.transport.PortRange;
import io.leasefs.verification.acceptance.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs the commands of docs/guides/recipes.md, with its variables set for a fixture. */
final class RecipeRunner implements AutoCloseable {
    private static final Path DOCS = Path.of("../docs").toAbsolutePath();

    final Map<String, String> variables = new HashMap<>();
    private final Path workingDirectory;
    private final String leasefsFunction;
    private final List<Process> processes = new ArrayList<>();
    private final List<PortRange> reservedPorts = new ArrayList<>();

    RecipeRunner(GatewayFixture gateway, Path workingDirectory) throws IOException {
        this.workingDirectory = workingDirectory;
        ProcessBuilder leasefs = gateway.cluster.commands().createProcessBuilder();
        leasefsFunction = "leasefs() { '%s' \"$@\"; }\n".formatted(String.join("' '", leasefs.command()));
        variables.putAll(leasefs.environment());
        variables.put("SPOOL", workingDirectory.resolve("spool").toString());
        String name = workingDirectory.getFileName().toString();
        var client = gateway.cluster.client();
        variables.put("GATEWAY", gateway.node.getAddress());
        variables.put(
                "SECOND_GATEWAY",
                gateway.cluster.nodes().getGateways().getLast().getAddress());
        variables.put(
                "CA",
                gateway.cluster.nodes().getCredentials().getAuthorityFile().toString());
        variables.put(
                "TOKEN",
                client.createToken("door-" + name, Set.of(Permission.RECORD), List.of("/cameras/door"))
                        .revealText());
        variables.put(
                "READ_TOKEN",
                client.createToken("viewer-" + name, Set.of(Permission.READ), List.of("/cameras"))
                        .revealText());
    }

    /** Starts HAProxy with the documented configuration, and returns once it listens. */
    void startProxy() throws Exception {
        reservedPorts.add(PortRange.reservePorts(1));
        variables.put("PROXY", "127.0.0.3:" + reservedPorts.getLast().getBasePort());
        RunningCommand proxy = startScript("PATH=$PATH:/usr/sbin; exec haproxy -f '" + DOCS + "/examples/haproxy.cfg'");
        waitUntil("HAProxy listens", () -> {
            assertThat(processes.getLast().isAlive()).as(proxy.getErrorText()).isTrue();
            return GatewayFixture.isListening(variables.get("PROXY"));
        });
    }

    /** Starts the first code block after {@code heading}. Its exit status is that of its last command. */
    RunningCommand startRecipe(String heading) throws IOException {
        Matcher block = Pattern.compile("(?s)# " + Pattern.quote(heading) + "\n.*?```sh\n(.*?)```")
                .matcher(Files.readString(DOCS.resolve("guides/recipes.md")));
        assertThat(block.find()).as(heading).isTrue();
        return startScript(block.group(1));
    }

    @Override
    public void close() {
        for (Process process : processes) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
        reservedPorts.forEach(PortRange::close);
    }

    private RunningCommand startScript(String script) throws IOException {
        var builder = new ProcessBuilder("bash", "-c", leasefsFunction + script).directory(workingDirectory.toFile());
        builder.environment().putAll(variables);
        processes.add(builder.start());
        var command = new RunningCommand(processes.getLast());
        command.closeInput();
        return command;
    }
}
