package tidemark.node.base.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.io.CharSource;
import java.io.IOException;
import org.postgresql.util.ByteStreamWriter;

/** A {@code bytea} parameter with a text's UTF-8 form, of which the driver makes no copy. */
public record StreamedText(String text) implements ByteStreamWriter {
  @Override
  public int getLength() {
    return Utf8.encodedLength(text);
  }

  @Override
  public void writeTo(ByteStreamTarget target) throws IOException {
    CharSource.wrap(text).asByteSource(UTF_8).copyTo(target.getOutputStream());
  }
}
