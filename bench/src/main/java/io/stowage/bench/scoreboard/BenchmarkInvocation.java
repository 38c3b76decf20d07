package io.stowage.bench.scoreboard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * One command of {@code stowage bench}. It runs in a process of its own, so that no line of the
 * scoreboard inherits another's heap, compiled code or network.
 *
 * @param words the command, and then its options as {@code --name=value}
 */
record BenchmarkInvocation(List<String> words) {
  static BenchmarkInvocation parse(String text) {
    return new BenchmarkInvocation(Splitter.on(' ').splitToList(text));
  }

  boolean has(String option) {
    return words.stream().anyMatch(word -> word.startsWith(prefix(option)));
  }

  /** Gives other values to those of the options that this command has. */
  BenchmarkInvocation replacing(Map<String, String> values) {
    List<String> changed = new ArrayList<>(words);
    values.forEach(
        (option, value) ->
            changed.replaceAll(
                word -> word.startsWith(prefix(option)) ? prefix(option) + value : word));
    return new BenchmarkInvocation(changed);
  }

  BenchmarkInvocation plus(String option, Object value) {
    List<String> longer = new ArrayList<>(words);
    longer.add(prefix(option) + value);
    return new BenchmarkInvocation(longer);
  }

  /** Returns the command's report, or throws unless every job was right. */
  JsonNode run(Class<?> main, Path report) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add(main.getName());
    command.addAll(plus("json", report).words);
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    // The scoreboard measures temporary clusters, and must not replace the tables of a real one.
    builder.environment().remove("STOWAGE_URL");
    Process process = builder.start();
    Thread stopOnExit = new Thread(process::destroy);
    Runtime.getRuntime().addShutdownHook(stopOnExit);
    int exit = process.waitFor();
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
    if (exit != 0) {
      throw new IOException("`bench %s` ended with exit code %d".formatted(words.getFirst(), exit));
    }
    return new ObjectMapper().readTree(report.toFile());
  }

  private static String prefix(String option) {
    return "--" + option + "=";
  }

  @Override
  public String toString() {
    return "stowage bench " + String.join(" ", words);
  }
}
