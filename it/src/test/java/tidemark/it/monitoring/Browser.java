package tidemark.it.monitoring;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.Scratch;

/** A real Chromium without a window, to which no name resolves: the page must work offline. */
final class Browser implements AutoCloseable {
  /** Kept to silence Selenium, which warns about DevTools classes that we do not use. */
  private static final Logger SELENIUM = Logger.getLogger("org.openqa.selenium");

  private final Scratch scratch;
  private final ChromeDriver driver;

  Browser() {
    SELENIUM.setLevel(Level.SEVERE);
    Path chromium = Tools.require("chromium", "google-chrome");
    Path chromedriver = Tools.require("chromedriver");
    scratch = Scratch.create("browser");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium.toFile())
            .addArguments(
                "--headless",
                "--no-sandbox", // It does not start as root otherwise.
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--no-proxy-server",
                "--window-size=1280,1200",
                "--user-data-dir=" + scratch.folder(),
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(chromedriver.toFile())
                .usingPort(scratch.reservePorts())
                .build(),
            options);
  }

  void open(URI page) {
    driver.get(page.toString());
  }

  /** The text of each visible match. One script reads them all, since the page redraws itself. */
  List<String> texts(String selector) {
    Object texts =
        driver.executeScript(
            "return [...document.querySelectorAll(arguments[0])]"
                + ".filter(each => each.checkVisibility()).map(each => each.textContent)",
            selector);
    return ((List<?>) texts).stream().map(String::valueOf).toList();
  }

  String text(String selector) {
    return String.join("\n", texts(selector));
  }

  /** Where the first match is drawn: its "top", "left", "width" and so on. Not a number if none. */
  double measure(String selector, String side) {
    Object pixels =
        driver.executeScript(
            "return document.querySelector(arguments[0])?.getBoundingClientRect()[arguments[1]]",
            selector,
            side);
    return pixels instanceof Number number ? number.doubleValue() : Double.NaN;
  }

  boolean scrollsSideways() {
    return Boolean.TRUE.equals(
        driver.executeScript("return document.documentElement.scrollWidth > innerWidth"));
  }

  void pointAt(String selector) {
    double x = measure(selector, "left") + measure(selector, "width") / 2;
    new Actions(driver).moveToLocation((int) x, (int) measure(selector, "bottom") - 2).perform();
  }

  /** Script errors, files that did not load, and whatever the page's policy refused. */
  List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  /** Leaves a picture in {@code target/}, for a person to look at. */
  void screenshot(String name) throws IOException {
    byte[] picture = driver.findElement(By.tagName("body")).getScreenshotAs(OutputType.BYTES);
    Files.write(Path.of("target", name + ".png"), picture);
  }

  @Override
  public void close() {
    try (scratch) {
      driver.quit();
    }
  }
}
