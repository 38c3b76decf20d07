package io.stowage.catalog.server;

import com.google.common.io.MoreFiles;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Runs the members of a group as processes of their own, which can be paused and killed. */
final class CatalogMemberProcesses implements AutoCloseable {
  private final InProcessCatalogGroup group;
  private final Path root;
  private final Map<Integer, Process> running = new ConcurrentHashMap<>();

  /** The group only supplies the addresses, secrets and folders. */
  CatalogMemberProcesses(InProcessCatalogGroup group, Path root) throws IOException {
    this.group = group;
    this.root = Files.createDirectories(root);
    group.secrets.write(root.resolve("secrets"));
  }

  /**
   * One member. Its arguments are the secrets, its folder, whether it founds, itself and the seeds.
   */
  public static void main(String[] args) throws IOException {
    NodeAddress self = NodeAddress.parse(args[3]);
    CatalogServer.start(
        new CatalogConfig(
            args[3],
            args[3],
            self,
            self,
            Arrays.stream(args).skip(4).map(NodeAddress::parse).toList(),
            Path.of(args[1]),
            ClusterSecrets.read(Path.of(args[0])),
            Boolean.parseBoolean(args[2])));
    // The input ends when the test's process does.
    System.in.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(0);
  }

  /** Returns once these members listen. */
  void start(List<Integer> members, boolean founding) throws IOException {
    for (int member : members) {
      List<String> command =
          new ArrayList<>(
              List.of(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx512m",
                  "-XX:+UseSerialGC",
                  "-XX:TieredStopAtLevel=1",
                  "-XX:ActiveProcessorCount=2",
                  "--enable-native-access=ALL-UNNAMED",
                  "--sun-misc-unsafe-memory-access=allow",
                  "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                  "-Djava.util.logging.SimpleFormatter.format=%1$tT.%1$tL %5$s%6$s%n",
                  "-cp",
                  System.getProperty("java.class.path"),
                  CatalogMemberProcesses.class.getName(),
                  root.resolve("secrets").toString(),
                  group.folder(member).toString(),
                  Boolean.toString(founding),
                  group.seeds.get(member).toString()));
      group.seeds.forEach(seed -> command.add(seed.toString()));
      running.put(
          member,
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log(member).toFile()))
              .start());
    }
    for (int member : members) {
      InProcessCatalogGroup.await(
          () -> group.catalog.describe(group.seeds.get(member)).isPresent());
    }
  }

  void kill(List<Integer> members) {
    List<Process> killed =
        members.stream()
            .map(member -> Objects.requireNonNull(running.remove(member)).destroyForcibly())
            .toList();
    killed.forEach(process -> process.onExit().join());
  }

  void pause(List<Integer> members) throws IOException {
    signal("STOP", members);
  }

  void resume(List<Integer> members) throws IOException {
    signal("CONT", members);
  }

  /** The last lines that each member has logged, without stack traces. */
  String recentLogs() throws IOException {
    StringBuilder text = new StringBuilder();
    for (Path log : MoreFiles.listFiles(root)) {
      if (log.toString().endsWith(".log")) {
        List<String> lines =
            Files.readAllLines(log).stream().filter(line -> !line.startsWith("\t")).toList();
        text.append('\n').append(log).append('\n');
        text.append(String.join("\n", lines.subList(Math.max(0, lines.size() - 12), lines.size())));
      }
    }
    return text.toString();
  }

  @Override
  public void close() {
    kill(List.copyOf(running.keySet()));
  }

  private Path log(int member) {
    return root.resolve("member" + member + ".log");
  }

  private void signal(String name, List<Integer> members) throws IOException {
    StringBuilder command = new StringBuilder("kill -" + name);
    members.forEach(
        member -> command.append(' ').append(Objects.requireNonNull(running.get(member)).pid()));
    new ProcessBuilder("sh", "-c", command.toString()).start().onExit().join();
  }
}
