package tidemark.node.base.security;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.zookeeper.util.PemReader;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.NodeConfig;

/** A cluster's certificate authority. */
public final class CertificateAuthority {
  private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);
  private static final Duration MEMBERS_LIFE = Duration.ofDays(2 * 365);

  /** Certificates begin in the past, for machines whose clocks are behind. */
  private static final Duration BACKDATE = Duration.ofDays(30);

  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path file) throws IOException, GeneralSecurityException {
    certificate = CertificateFolder.certificate(file);
    key = PemReader.loadPrivateKey(file.toFile(), Optional.empty());
  }

  /** Creates missing certificates, renews those that expire soon, and returns the files written. */
  public static List<Path> complete(CertificateFolder folder, List<NodeConfig> members)
      throws IOException, GeneralSecurityException {
    return complete(folder, members, MEMBERS_LIFE);
  }

  /**
   * The same for a folder that nobody looks after, and of which nobody else has a copy. Its
   * certificates outlast any process, and it is made anew if it is damaged.
   */
  public static void completePrivate(CertificateFolder folder, NodeConfig member)
      throws IOException, GeneralSecurityException {
    try {
      complete(folder, List.of(member), OWN_LIFE);
      new TlsIdentity(folder, folder.node(member.name()));
    } catch (IOException | GeneralSecurityException | ConfigException damaged) {
      PathUtils.deleteDirectory(folder.path());
      complete(folder, List.of(member), OWN_LIFE);
    }
  }

  static List<Path> complete(CertificateFolder folder, List<NodeConfig> members, Duration life)
      throws IOException, GeneralSecurityException {
    List<Path> written = new ArrayList<>();
    if (!Files.exists(folder.authority())) {
      create(folder);
      written.add(folder.authority());
    }
    CertificateAuthority authority = new CertificateAuthority(folder.authority());
    if (!Files.exists(folder.trusted())) {
      PemObject own = new PemObject("CERTIFICATE", authority.certificate.getEncoded());
      write(folder.trusted(), AtomicFileWriter.PUBLIC, List.of(own));
      written.add(folder.trusted());
    }
    for (NodeConfig member : members) {
      Path file = folder.node(member.name());
      if (!authority.isCurrent(file, member.host())) {
        written.add(authority.issue(file, member.name(), member.host(), life));
      }
    }
    if (!authority.isCurrent(folder.operator(), "localhost")) {
      written.add(authority.issue(folder.operator(), "operator", "localhost", life));
    }
    return written;
  }

  private static void create(CertificateFolder folder)
      throws IOException, GeneralSecurityException {
    if (Files.exists(folder.trusted())) {
      throw new ConfigException(
          "the certificate authority's key is missing: " + folder.authority(),
          "Certificates from a new authority would not be accepted by the other nodes.",
          "Run this where the key is kept. To replace every certificate, remove the folder.");
    }
    Files.createDirectories(folder.path());
    KeyPair keys = newKeys();
    X500Name name = name("Tidemark authority " + UUID.randomUUID());
    X509v3CertificateBuilder draft =
        draft(name, name, keys, OWN_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    write(folder.authority(), AtomicFileWriter.SECRET, signed(draft, keys, keys.getPrivate()));
  }

  private boolean isCurrent(Path file, String host) {
    try {
      X509Certificate issued = CertificateFolder.certificate(file);
      issued.verify(certificate.getPublicKey());
      GeneralNames named =
          GeneralNames.fromExtensions(
              new JcaX509CertificateHolder(issued).getExtensions(),
              Extension.subjectAlternativeName);
      return !CertificateFolder.endsSoon(issued)
          && named != null
          && List.of(named.getNames()).contains(hostName(host));
    } catch (IOException | GeneralSecurityException missingOrNotOurs) {
      return false;
    }
  }

  /** The certificate lists host names for clients of {@code --listen}, which do verify them. */
  private Path issue(Path file, String holder, String host, Duration life)
      throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    GeneralName[] hosts =
        Stream.of(host, "localhost", "127.0.0.1")
            .distinct()
            .map(CertificateAuthority::hostName)
            .toArray(GeneralName[]::new);
    X500Name issuer = new JcaX509CertificateHolder(certificate).getSubject();
    X509v3CertificateBuilder draft =
        draft(issuer, name(holder), keys, life)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hosts))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()));
    write(file, AtomicFileWriter.SECRET, signed(draft, keys, key));
    return file;
  }

  @SuppressWarnings("JavaUtilDate") // The library takes nothing else.
  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, KeyPair keys, Duration life)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(BACKDATE)),
            Date.from(now.plus(life)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static List<PemObject> signed(
      X509v3CertificateBuilder draft, KeyPair keys, PrivateKey signer)
      throws IOException, GeneralSecurityException {
    try {
      byte[] encoded =
          draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)).getEncoded();
      return List.of(
          new PemObject("PRIVATE KEY", keys.getPrivate().getEncoded()),
          new PemObject("CERTIFICATE", encoded));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static GeneralName hostName(String host) {
    return new GeneralName(
        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X500Name name(String common) {
    return new X500NameBuilder().addRDN(BCStyle.CN, common).build();
  }

  private static void write(Path file, String permissions, List<PemObject> contents)
      throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter pem = new PemWriter(text)) {
      for (PemObject each : contents) {
        pem.writeObject(each);
      }
    }
    AtomicFileWriter.write(file, permissions, text.toString());
  }
}
