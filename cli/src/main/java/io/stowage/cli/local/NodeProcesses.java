package io.stowage.cli.local;

import io.stowage.cli.node.NodeJvmCommandLine;
import io.stowage.cli.node.NodeLaunchSpec;
import io.stowage.protocol.disk.OwnerOnlyFiles;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Starts and finds the processes of nodes. They are found by their command lines and not by
 * recorded process ids, which the operating system reuses once a node has died.
 */
final class NodeProcesses {
  /** In a session of its own, a node outlives the terminal and does not receive its Ctrl-C. */
  private static final String DETACH =
      Files.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup";

  private NodeProcesses() {}

  /** The processes of those nodes that run, in the order given. */
  static Map<NodeLaunchSpec, ProcessHandle> of(List<NodeLaunchSpec> nodes) {
    Map<String, ProcessHandle> byArgument = new HashMap<>();
    ProcessHandle.allProcesses()
        .forEach(
            process -> {
              List<String> arguments = process.info().arguments().map(List::of).orElse(List.of());
              if (arguments.stream()
                  .anyMatch(each -> each.startsWith(NodeJvmCommandLine.RELEASE_OPTION))) {
                arguments.forEach(argument -> byArgument.put(argument, process));
              }
            });
    Map<NodeLaunchSpec, ProcessHandle> running = new LinkedHashMap<>();
    for (NodeLaunchSpec node : nodes) {
      ProcessHandle process = byArgument.get(node.identifyingArgument());
      if (process != null) {
        running.put(node, process);
      }
    }
    return running;
  }

  static ProcessHandle start(NodeLaunchSpec node, Path log) throws IOException {
    Files.createDirectories(node.data());
    var _ = OwnerOnlyFiles.folder(log.resolveSibling(""));
    List<String> command = new ArrayList<>(List.of(DETACH));
    command.addAll(NodeJvmCommandLine.current().command(node));
    return new ProcessBuilder(command)
        .directory(log.resolveSibling("").toFile())
        .redirectInput(new File("/dev/null"))
        .redirectOutput(Redirect.appendTo(log.toFile()))
        .redirectErrorStream(true)
        .start()
        .toHandle();
  }

  /** Unlike {@link ProcessHandle#isAlive}, this is false for a zombie process. */
  static boolean isRunning(ProcessHandle process) {
    return process.isAlive() && process.info().command().isPresent();
  }
}
