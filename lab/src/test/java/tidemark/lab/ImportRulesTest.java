package tidemark.lab;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Imports point from lab to node to core, and core can be run by a simulation. */
class ImportRulesTest {
  private static final JavaClasses ALL =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("tidemark");

  private static final DescribedPredicate<JavaClass> OUTSIDE_WORLD =
      resideInAnyPackage(
              "java.sql..",
              "java.net..",
              "java.nio.file..",
              "java.nio.channels..",
              "java.util.concurrent",
              "java.util.concurrent.locks",
              "java.util.random")
          .or(JavaClass.Predicates.simpleNameContaining("File").and(resideInAnyPackage("java.io")))
          .or(
              belongToAnyOf(
                  Thread.class,
                  Runtime.class,
                  ProcessBuilder.class,
                  java.time.Clock.class,
                  java.time.InstantSource.class,
                  java.util.Timer.class,
                  java.util.Random.class,
                  java.util.SplittableRandom.class,
                  java.security.SecureRandom.class));

  private static final Set<String> IMPURE_MEMBERS =
      Set.of(
          "now",
          "nanoTime",
          "currentTimeMillis",
          "random",
          "randomUUID",
          "shuffle",
          "parallel",
          "parallelStream",
          "wait",
          "getenv",
          "out",
          "err");

  @Test
  void nodeKnowsNothingOfTheLab() {
    noClasses()
        .that()
        .resideInAPackage("tidemark.node..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("tidemark.lab..")
        .check(ALL);
  }

  @Test
  void coreNeedsOnlyTheJdk() {
    classes()
        .that()
        .resideInAPackage("tidemark.core..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage("tidemark.core..", "java..")
        .check(ALL);
  }

  @Test
  void coreUsesNoDatabaseFileSocketThreadClockOrRandomSource() {
    pure("tidemark.core..").check(ALL);
  }

  @Test
  void coresPackagesHaveNoCycles() {
    slices().matching("tidemark.core.(**)").should().beFreeOfCycles().check(ALL);
  }

  @Test
  void nodesPackagesHaveNoCycles() {
    slices().matching("tidemark.node.(**)").should().beFreeOfCycles().check(ALL);
  }

  @Test
  void nodesLayersDependOnlyDownward() {
    List<String> layers =
        List.of("command", "role", "bootstrap", "status", "io", "embedded", "base");
    for (int upper = 0; upper < layers.size(); upper++) {
      for (String lower : layers.subList(upper + 1, layers.size())) {
        noClasses()
            .that()
            .resideInAPackage("tidemark.node." + lower + "..")
            .should()
            .dependOnClassesThat()
            .resideInAPackage("tidemark.node." + layers.get(upper) + "..")
            .check(ALL);
      }
    }
    classes()
        .that()
        .resideInAPackage("tidemark.node.*..")
        .should()
        .resideInAnyPackage(
            layers.stream().map(layer -> "tidemark.node." + layer + "..").toArray(String[]::new))
        .check(ALL);
  }

  /** Whoever works on one layout need not read the other. */
  @Test
  void neitherLayoutKnowsTheOther() {
    forbid("tidemark..versions..", "tidemark..tables..");
    forbid("tidemark..tables..", "tidemark..versions..");
  }

  @Test
  void whatTheLayoutsShareKnowsNeither() {
    for (String layout : List.of("tidemark..tables..", "tidemark..versions..")) {
      forbid(layout, "tidemark.core.apply", "tidemark.core.controller");
      for (String shared : List.of("ddl", "follow", "quarantine", "reader", "site", "storage")) {
        forbid(layout, "tidemark.node.io.replica." + shared);
      }
    }
  }

  private static void forbid(String imported, String... importers) {
    noClasses()
        .that()
        .resideInAnyPackage(importers)
        .should()
        .dependOnClassesThat()
        .resideInAPackage(imported)
        .check(ALL);
  }

  /** A placement policy is the one thing that BookKeeper means its users to extend. */
  @Test
  void onlyEmbeddedPatchesBookKeeperOrZooKeeper() {
    DescribedPredicate<JavaClass> libraryClass =
        resideInAnyPackage("org.apache.bookkeeper..", "org.apache.zookeeper..");
    noClasses()
        .that()
        .resideOutsideOfPackage("tidemark.node.embedded..")
        .and()
        .doNotHaveSimpleName("LedgerPlacementPolicy")
        .should()
        .beAssignableTo(libraryClass)
        .orShould()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.zookeeper.server..")
        .check(ALL);
  }

  @Test
  void theRuleOfPurityCatchesWhatItIsMeantTo() {
    for (Class<?> impure : Set.of(ReadsAClock.class, NamesAClock.class, OpensAFile.class)) {
      JavaClasses imported = new ClassFileImporter().importClasses(impure);
      assertThat(pure("tidemark..").evaluate(imported).hasViolation()).as("%s", impure).isTrue();
    }
  }

  private static ArchRule pure(String packages) {
    DescribedPredicate<JavaAccess<?>> impure =
        DescribedPredicate.describe(
            "it is a clock, a random source, a thread or a standard stream",
            access ->
                access.getTargetOwner().getPackageName().startsWith("java.")
                    && IMPURE_MEMBERS.contains(access.getName()));
    return noClasses()
        .that()
        .resideInAPackage(packages)
        .should()
        .dependOnClassesThat(OUTSIDE_WORLD)
        .orShould()
        .accessTargetWhere(impure);
  }

  static final class ReadsAClock {
    final Instant time = Instant.now();
  }

  static final class NamesAClock {
    final LongSupplier time = System::nanoTime;
  }

  static final class OpensAFile {
    final boolean exists = Files.exists(Path.of("."));
  }
}
