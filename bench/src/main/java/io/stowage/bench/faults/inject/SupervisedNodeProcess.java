package io.stowage.bench.faults.inject;

import com.google.common.base.Splitter;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.SubprocessRunner;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Kills, pauses and restarts one node's process. A restart uses the command line that {@code
 * stowage up} used, but does not wait for the other nodes. Not thread-safe.
 */
public final class SupervisedNodeProcess {
  private static final Duration TO_EXIT = Duration.ofSeconds(30);
  private static final String CLASSPATH = "CLASSPATH";

  private final LocalClusterController.Node listed;
  private final ProcessBuilder launch;
  private final int group;
  private ProcessHandle process;

  /** In a sandbox it will run under {@code group}, by which the packet filter knows its sockets. */
  SupervisedNodeProcess(LocalClusterController.Node listed, int group) throws IOException {
    this.listed = listed;
    this.group = group;
    process =
        ProcessHandle.of(listed.pid())
            .orElseThrow(() -> new IOException(listed.name() + " is not running"));

    launch =
        new ProcessBuilder(commandLine())
            .directory(proc("cwd").toRealPath().toFile())
            .redirectOutput(Redirect.appendTo(proc("fd/1").toRealPath().toFile()))
            .redirectErrorStream(true);
    for (String variable : words("environ")) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(variable);
      launch.environment().put(parts.getFirst(), parts.getLast());
    }
  }

  public String name() {
    return listed.name();
  }

  public FaultTargetRole role() {
    return FaultTargetRole.valueOf(listed.role().toUpperCase(Locale.ROOT));
  }

  public FaultableDisk disk() {
    return new FaultableDisk(listed.dir());
  }

  /** A process that has ended stays alive until it is reaped, but loses its command. */
  public boolean runs() {
    return process.isAlive() && process.info().command().isPresent();
  }

  public long residentBytes() throws IOException {
    return 1024 * Long.parseLong(status("VmRSS").replace(" kB", ""));
  }

  /** Kills the process. Returns evidence of that, or the empty string if it had ended before. */
  public String kill() throws IOException, InterruptedException {
    return end(true);
  }

  String terminate() throws IOException, InterruptedException {
    return end(false);
  }

  public void start() throws IOException {
    process = launch.start().toHandle();
  }

  /** Gives the node this clock from its next start on. */
  void use(SkewableProcessClock clock) {
    launch.environment().putAll(clock.environment());
  }

  boolean hasFakeClock() throws IOException {
    return runs() && Files.readString(proc("maps")).contains("libfaketime");
  }

  /** Takes over a process that another release has started, and starts that one from now on. */
  void adopt(long pid) throws IOException {
    process = ProcessHandle.of(pid).orElseThrow(() -> new IOException(name() + " is not running"));
    launch.command(commandLine());
    words("environ").stream()
        .filter(variable -> variable.startsWith(CLASSPATH + "="))
        .forEach(
            variable ->
                launch.environment().put(CLASSPATH, variable.substring(CLASSPATH.length() + 1)));
  }

  /** The command, made to run under this node's group. */
  List<String> inGroup(List<String> command) {
    List<String> prefix =
        LinuxNamespaceSandbox.inside()
            ? List.of("setpriv", "--regid", Integer.toString(group), "--clear-groups")
            : List.of();
    return Stream.concat(prefix.stream(), command.stream()).toList();
  }

  /** With a limit of 0 on the size of its files, every write that it makes to one fails. */
  void failWrites(boolean failing) throws IOException {
    SubprocessRunner.run(
        inGroup(
            List.of(
                "prlimit",
                "--pid",
                Long.toString(process.pid()),
                "--fsize=" + (failing ? "0:" : "unlimited:"))));
  }

  boolean writesFail() throws IOException {
    return Files.readAllLines(proc("limits")).stream()
        .anyMatch(line -> line.matches("Max file size +0 .*"));
  }

  void pause() throws IOException {
    SubprocessRunner.run("sh", "-c", "kill -STOP " + process.pid());
  }

  boolean isPaused() throws IOException {
    return status("State").startsWith("T");
  }

  void resume() throws IOException {
    SubprocessRunner.run("sh", "-c", "kill -CONT " + process.pid());
  }

  int group() {
    return group;
  }

  long pid() {
    return process.pid();
  }

  Path log() {
    return launch.redirectOutput().file().toPath();
  }

  private String end(boolean forcibly) throws IOException, InterruptedException {
    boolean signalled = runs() && (forcibly ? process.destroyForcibly() : process.destroy());
    if (!ConditionPoller.until(TO_EXIT, () -> !runs() && threads() <= 1)) {
      throw new IOException(name() + " did not end in " + TO_EXIT.toSeconds() + " s");
    }
    return signalled ? "process " + process.pid() + " ended" : "";
  }

  /**
   * The number of the process's threads. Its sockets and locks are free only when the last one is
   * gone.
   */
  private int threads() {
    try {
      return Integer.parseInt(status("Threads"));
    } catch (IOException _) {
      return 0;
    }
  }

  private String status(String field) throws IOException {
    return Files.readAllLines(proc("status")).stream()
        .filter(line -> line.startsWith(field + ":"))
        .map(line -> line.substring(field.length() + 1).strip())
        .findFirst()
        .orElseThrow(() -> new IOException(name() + " has no " + field));
  }

  private List<String> commandLine() throws IOException {
    return Stream.concat(Stream.of("setsid"), inGroup(words("cmdline")).stream()).toList();
  }

  private List<String> words(String file) throws IOException {
    return Splitter.on('\0').splitToList(Files.readString(proc(file)).replaceFirst("\0$", ""));
  }

  private Path proc(String file) {
    return Path.of("/proc", Long.toString(process.pid()), file);
  }
}
