package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.RetentionPolicies;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.TrashEntryStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The commands of the trash and of retention, on a cluster of processes. */
final class TrashCommandTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.startCluster(TestCluster.MINIMAL_SETTINGS.withTrashPeriod(Duration.ofHours(5)));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void restoresRemovedFilesByPathAndById() throws Exception {
        for (String text : List.of("first", "second")) {
            writeText("/versions/é a.ts", text);
            runCommand("rm", "/versions/é a.ts").assertSuccess();
        }
        assertThat(runCommand("trash", "ls", "/versions").getLines())
                .hasSize(3)
                .last()
                .asString()
                .containsSubsequence("deleted", "4h", "6", "/versions/é a.ts");
        String firstId = runCommand("trash", "ls", "/versions", "--json")
                .parseJson()
                .get("id")
                .asText();

        runCommand("trash", "restore", "/versions/é a.ts").assertSuccess();
        runCommand("trash", "restore", "/versions/é a.ts").assertFailure("already exists");
        runCommand("trash", "restore", "/versions/é a.ts", "--id", firstId, "--to", "/new/a.ts")
                .assertSuccess();

        assertThat(runCommand("cat", "/versions/é a.ts").getText()).isEqualTo("second");
        assertThat(runCommand("cat", "/new/a.ts").getText()).isEqualTo("first");
    }

    @Test
    void permanentRemovalAndEmptyingLeaveNothingToRestore() throws Exception {
        writeText("/purged/a", "a");
        writeText("/purged/b/1", "b");
        runCommand("rm", "--permanent", "/purged/a").assertSuccess();
        runCommand("rm", "-r", "/purged/b").assertSuccess();

        runCommand("trash", "empty").assertUsageError("PATH");
        assertThat(runCommand("trash", "empty", "/purged").getText()).isEqualTo("Purged entries: 1\n");

        runCommand("trash", "restore", "--all", "/purged").assertFailure("the trash has no entry for /purged");
    }

    @Test
    void mistakenRetentionPeriodSparesOpenFilesAndCanBeUndone() throws Exception {
        cluster.client().createDirectory("/cameras", false);
        try (OutputStream recording = cluster.client().createFile("/cameras/live.ts")) {
            writeText("/cameras/door/1.ts", "one");
            writeText("/cameras/yard/2.ts", "two");
            runCommand("retention", "set", "/cameras", "1s").assertSuccess();
            waitUntil(
                    "both files have expired",
                    () -> cluster.client().listTrashPage("/cameras", null).getEntriesCount() == 2);

            runCommand("retention", "set", "/cameras", "30d").assertSuccess();
            recording.write(1);
        }
        runCommand("trash", "restore", "--all", "/cameras").assertSuccess();

        assertThat(runCommand("cat", "/cameras/door/1.ts", "/cameras/yard/2.ts").getText())
                .isEqualTo("onetwo");
        assertThat(runCommand("retention", "show", "--json", "/cameras/door/1.ts")
                        .getText())
                .isEqualTo("{\"period\":\"30d\",\"directory\":\"/cameras\",\"expires_in\":\"29d\"}\n");
        runCommand("retention", "clear", "/cameras").assertSuccess();
        assertThat(runCommand("retention", "show", "/cameras").getText()).isEqualTo("period  forever\n");
    }

    @Test
    void tokenReachesOnlyTheEntriesOfItsPrefix() throws IOException {
        for (String path : List.of("/tenants/1/own", "/tenants/10/foreign")) {
            writeText(path, path);
            cluster.client().deletePath(path, false);
        }
        long foreignId = cluster.client()
                .listTrashPage("/tenants/10", null)
                .getEntries(0)
                .getEntryId();
        LeaseFsClient tenant = cluster.client()
                .withToken(cluster.client()
                        .createToken("tenant", Set.of(Permission.READ, Permission.WRITE), List.of("/tenants/1")));

        assertThat(tenant.listTrashPage("/tenants/1", null).getEntriesList())
                .extracting(TrashEntryStatus::getPath)
                .containsExactly("/tenants/1/own");
        for (ThrowingCallable call : List.<ThrowingCallable>of(
                () -> tenant.listTrashPage("/tenants", null),
                () -> tenant.emptyTrash("/tenants"),
                () -> tenant.restorePath("/tenants/10/foreign", 0, "/tenants/1/copy"),
                () -> tenant.restorePath("/tenants/1/own", 0, "/tenants/10/copy"),
                () -> tenant.getRetention("/tenants/10"),
                () -> tenant.setRetention("/tenants/1", RetentionPolicies.FOREVER))) {
            assertThatThrownBy(call).isInstanceOf(PermissionDeniedException.class);
        }
        assertThatThrownBy(() -> tenant.restorePath("/tenants/1/own", foreignId, "/tenants/1/copy"))
                .isInstanceOf(NotFoundException.class);

        tenant.restorePath("/tenants/1/own");
        assertThat(tenant.emptyTrash("/tenants/1")).isZero();
    }

    @Test
    void auditsDeletionsRefusalsHoldsAndTokens() throws Exception {
        for (String name : List.of("held", "deleted", "replaced")) {
            writeText("/audited/" + name, name);
        }
        String token = runCommand("admin", "token", "create", "door", "--allow", "record", "--prefix", "/audited")
                .assertSuccess()
                .getText()
                .strip();
        assertThat(runCommand("admin", "token", "list").getText()).containsPattern("door +record ");
        LeaseFsClient camera = cluster.client().withToken(Token.parse(token));
        assertThatThrownBy(() -> camera.deletePathPermanently("/audited", true))
                .isInstanceOf(PermissionDeniedException.class);
        runCommand("hold", "place", "/audited/held", "--reason", "case \"7\"").assertSuccess();
        runCommand("rm", "-r", "/audited").assertFailure("legal hold");
        assertThat(runCommand("hold", "ls").getText()).containsSubsequence("root", "/audited/held", "case \"7\"");
        assertThat(runCommand("retention", "show", "/audited/held").getText()).contains("legal_hold");
        runCommand("hold", "lift", "/audited/held").assertSuccess();
        cluster.client().deletePathPermanently("/audited/deleted", false);
        runCommand("put", "-f", "-", "/audited/replaced").assertSuccess();
        cluster.client().revokeToken("door");

        var events = new ArrayList<String>();
        for (String line : runCommand("admin", "audit").assertSuccess().getLines()) {
            JsonNode event = new ObjectMapper().readTree(line);
            if (line.contains("/audited") || line.contains("\"door\"")) {
                events.add("%s %s %s %s"
                        .formatted(
                                event.get("token").asText(),
                                event.get("operation").asText(),
                                event.get("result").asText(),
                                event.get("arguments").toString().replace("\"", "")));
            }
        }
        assertThat(events)
                .containsExactlyInAnyOrder(
                        "root create_token ok {name:door,path_prefixes:[/audited],can_record:true}",
                        "door delete permission_denied {path:/audited,recursive:true,permanent:true}",
                        "root set_hold ok {path:/audited/held,is_held:true,reason:case \\7\\}",
                        "root delete permission_denied {path:/audited,recursive:true}",
                        "root set_hold ok {path:/audited/held}",
                        "root delete ok {path:/audited/deleted,permanent:true}",
                        "root create ok {path:/audited/replaced,overwrite:true}",
                        "root revoke_token_hash ok door");
    }

    @Test
    void auditsRefusalsOfCommandsAndOfPublications() throws Exception {
        Token token = cluster.client().createToken("editor", Set.of(Permission.WRITE), List.of("/exports"));
        Path configFile = Files.writeString(
                cluster.nodes().getClientConfigFile().resolveSibling("editor.properties"),
                Files.readString(cluster.nodes().getClientConfigFile())
                        .replaceAll("(?m)^token=.*", "token=" + token.revealText()));
        String configOption = "--config=" + configFile;
        writeText("/exports/a", "a");
        runCommand("admin", "declare-dead", configOption).assertFailure("permission denied");
        runCommand("admin", "token", "revoke", "editor", configOption).assertFailure("permission denied");
        String address = cluster.nodes().getMetadataServers().getFirst().getAddress();
        runCommand("admin", "maintenance", "end", configOption).assertFailure("permission denied");
        runCommand("admin", "transfer-leadership", configOption).assertFailure("permission denied");
        runCommand("admin", "forget-gateway", "gateway:1", configOption).assertFailure("permission denied");
        runCommand("admin", "override-vote-gate", address, configOption).assertFailure("permission denied");
        runCommand("mv", "/exports/a", "/exports/b", configOption).assertSuccess();
        OutputStream replacement = cluster.client()
                .createFile(
                        "/exports/b", CreateOptions.DEFAULT.withOverwrite(true).withPublishOnClose(true));
        cluster.client().placeHold("/exports/b", "");
        assertThatThrownBy(replacement::close).isInstanceOf(PermissionDeniedException.class);
        cluster.client().liftHold("/exports/b");
        runCommand("rm", "/exports/b", configOption).assertSuccess();

        assertThat(runCommand("admin", "audit").assertSuccess().getLines())
                .filteredOn(line -> line.contains("permission_denied"))
                .anyMatch(line -> line.contains("declare_silent_servers_dead"))
                .anyMatch(line -> line.contains("revoke_token_hash"))
                .anyMatch(line -> line.contains("end_maintenance_id"))
                .anyMatch(line -> line.contains("transfer_leadership_address"))
                .anyMatch(line -> line.contains("forget_gateway_name"))
                .anyMatch(line -> line.contains("override_vote_gate"))
                .anyMatch(line -> line.contains("\"create\"") && line.contains("/exports/b"));
    }

    @Test
    void refusesInvalidRetention() throws Exception {
        writeText("/invalid/file", "");
        runCommand("retention", "set", "/invalid", "30").assertUsageError("not a duration");
        runCommand("retention", "set", "/invalid", "0s").assertFailure("between 1s and 36500d");
        runCommand("retention", "set", "/invalid/file", "forever").assertFailure("not a directory");
    }

    private static CommandResult runCommand(String... arguments) throws Exception {
        return cluster.commands().runCommand(arguments);
    }

    private static void writeText(String path, String text) throws IOException {
        try (OutputStream output = cluster.client().createFile(path, CreateOptions.DEFAULT.withCreateParents(true))) {
            output.write(text.getBytes(UTF_8));
        }
    }
}
