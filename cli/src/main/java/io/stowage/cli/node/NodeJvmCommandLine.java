package io.stowage.cli.node;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Builds the command lines that start nodes.
 *
 * @param build the folder that holds the jars, and a list of them for each module
 */
public record NodeJvmCommandLine(Path java, Path build) {
  /**
   * Every node is started with this option, so that any release can recognize the processes of any
   * other.
   */
  public static final String RELEASE_OPTION = "-Dstowage.release=";

  /** The launcher points these at the build's native libraries. */
  private static final List<String> LIBRARY_PATHS =
      List.of("java.library.path", "org.xerial.snappy.lib.path", "org.sqlite.lib.path");

  /** The JVM and the build that this process runs on. */
  public static NodeJvmCommandLine current() {
    String build =
        Objects.requireNonNull(System.getProperty("stowage.build"), "run this through ./stowage");
    return new NodeJvmCommandLine(
        Path.of(System.getProperty("java.home"), "bin", "java"), Path.of(build));
  }

  /**
   * The class path is passed in the environment, so that the output of {@code ps} stays readable.
   */
  public List<String> command(NodeLaunchSpec node) throws IOException {
    NodeMemoryBudget budget = new NodeMemoryBudget(node.memory());
    List<String> command = new ArrayList<>(List.of("env", "CLASSPATH=" + classPath(node.role())));
    command.add("MALLOC_ARENA_MAX=" + (budget.isSmall() ? 1 : 2 * node.cores()));
    command.add(java.toString());
    command.add("@" + build.resolve("jvm.options"));
    command.add(RELEASE_OPTION + build.getFileName());
    LIBRARY_PATHS.stream()
        .filter(name -> System.getProperty(name) != null)
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    // A cache fits only one width of pointers, so the training's second worker has the wide ones.
    boolean widePointers =
        budget.needsWidePointers() || (isTraining() && node.name().equals(NodeRole.WORKER + "-1"));
    if (widePointers) {
      command.add("-XX:-UseCompressedOops");
    }
    command.addAll(cacheFlags(node, widePointers));
    boolean local = node.guardedPorts().isPresent();
    command.addAll(
        new JvmTuningFlags(node.role(), node.cores(), budget, local, isTraining()).flags());
    String extra = System.getenv().getOrDefault("STOWAGE_JAVA_OPTIONS", "");
    Pattern.compile("\\S+").matcher(extra).results().forEach(flag -> command.add(flag.group()));
    command.add(NodeMain.class.getName());
    command.addAll(node.toArguments());
    return command;
  }

  /**
   * A role's ahead-of-time cache holds its classes, loaded and linked, and the profiles of its hot
   * methods. The first node of the role writes it during the training run. The JVM ignores a cache
   * that does not match.
   */
  private List<String> cacheFlags(NodeLaunchSpec node, boolean widePointers) {
    Path cache = build.resolve(node.role() + (widePointers ? "-large.aot" : ".aot"));
    if (isTraining() && (widePointers || node.name().equals(node.role() + "-0"))) {
      // The training is short. Lower thresholds let it find all the methods that a night makes hot,
      // and they must not rise while the compilers are behind.
      return List.of(
          "-XX:AOTCacheOutput=" + cache,
          "-XX:CompileThresholdScaling=0.2",
          "-XX:Tier3DelayOn=100000",
          "-XX:Tier4LoadFeedback=100000");
    }
    return Files.exists(cache) ? List.of("-XX:AOTCache=" + cache) : List.of();
  }

  /**
   * The role's own module with its libraries, plus this module's jar for the entry point, and the
   * logging library.
   */
  private String classPath(NodeRole role) throws IOException {
    String module =
        switch (role) {
          case CATALOG -> "catalog";
          case COORDINATOR -> "gateway";
          case WORKER -> "worker";
        };
    return Stream.concat(
            jars(module).stream(),
            jars("cli").stream().filter(jar -> jar.matches("(stowage-cli|slf4j|prometheus)-.*")))
        .distinct()
        .map(jar -> build.resolve(jar).toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  private List<String> jars(String module) throws IOException {
    return Files.readAllLines(build.resolve(module + ".jars"));
  }

  private static boolean isTraining() {
    // On, stowage.training writes the cache, with which a worker's first 40 jobs took 16.9 CPU
    // seconds against 22.5. It is off because nodes should read the cache that was built. Only
    // scripts/train should turn it on. See journal/warm-up.md.
    return Boolean.getBoolean("stowage.training");
  }
}
