package io.leasefs.verification.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.FeedMembership;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.verification.acceptance.CommandRunner;
import io.leasefs.verification.acceptance.RunningCommand;
import java.nio.file.Files;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The page of a TLS cluster is never "Healthy" about a dead camera, a frozen leader or the stop of the last gateway. */
final class FeedPageTest {
    @AutoClose
    private final MonitoredCluster cluster = new MonitoredCluster(
            ClusterSettings.DEFAULT.withChunkServerCount(3).withGatewayCount(1).withTls(true));

    private final LocalCluster nodes = cluster.nodes;

    @AutoClose
    private final CommandRunner commands = new CommandRunner(nodes.getDirectory(), nodes.getClientConfigFile());

    @AutoClose
    private final Browser browser = new Browser();

    FeedPageTest() throws Exception {}

    @BeforeEach
    void openHealthyPage() throws Exception {
        nodes.start();
        browser.openPage(cluster, nodes.waitForLeader());
        browser.waitForText("#gateways .summary", "1 live");
        browser.waitForText("#condition", "Healthy");
    }

    @Test
    void listsEndedFeedsAndAlertsUntilTheyAreDismissed() throws Exception {
        RunningCommand killed = startUpload("/lot/camera-1.ts", "?feed=gate");
        killed.sendSignal("KILL");
        browser.waitForText("#recordings tr", "/lot/camera-1.ts\\s+ended abnormally");
        finishUpload(startUpload("/lot/camera-2.ts", ""));
        browser.waitForText("#recordings tr", "/lot/camera-2.ts\\s+ended\\s+0");
        browser.waitForText("#alerts", "feed_ended_abnormally.*/lot/camera-1.ts");

        finishUpload(startUpload("/lot/next.ts", "?feed=/gate"));
        browser.waitForText("#recordings tr", "/lot/next.ts\\s+source ended");
        browser.waitForText("#condition-reason", "^feed_source_ended$");

        try (LeaseFsOutputStream output = cluster.createFile("/door.flv")) {
            FeedMembership.createNamed(cluster.client.getAsyncClient(), "/door", output.getFileId())
                    .raiseAlert(FeedAlert.Kind.UNPLAYABLE, "<b>use -f mpegts</b>")
                    .join();
        }
        browser.waitForText("#alerts", "feed_unplayable.*/door \\(<b>use -f mpegts</b>\\)");

        assertThat(commands.runCommand("admin", "dismiss-feeds", "/")
                        .assertSuccess()
                        .getText())
                .contains("3 feeds");
        browser.waitForText("#condition", "Healthy");
        assertThat(browser.getTexts("#recordings tbody tr")).noneMatch(row -> row.contains("ended"));
    }

    @Test
    void datesLongErrorOfCameraAndKeepsItsFiguresInView() throws Exception {
        browser.evaluateExpression("""
                (parse => Response.prototype.json = async function () {
                  const overview = await parse.call(this);
                  const receiver = {
                    serverName: 'ingest-1', lastError: 'no answer '.repeat(50), lastErrorMillis: Date.now() - 3.5 * 3600e3};
                  overview.members.forEach(member => member.feeds =
                    [{definition: {directory: '/cameras/door'}, state: 'RECORDING', receivers: [receiver]}]);
                  return overview;
                })(Response.prototype.json).name""");

        browser.waitForText("#feeds tr", "no answer");
        assertThat(browser.evaluateCondition(
                        "document.querySelector('#feeds td:last-child').getBoundingClientRect().right <= innerWidth"))
                .isTrue();
        assertThat(browser.getTexts("#feeds td")).anyMatch(text -> text.startsWith("3 h ago: no answer"));
    }

    @Test
    void reportsStopOfLastGateway() throws Exception {
        LocalNode gateway = nodes.getGateways().getFirst();

        gateway.stop();

        browser.waitForText("#alerts", "Critical: no_gateway.*" + gateway.getAddress());
        commands.runCommand("admin", "forget-gateway", gateway.getAddress()).assertSuccess();
        browser.waitForText("#condition", "Healthy");
    }

    /** The page records its own conditions, so the test does not depend on when it reads them. */
    @Test
    void leavesHealthyBeforeRequestToFrozenServerFailsAndThenReadsFromAnother() throws Exception {
        LocalNode leader = nodes.waitForLeader();
        browser.waitForText("#metadata-servers .summary", "2 follower · 1 leader");
        browser.evaluateExpression("""
                new MutationObserver(() => document.body.dataset.conditions += document.title)
                    .observe(document.querySelector('title'), {childList: true})""");

        leader.pause();

        browser.waitForText("#alerts", "metadata_server_unreachable.*" + leader.getAddress());
        assertThat(browser.getTexts("#update-time").getFirst()).doesNotContain(leader.getAddress());
        assertThat(browser.evaluateExpression("document.body.dataset.conditions"))
                .contains("Waiting");
        leader.resume();
        browser.waitForText("#condition", "Healthy");
    }

    private RunningCommand startUpload(String path, String query) throws Exception {
        var upload = new RunningCommand(commands.startProcess(new ProcessBuilder(
                "curl",
                "--fail",
                "--upload-file",
                "-",
                "--cacert",
                nodes.getCredentials().getAuthorityFile().toString(),
                "--oauth2-bearer",
                Files.readString(nodes.getTokenFile()).strip(),
                nodes.findGatewayUrl().orElseThrow() + "/files" + path + query)));
        upload.writeInput(new byte[200_000]);
        browser.waitForText("#recordings tr", path + "\\s+(flushing|stalled)");
        return upload;
    }

    private static void finishUpload(RunningCommand upload) throws Exception {
        upload.closeInput();
        upload.waitForExit().assertSuccess();
    }
}
