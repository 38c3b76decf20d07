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
 * The command lines that start nodes.
 *
 * @param build the folder that holds the jars, and a list of them for each module
 */
public record Jvm(Path java, Path build) {
  /** With less than this a process is one of many, and is tuned to be small. */
  private static final Size ROOMY = new Size(512);

  /** A kernel is called once a batch. Inlined, it is compiled again in every caller for nothing. */
  private static final List<String> MODEST_INLINING =
      List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000", "-XX:MaxInlineLevel=9");

  /** The JVM and the build that this process runs on. */
  public static Jvm current() {
    String build =
        Objects.requireNonNull(System.getProperty("stowage.build"), "run this through ./stowage");
    return new Jvm(Path.of(System.getProperty("java.home"), "bin", "java"), Path.of(build));
  }

  /** The class path goes by the environment, so that {@code ps} shows what the node is. */
  public List<String> command(NodeSpec node) throws IOException {
    List<String> command = new ArrayList<>(List.of("env", "CLASSPATH=" + classPath(node.role())));
    command.add("MALLOC_ARENA_MAX=" + (isSmall(node) ? 1 : 2 * node.cores()));
    command.add(java.toString());
    command.add("@" + build.resolve("jvm.options"));
    command.addAll(cacheFlags(node));
    command.addAll(flags(node));
    String extra = System.getenv().getOrDefault("STOWAGE_JAVA_OPTIONS", "");
    Pattern.compile("\\S+").matcher(extra).results().forEach(flag -> command.add(flag.group()));
    command.add(NodeMain.class.getName());
    command.addAll(node.toArguments());
    return command;
  }

  /**
   * A role's cache holds its classes, loaded and linked, and the profiles of its hot methods. The
   * first node of the role makes it in training. The JVM ignores one that does not fit.
   */
  private List<String> cacheFlags(NodeSpec node) {
    Path cache = build.resolve(node.role() + ".aot");
    if (Boolean.getBoolean("stowage.training") && node.name().equals(node.role() + "-0")) {
      return List.of("-XX:AOTCacheOutput=" + cache);
    }
    return Files.exists(cache) ? List.of("-XX:AOTCache=" + cache) : List.of();
  }

  private static List<String> flags(NodeSpec node) {
    Size heap = new Budget(node.memory()).heap();
    List<String> flags =
        new ArrayList<>(
            List.of(
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:ActiveProcessorCount=" + node.cores(),
                "-Xmx" + heap));
    flags.addAll(
        switch (node.role()) {
          case WORKER -> workerFlags(node, heap);
          // A long pause would cost an election, or look like a death. Their code is wide and
          // lukewarm, so the optimizing compiler would cost more than it saves.
          case CATALOG, COORDINATOR ->
              List.of("-XX:+UseG1GC", "-Xms64m", "-XX:TieredStopAtLevel=1");
        });
    flags.addAll(MODEST_INLINING);
    return flags;
  }

  private static List<String> workerFlags(NodeSpec node, Size heap) {
    if (isSmall(node)) {
      return List.of(
          "-XX:+UseSerialGC",
          "-Xms16m",
          "-Xss512k",
          "-XX:ReservedCodeCacheSize=48m",
          "-XX:TrimNativeHeapInterval=5000");
    }
    // Batches die young, and no one waits on a pause: only throughput counts.
    return List.of(
        node.cores() > 1 ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC",
        "-Xms" + new Size(heap.megabytes() / 2));
  }

  private static boolean isSmall(NodeSpec node) {
    return node.memory().megabytes() < ROOMY.megabytes();
  }

  /** The role's own module with its libraries, and from this one only the entry and the logging. */
  private String classPath(Role role) throws IOException {
    String module =
        switch (role) {
          case CATALOG -> "catalog";
          case COORDINATOR -> "gateway";
          case WORKER -> "worker";
        };
    return Stream.concat(
            jars(module).stream(),
            jars("cli").stream()
                .filter(jar -> jar.startsWith("stowage-cli") || jar.startsWith("slf4j")))
        .distinct()
        .map(jar -> build.resolve(jar).toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  private List<String> jars(String module) throws IOException {
    return Files.readAllLines(build.resolve(module + ".jars"));
  }
}
