package io.leasefs.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.ListingPage;
import io.leasefs.client.QuotaClient;
import io.leasefs.client.TreeLister;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.wire.Quota;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The change feed, quotas and traversals through the gateway and the blocking client. */
class TreeRequestTest extends EmbeddedGatewayTestCase {
    @Test
    void sendsEventsAndResumesAfterTheLastId() throws Exception {
        String firstId;
        try (Stream<String> lines = openEvents(gateway.createRequest("/watched?events"))) {
            Iterator<String> messages = lines.filter(line -> !line.isEmpty()).iterator();
            assertThat(messages.next()).startsWith("id: ");
            gateway.putFile("/watched/a", new byte[3]);
            firstId = Iterators.find(messages, line -> line.startsWith("data: "))
                    .replaceAll(".*\"cursor\":\"(.*?)\".*", "$1");
        }

        try (Stream<String> lines =
                openEvents(gateway.createRequest("/watched?events&cursor=0-0").header("Last-Event-ID", firstId))) {
            assertThat(lines.filter(line -> line.startsWith("data: "))
                            .findFirst()
                            .orElseThrow())
                    .contains("\"event\":\"closed\",\"path\":\"/watched/a\",\"length\":3");
        }
        assertThat(gateway.getPath("/watched?events&cursor=7-0").statusCode()).isEqualTo(410);
        assertThat(gateway.getPath("/watched?events&cursor=x").statusCode()).isEqualTo(400);
    }

    @Test
    void quotaRefusesAllUploadsButThoseOfNamedFeeds() throws Exception {
        gateway.client.createDirectory("/limited", false);
        new QuotaClient(gateway.client.getAsyncClient())
                .setQuota("/limited", Quota.newBuilder().setMaxBytes(100).build());

        assertThat(gateway.putFile("/limited/a", new byte[101]).statusCode()).isEqualTo(507);
        assertThat(gateway.putFile("/limited/a", new byte[100]).statusCode()).isEqualTo(201);
        assertThat(gateway.putFile("/limited/b", new byte[1]).statusCode()).isEqualTo(507);
        assertThat(gateway.putFile("/limited/b?feed=/limited/camera", new byte[1])
                        .statusCode())
                .isEqualTo(201);
    }

    @Test
    void traversalEqualsPlainListings() throws Exception {
        var random = new Random(1);
        var creations = new ArrayList<CompletableFuture<?>>();
        for (int index = 0; index < 1200; index++) {
            String parent = random.ints(random.nextInt(10), 0, 3)
                    .mapToObj(name -> "/" + name)
                    .collect(Collectors.joining());
            creations.add(gateway.client
                    .getAsyncClient()
                    .createFile("/tree" + parent + "/f" + index, CreateOptions.DEFAULT.withCreateParents(true))
                    .thenCompose(AsyncWriter::close));
        }
        creations.forEach(CompletableFuture::join);
        gateway.putFile("/tree/2/1/closed", new byte[100]);
        try (LeaseFsOutputStream recording = gateway.client.createFile("/tree/1/1/open")) {
            recording.write(new byte[11]);
            recording.flush();
            var lister = new TreeLister(gateway.client);

            for (var paths = new ArrayDeque<>(List.of("/tree")); !paths.isEmpty(); ) {
                String path = paths.pop();
                var entries = new ArrayList<FileStatus>();
                ListingPage page;
                do {
                    page = lister.listPage(
                            path, entries.isEmpty() ? "" : entries.getLast().getName(), false);
                    entries.addAll(page.entries());
                } while (page.hasMore());
                assertThat(entries)
                        .map(entry -> entry.path() + " " + entry.length())
                        .isEqualTo(Lists.transform(
                                gateway.client.listDirectory(path), entry -> entry.path() + " " + entry.length()));
                entries.stream().filter(FileStatus::isDirectory).forEach(entry -> paths.push(entry.path()));
            }
            assertThat(lister.measureTree("/tree")).isEqualTo(new TreeLister.TreeBytes(111, false));
            assertThat(lister.measureTree("/tree/2/1/closed").byteCount()).isEqualTo(100);
        }
    }

    private static Stream<String> openEvents(HttpRequest.Builder request) throws Exception {
        HttpResponse<Stream<String>> response = gateway.http.send(request.build(), HttpResponse.BodyHandlers.ofLines());
        assertThat(GatewayClient.getHeader(response, "Content-Type")).isEqualTo("text/event-stream");
        return response.body();
    }
}
