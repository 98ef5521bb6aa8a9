package tidemark.node.embedded.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DriverInitializationTest {
  /** Loads every class anew, as a process does that has just started. */
  private static final class FreshClasses extends URLClassLoader {
    FreshClasses() throws Exception {
      super(new URL[0], ClassLoader.getPlatformClassLoader());
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        addURL(Path.of(entry).toUri().toURL());
      }
    }

    boolean has(String name) {
      return findLoadedClass(name) != null;
    }
  }

  /** Only the list of drivers loads the client's. */
  @Test
  void theListOfDriversIsInitializedBeforeABookieCanMakeItsOwn() throws Exception {
    try (FreshClasses classes = new FreshClasses()) {
      Class.forName(EmbeddedBookie.class.getName(), true, classes);

      assertThat(classes.has("org.apache.bookkeeper.meta.zk.ZKMetadataClientDriver")).isTrue();
    }
  }
}
