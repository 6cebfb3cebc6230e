package io.leasefs.verification.monitoring;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.common.ShellCommand;
import io.leasefs.testkit.Conditions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium, with {@code chromium} and {@code chromedriver} from the PATH. */
public final class Browser implements AutoCloseable {
    private final ChromeDriver driver;

    public Browser() throws IOException, InterruptedException {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findProgram("chromium"))
                .addArguments(
                        "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-dev-shm-usage")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync")
                .addArguments("--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*");
        // The certificates of a test cluster have an authority of their own.
        options.setAcceptInsecureCerts(true);
        if (System.getProperty("user.name").equals("root")) {
            // Chromium refuses to start its sandbox as root.
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver"))
                        .build(),
                options);
    }

    /** Opens the status page of {@code node}, with the token as the password of Basic authentication. */
    void openPage(MonitoredCluster cluster, LocalNode node) throws Exception {
        // A node serves clients before it opens its monitoring port.
        cluster.waitForStatusCode(node, "/health/live", 200);
        setWindowWidth(1280);
        driver.get(cluster.nodes.getMonitoringUrl(node).replace("://", "://user:" + cluster.token + "@") + "/");
    }

    public void openUrl(String url) {
        driver.get(url);
    }

    /** Returns the result of a JavaScript expression, after waiting for it if it is a promise. */
    public String evaluateExpression(String expression) {
        return String.valueOf(driver.executeScript("return " + expression));
    }

    public void setTimeZone(String zoneId) {
        driver.executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", zoneId));
    }

    public void setOffline(boolean isOffline) {
        driver.executeCdpCommand("Network.enable", Map.of());
        driver.executeCdpCommand(
                "Network.emulateNetworkConditions",
                Map.of("offline", isOffline, "latency", 0, "downloadThroughput", -1, "uploadThroughput", -1));
    }

    public void setDownloadDirectory(Path directory) {
        driver.executeCdpCommand(
                "Browser.setDownloadBehavior", Map.of("behavior", "allow", "downloadPath", directory.toString()));
    }

    public void setWindowWidth(int width) {
        driver.manage().window().setSize(new Dimension(width, 1800));
    }

    /** Reads all matching elements in one step, so that a refresh cannot intervene. */
    public List<String> getTexts(String selector) {
        Object texts = driver.executeScript(
                "return [...document.querySelectorAll(arguments[0])].map(element => element.innerText)", selector);
        return ((List<?>) requireNonNull(texts)).stream().map(String::valueOf).toList();
    }

    /** Waits until the text of an element contains a match of {@code regex}. */
    public void waitForText(String selector, String regex) throws Exception {
        Predicate<String> hasMatch = Pattern.compile(regex, Pattern.DOTALL).asPredicate();
        try {
            Conditions.waitUntil(
                    selector + " matches " + regex,
                    () -> getTexts(selector).stream().anyMatch(hasMatch));
        } catch (AssertionError error) {
            throw new AssertionError(error.getMessage() + "; the page shows " + getTexts("body"), error);
        }
    }

    public void clickElement(String selector) {
        driver.findElement(By.cssSelector(selector)).click();
    }

    void replaceText(String selector, String text) {
        driver.findElement(By.cssSelector(selector)).sendKeys(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE, text);
    }

    public boolean evaluateCondition(String expression) {
        return Objects.equals(driver.executeScript("return " + expression), true);
    }

    /** Returns the console messages since the previous call, which include script errors and policy violations. */
    public List<String> drainConsole() {
        return Lists.transform(driver.manage().logs().get(LogType.BROWSER).getAll(), Object::toString);
    }

    public void saveScreenshot(String name) throws IOException {
        Files.write(Path.of("target", name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }

    private static File findProgram(String name) throws IOException, InterruptedException {
        return new File(ShellCommand.runCommand("command -v " + name).strip());
    }
}
