package io.stowage.bench.spark;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.bench.systems.SubprocessRunner;
import io.stowage.protocol.rpc.FreePortAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Spark's master, workers and driver, a process each. Every worker has a loopback address of its
 * own, or executors would read each other's shuffle files from disk and not through sockets.
 */
final class SparkStandaloneCluster implements AutoCloseable {
  private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();
  private static final Duration POLL = Duration.ofMillis(200);
  private static final int MOST_POLLS = 300;

  /** The parts of the JDK that Spark's own scripts open to it. */
  private static final List<String> OPENED =
      List.of(
          "java.io",
          "java.lang",
          "java.lang.invoke",
          "java.lang.reflect",
          "java.net",
          "java.nio",
          "java.util",
          "java.util.concurrent",
          "java.util.concurrent.atomic",
          "jdk.internal.ref",
          "sun.nio.ch",
          "sun.nio.cs",
          "sun.util.calendar");

  private final SparkClusterSettings setup;
  private final Path module;
  private final Path folder;
  private final List<Process> started = new CopyOnWriteArrayList<>();
  private final Thread stopOnExit = new Thread(this::stop);

  SparkStandaloneCluster(SparkClusterSettings setup, Path folder) {
    this.setup = setup;
    this.module = setup.project().resolve("bench/spark-driver");
    this.folder = folder;
    Runtime.getRuntime().addShutdownHook(stopOnExit);
  }

  /** Fetches Spark if need be, starts everything, and returns the driver. */
  Process start(Path warehouse) throws IOException {
    String maven = setup.project().resolve("mvnw").toString();
    SubprocessRunner.run(
        List.of(maven, "-B", "-q", "-f", module.resolve("pom.xml").toString(), "package"));
    String master = startMaster();
    for (int worker = 1; worker <= setup.workers(); worker++) {
      startWorker(worker, master);
    }
    Map<String, String> settings = setup.settings();
    settings.put("spark.master", master);
    settings.put("spark.driver.host", HOST);
    settings.put("spark.sql.warehouse.dir", warehouse.toString());
    List<String> arguments = new ArrayList<>(List.of("-Xms2g", "-Xmx6g"));
    settings.forEach((name, value) -> arguments.add("-D" + name + "=" + value));
    arguments.add("io.stowage.bench.sparkdriver.SparkBenchmarkDriver");
    return launch("driver", HOST, arguments);
  }

  /** All of Spark's processes, including the executors. */
  List<ProcessHandle> processes() {
    return started.stream()
        .flatMap(process -> Stream.concat(Stream.of(process.toHandle()), process.descendants()))
        .toList();
  }

  /** The errors that the master, a worker or the driver has logged. */
  String errors(String name) throws IOException {
    return Files.readString(log(name));
  }

  private String startMaster() throws IOException {
    int port = FreePortAllocator.pick();
    Process master =
        launch(
            "master",
            HOST,
            List.of(
                "-Xmx256m",
                // On, the master would take jobs over HTTP; there is no gain to measure. It is off
                // because the driver does not use that port. Turn it on only to submit jobs by
                // hand. No journal entry covers it.
                "-Dspark.master.rest.enabled=false",
                "org.apache.spark.deploy.master.Master",
                "--host=" + HOST,
                "--port=" + port,
                "--webui-port=0"));
    for (int polls = 0; !listens(port); polls++) {
      if (!master.isAlive() || polls == MOST_POLLS) {
        throw new IOException("Spark's master did not start. " + errors("master"));
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    return "spark://" + HOST + ":" + port;
  }

  private void startWorker(int number, String master) throws IOException {
    String name = "worker" + number;
    String address = "127.0.1." + number;
    launch(
        name,
        address,
        List.of(
            "-Xmx128m",
            "org.apache.spark.deploy.worker.Worker",
            "--host=" + address,
            "--webui-port=0",
            "--cores=" + setup.cores(),
            "--memory=" + setup.memory(),
            "--work-dir=" + folder.resolve(name),
            master));
  }

  private Process launch(String name, String address, List<String> arguments) throws IOException {
    Path home = module.resolve("target/spark-home");
    String javaHome = System.getProperty("java.home");
    List<String> command =
        new ArrayList<>(
            List.of(
                javaHome + "/bin/java",
                "-cp",
                home.resolve("jars/*").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseParallelGC",
                "-Dio.netty.tryReflectionSetAccessible=true",
                "-Dio.netty.allocator.type=pooled"));
    OPENED.forEach(opened -> command.add("--add-opens=java.base/" + opened + "=ALL-UNNAMED"));
    // Spark takes an option and its value only as two arguments.
    arguments.forEach(
        argument ->
            command.addAll(List.of(argument.split("=", argument.startsWith("--") ? 2 : 1))));
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(folder.toFile()).redirectError(log(name).toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "JAVA_HOME",
                javaHome,
                "SPARK_HOME",
                home.toString(),
                "SPARK_SCALA_VERSION",
                "2.13",
                "SPARK_LOCAL_IP",
                address,
                "SPARK_LOCAL_DIRS",
                folder.resolve("shuffle").toString()));
    Process process = builder.start();
    started.add(process);
    return process;
  }

  private Path log(String name) {
    return folder.resolve(name + ".log");
  }

  private static boolean listens(int port) {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Kills the workers before their executors, or they would start new ones. */
  private void stop() {
    List<ProcessHandle> processes = processes();
    processes.forEach(ProcessHandle::destroyForcibly);
    started.forEach(process -> process.onExit().join());
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
    stop();
  }
}
