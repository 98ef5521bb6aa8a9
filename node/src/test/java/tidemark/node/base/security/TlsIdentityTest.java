package tidemark.node.base.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsIdentityTest {
  @ParameterizedTest
  @CsvSource({"89, true", "91, false"})
  void aCertificateThatEndsSoonHasAWarning(int days, boolean warns, @TempDir Path path)
      throws IOException, GeneralSecurityException {
    CertificateFolder folder = new CertificateFolder(path);
    CertificateAuthority.complete(folder, List.of(), Duration.ofDays(days));

    assertThat(new TlsIdentity(folder, folder.operator()).warning().isPresent()).isEqualTo(warns);
  }
}
