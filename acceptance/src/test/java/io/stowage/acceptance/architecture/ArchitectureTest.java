package io.stowage.acceptance.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.conditions.ArchConditions.be;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.GeneralCodingRules.ACCESS_STANDARD_STREAMS;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.junit.AnalyzeClasses;
import com.tngtech.archunit.junit.ArchTest;
import com.tngtech.archunit.lang.ArchRule;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.catalog.time.Expiry;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;

@AnalyzeClasses(locations = CompiledModuleLocations.class)
final class ArchitectureTest {
  /** A module may use these, and whatever they may use. */
  private static final Map<String, List<String>> MAY_USE =
      Map.ofEntries(
          entry("model", List.of()),
          entry("sql", List.of("columns")),
          entry("optimizer", List.of("columns")),
          entry("scheduler", List.of("model")),
          entry("columns", List.of("model")),
          entry("storage", List.of("columns")),
          entry("execution", List.of("storage")),
          entry("iceberg", List.of("storage")),
          entry("protocol", List.of("model")),
          entry("catalog", List.of("protocol")),
          entry("worker", List.of("execution", "protocol")),
          entry(
              "coordinator",
              List.of("sql", "optimizer", "scheduler", "catalog", "storage", "iceberg")),
          entry("gateway", List.of("coordinator")),
          entry("cli", List.of("gateway", "worker")),
          entry("bench", List.of("cli")),
          entry("acceptance", List.of("bench")));

  private static final DescribedPredicate<JavaClass> HANDWRITTEN =
      describe("are handwritten", ArchitectureTest::isHandwritten);

  @ArchTest
  static final ArchRule EVERY_CLASS_IS_IN_A_KNOWN_MODULE =
      classes().should().resideInAnyPackage(packages(MAY_USE.keySet().stream()));

  @ArchTest
  static final ArchRule PACKAGES_HAVE_NO_CYCLES =
      slices().matching("io.stowage.(**)").should().beFreeOfCycles();

  @ArchTest
  static final ArchRule ONLY_THE_STATE_MACHINE_REPLAYS =
      classes()
          .that()
          .resideInAPackage("io.stowage.catalog.replay")
          .should()
          .onlyHaveDependentClassesThat()
          .resideInAnyPackage("io.stowage.catalog.replay", "io.stowage.catalog.state");

  /**
   * One wrong clock must end nothing, so whatever is kept for a time has an {@link Expiry}. The
   * classes here only show a time, delay work by it, or keep it with both its bounds.
   */
  @ArchTest
  static final ArchRule ONLY_AN_EXPIRY_ENDS_THINGS =
      noClasses()
          .that()
          .resideOutsideOfPackage("io.stowage.catalog.time")
          .and()
          .haveNameNotMatching(
              ".*\\.(AttemptCommitter|AttemptStarter|AuditRecorder|CatalogState|ClusterRestorer|HistoryRetention|JobCommandProcessor|JobEnder|JobRecordStore|JobTakeovers|NightCallProcessor|NightRecorder|TransitionRecorder)(\\$.*)?")
          .should()
          .accessTargetWhere(target(owner(type(CatalogTime.class))).and(target(name("millis"))));

  @ArchTest static final ArchRule ANTLR_STAYS_IN_SQL = confined("org.antlr..", "sql");

  @ArchTest
  static final ArchRule RATIS_STAYS_IN_THE_CATALOG = confined("org.apache.ratis..", "catalog");

  @ArchTest
  static final ArchRule ICEBERG_STAYS_IN_ITS_MODULE = confined("org.apache.iceberg..", "iceberg");

  @ArchTest static final ArchRule DUCKDB_IS_ONLY_A_REFERENCE = confined("org.duckdb..", "bench");

  /** A worker's process runs this package of the CLI with only the worker's own libraries. */
  @ArchTest
  static final ArchRule NODES_DO_WITHOUT_GUAVA =
      noClasses()
          .that()
          .resideInAPackage("io.stowage.cli.node")
          .should()
          .dependOnClassesThat()
          .resideInAPackage("com.google.common..");

  @ArchTest
  static final ArchRule PURE_MODULES_DO_NO_IO =
      noClasses()
          .that()
          .resideInAnyPackage(packages(Stream.of("model", "optimizer", "scheduler")))
          .should()
          .dependOnClassesThat(
              resideInAnyPackage(
                      "java.io..",
                      "java.net..",
                      "java.nio.file..",
                      "java.nio.channels..",
                      "java.sql..")
                  // The JSON parser declares IOException although it reads a String.
                  .and(not(belongToAnyOf(Serializable.class, IOException.class))))
          .orShould(ACCESS_STANDARD_STREAMS);

  @ArchTest
  static final ArchRule THE_SCHEDULER_HAS_NO_CLOCK_OR_THREADS =
      noClasses()
          .that()
          .resideInAPackage("io.stowage.scheduler..")
          .should()
          .dependOnClassesThat(
              resideInAnyPackage("java.util.concurrent..")
                  .or(belongToAnyOf(System.class, Thread.class, Instant.class)));

  @ArchTest
  static final ArchRule NAMES_SAY_WHAT_A_CLASS_IS =
      noClasses().that(HANDWRITTEN).should().haveNameMatching(".*(Manager|Util|Helper|Impl)s?");

  @ArchTest
  static final ArchRule NULLNESS_IS_CHECKED_EVERYWHERE =
      classes()
          .that(HANDWRITTEN)
          .should(
              be(
                  describe(
                      "in a @NullMarked package",
                      (JavaClass type) -> type.getPackage().isAnnotatedWith(NullMarked.class))));

  @ArchTest
  static void modulesUseOnlyWhatTheDesignAllows(JavaClasses classes) {
    for (String module : MAY_USE.keySet()) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(Stream.of(module)))
          .should()
          .dependOnClassesThat(
              resideInAnyPackage("io.stowage..")
                  .and(not(resideInAnyPackage(packages(reachableFrom(module))))))
          .allowEmptyShould(true)
          .check(classes);
    }
  }

  private static ArchRule confined(String library, String... modules) {
    return noClasses()
        .that()
        .resideOutsideOfPackages(packages(Arrays.stream(modules)))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library);
  }

  private static Stream<String> reachableFrom(String module) {
    return Stream.concat(
        Stream.of(module),
        MAY_USE.getOrDefault(module, List.of()).stream().flatMap(ArchitectureTest::reachableFrom));
  }

  private static String[] packages(Stream<String> modules) {
    return modules.distinct().map(module -> "io.stowage." + module + "..").toArray(String[]::new);
  }

  private static boolean isHandwritten(JavaClass type) {
    String module = type.getName().split("\\.", -1)[2];
    String outermost = type.getName().replaceFirst("\\$.*", "");
    return Files.exists(
        Path.of("..", module, "src/main/java", outermost.replace('.', '/') + ".java"));
  }
}
