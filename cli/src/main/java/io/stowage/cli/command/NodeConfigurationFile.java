package io.stowage.cli.command;

import java.io.IOException;
import java.io.Reader;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Stack;
import java.util.TreeMap;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/**
 * Turns the file of {@code stowage node --config} into options. Each key is the name of an option,
 * and may start with a role. So this file gives a worker {@code --listen=0.0.0.0:7003
 * --advertise=alpha:7003} on the machine alpha, and every role the same seeds:
 *
 * <pre>
 *   seeds = a:7001,b:7001,c:7001
 *   worker.listen = 0.0.0.0:7003
 *   worker.advertise = {host}:7003
 * </pre>
 *
 * The command line wins over a key with a role, which wins over a key without one.
 */
final class NodeConfigurationFile implements IParameterPreprocessor {
  private static final String ROLE_PREFIX = "^(catalog|coordinator|worker)\\.";

  @Override
  @SuppressWarnings("JdkObsolete") // Picocli chooses the type.
  public boolean preprocess(
      Stack<String> arguments, CommandSpec command, ArgSpec unused, Map<String, Object> info) {
    List<String> given = List.copyOf(arguments).reversed();
    valueOf("config", given)
        .ifPresent(
            file -> {
              try {
                options(Path.of(file), given, command)
                    .forEach((name, value) -> arguments.push("--" + name + "=" + value));
              } catch (IOException e) {
                throw new ParameterException(
                    command.commandLine(), "Cannot read %s: %s".formatted(file, e), e);
              }
            });
    return false;
  }

  private static Map<String, String> options(Path file, List<String> given, CommandSpec command)
      throws IOException {
    Properties keys = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      keys.load(reader);
    }
    String role =
        valueOf("role", given)
            .orElse(keys.getProperty("role", ""))
            .strip()
            .toLowerCase(Locale.ROOT);
    Map<String, String> options = new TreeMap<>();
    for (String key : keys.stringPropertyNames()) {
      String name = key.replaceFirst(ROLE_PREFIX, "");
      if (command.findOption("--" + name) == null || name.equals("config")) {
        throw new ParameterException(
            command.commandLine(),
            "%s has the key \"%s\", which is not an option of stowage node.".formatted(file, key));
      }
      String value = keys.getProperty(role + "." + name, keys.getProperty(name));
      if (value != null && valueOf(name, given).isEmpty()) {
        options.put(
            name,
            value.contains("{host}")
                ? value.strip().replace("{host}", InetAddress.getLocalHost().getHostName())
                : value.strip());
      }
    }
    return options;
  }

  /** What follows an option on the command line, or empty if the option is not there. */
  private static Optional<String> valueOf(String name, List<String> given) {
    String option = "--" + name;
    int at = given.indexOf(option);
    return at >= 0
        ? Optional.of(at + 1 < given.size() ? given.get(at + 1) : "")
        : given.stream()
            .filter(word -> word.startsWith(option + "="))
            .map(word -> word.substring(option.length() + 1))
            .findFirst();
  }
}
