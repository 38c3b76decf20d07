package io.stowage.bench.faults.inject;

import io.stowage.bench.systems.SubprocessRunner;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Runs a test in its own Linux network, mount and process namespaces. Packet filters and small
 * disks that are made inside affect nothing else on the machine. They and all nodes disappear when
 * the test ends.
 */
public final class LinuxNamespaceSandbox {
  private static final String INSIDE = "stowage.sandboxed";

  /** JVMs name files in that folder by process id, and those of two sandboxes would collide. */
  private static final String SET_UP =
      "ip link set lo up && mount --mkdir -t tmpfs none /tmp/hsperfdata_root";

  /** The shell stays, as the namespace's first process, to reap the orphans of {@code up}. */
  private static final List<String> UNSHARE =
      List.of(
          "unshare",
          "--net",
          "--mount",
          "--pid",
          "--fork",
          "--kill-child",
          "--mount-proc",
          "sh",
          "-c",
          SET_UP + " && \"$@\"; exit $?",
          "sandbox");

  private static final String PROBE =
      "nft add table inet probe && setpriv --regid 1 --clear-groups ss -l && mount -t tmpfs none /tmp";

  private LinuxNamespaceSandbox() {}

  public static boolean inside() {
    return Boolean.getBoolean(INSIDE);
  }

  /** Whether this machine and user can make one. If not, the tool that failed has said why. */
  public static boolean isPossible() {
    try {
      SubprocessRunner.run(Stream.concat(UNSHARE.stream(), Stream.of("sh", "-c", PROBE)).toList());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Runs this command line again in a sandbox, and returns its exit code. */
  public static int rerun(CommandSpec running) throws IOException, InterruptedException {
    return rerun(running, "");
  }

  /** Likewise, with further options for the JVMs of the nodes that it starts. */
  public static int rerun(CommandSpec running, String nodeOptions)
      throws IOException, InterruptedException {
    if (!isPossible()) {
      throw new IOException("this needs root, unshare, iproute2 and nftables");
    }
    Class<?> main = running.root().userObject().getClass();
    List<String> arguments = running.root().commandLine().getParseResult().originalArgs();
    List<String> command = new ArrayList<>(UNSHARE);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-D" + INSIDE + "=true", main.getName()));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder
        .environment()
        .merge("STOWAGE_JAVA_OPTIONS", nodeOptions, (own, more) -> own + " " + more);
    Process process = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    return process.waitFor();
  }
}
