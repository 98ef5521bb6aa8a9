package tidemark.node.io.source;

import java.util.ServiceLoader;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.SourceUri;

/** Reads a {@code generator://} source. Only the lab has an implementation; a release has none. */
public interface GeneratorProvider {
  Source sourceAt(SourceUri.Generator uri);

  static GeneratorProvider find() {
    return ServiceLoader.load(GeneratorProvider.class)
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    "this build cannot read from a generator",
                    "The generator is a test tool, and is left out of the release archive.",
                    "Name a PostgreSQL source, or run ./tidemark in a clone of the repository."));
  }
}
