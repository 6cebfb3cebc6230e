package io.leasefs.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.UrlEscapers;
import io.leasefs.http.UrlPaths;
import io.leasefs.protocol.DrainNames;
import io.leasefs.protocol.security.Permission;
import java.io.ByteArrayInputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrontPageTest extends EmbeddedGatewayTestCase {
    @ParameterizedTest
    @CsvSource(textBlock = """
            /named/7,            /named/7/2027/a.ts,  /named/7
            /pattern/%Y/%H.ts,   /pattern/2027/10.ts, /pattern
            /single/door/a.ts,   /single/door/a.ts,   /single/door
            /label,              /elsewhere/8/a.ts,   /elsewhere/8
            /number,             /numbers/2001/a.ts,  /numbers/2001
            /months,             /yard/2027/01/9.ts,  /yard
            """)
    void linksEachFeedToItsDirectory(String name, String path, String expectedDirectory) throws Exception {
        recordFeed(name, path);

        String page = getPage("?search=" + UrlEscapers.urlFormParameterEscaper().escape(name), gateway.token);

        assertThat(listDirectories(page)).containsExactly(expectedDirectory);
        assertThat(gateway.getPath(expectedDirectory + "?player").statusCode()).isEqualTo(200);
    }

    @Test
    void listsEachCameraOfOneDirectory() throws Exception {
        recordFeed("/flat/1.ts", "/flat/1.ts");
        recordFeed("/flat/2.ts", "/flat/2.ts");

        assertThat(listDirectories(getPage("?search=/flat/", gateway.token)))
                .containsExactly("/flat/1.ts", "/flat/2.ts");
        assertThat(listDirectories(getPage("?search=/flat/2", gateway.token))).containsExactly("/flat/2.ts");
    }

    @Test
    void linksLabeledFeedToAllOfItsDays() throws Exception {
        recordFeed("/hall-camera", "/hall/2027-01-09/a.ts");
        recordFeed("/hall-camera", "/hall/2027-01-10/a.ts");

        assertThat(listDirectories(getPage("?search=hall-camera", gateway.token)))
                .containsExactly("/hall");
    }

    @Test
    void listsCameraOnceAfterDrainOfItsSpool() throws Exception {
        recordFeed("/drained/door", "/drained/door/day/b.ts");
        recordFeed(DrainNames.formatName("/drained/door", 7), "/drained/door/day/a.ts");

        assertThat(listDirectories(getPage("?search=/drained/", gateway.token))).containsExactly("/drained/door");
    }

    @Test
    void listsOnlyFeedsThatTheTokenMayRead() throws Exception {
        recordFeed("/public/1", "/public/1/a.ts");
        recordFeed("/public-not/1", "/public-not/1/a.ts");
        recordFeed("/public/other", "/secret/2/a.ts");

        assertThat(listDirectories(getPage("", createToken(Permission.READ)))).containsExactly("/public/1");
        assertThat(sendRequest("", createToken(Permission.RECORD)).statusCode()).isEqualTo(403);
    }

    @Test
    void listsEachFeedOnceOverSeveralPages() throws Exception {
        var expectedDirectories = new ArrayList<String>();
        for (int number = 100; number < 310; number++) {
            expectedDirectories.add("/many/" + number);
            recordFeed("/many/" + number, "/many/" + number + "/a.ts");
        }

        String firstPage = getPage("?search=/many/", gateway.token);
        String nextQuery = findMatches("rel=\"next\" href=\"(.*?)\"", firstPage).getFirst();
        String secondPage = getPage(nextQuery.replace("&amp;", "&"), gateway.token);

        assertThat(listDirectories(firstPage + secondPage)).isEqualTo(expectedDirectories);
        assertThat(secondPage).doesNotContain("rel=\"next\"");
    }

    @Test
    void showsNamesAndSearchTextAsText() throws Exception {
        recordFeed("/\"><b>", "/\"><b>/a.ts");

        assertThat(getPage("?search=%22%3E%3Cb%3E", gateway.token))
                .contains("\"files/%22%3E%3Cb%3E?player\">/&quot;&gt;&lt;b&gt;</a>")
                .doesNotContain("<b>");
    }

    private static void recordFeed(String name, String path) throws Exception {
        var upload = gateway.createRequest(UrlPaths.encodePath(path) + "?feed=" + UrlPaths.encodePath(name))
                .PUT(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[1])));
        assertThat(gateway.sendRequest(upload).statusCode()).isEqualTo(201);
    }

    private static String createToken(Permission permission) throws Exception {
        return gateway.client
                .createToken("token-" + permission, Set.of(permission), List.of("/public"))
                .revealText();
    }

    private static HttpResponse<byte[]> sendRequest(String query, String token) throws Exception {
        return gateway.sendRequest(
                gateway.createRequest(gateway.address, "/" + query).setHeader("Authorization", "Bearer " + token));
    }

    private static String getPage(String query, String token) throws Exception {
        HttpResponse<byte[]> response = sendRequest(query, token);
        assertThat(response.statusCode()).isEqualTo(200);
        return new String(response.body(), UTF_8);
    }

    private static List<String> listDirectories(String page) {
        return findMatches("\\?player\">(.*?)</a>", page);
    }

    private static List<String> findMatches(String regex, String page) {
        return Pattern.compile(regex)
                .matcher(page)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
