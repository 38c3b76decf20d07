package io.stowage.acceptance.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.faults.inject.ConditionPoller;
import io.stowage.cli.local.LocalClusterFolder;
import io.stowage.cli.node.NodeJvmCommandLine;
import io.stowage.cli.node.NodeLaunchSpec;
import io.stowage.protocol.version.SoftwareRelease;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.constant.ConstantDescs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts a real node of each role on this build, changed to name the version before its own. */
final class WrongReleaseTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int VERSION = SoftwareRelease.CURRENT.newestVersion();

  @TempDir Path scratch;

  @Test
  void nodesOfAnEarlierReleaseAreRefusedAndReturnWithTheRightOne() throws Exception {
    writeEarlierRelease();
    try (var cluster =
        new MultiProcessTestCluster("--workers=3", "--catalogs=3", "--coordinators=2")) {
      cluster.execute("CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) g(i)");
      cluster.stowage("down").succeeded();
      cluster
          .stowage("up", "--only", "catalog-0,catalog-1,coordinator-0,worker-0,worker-1")
          .succeeded();
      List<Process> strangers = new ArrayList<>();
      try {
        for (String name : List.of("catalog-2", "coordinator-1", "worker-2")) {
          strangers.add(startEarlierRelease(cluster, name));
        }

        awaitInLog("catalog-2", "start it with the cluster's release");
        assertThat(strangers.getFirst().waitFor(PATIENCE)).isTrue();
        awaitInLog("coordinator-1", "all nodes must run one release");
        awaitInLog("worker-2", "all nodes must run one release");
        assertThat(cluster.nodes())
            .extractingByKeys("catalog-2", "coordinator-1", "worker-2")
            .noneMatch(node -> node.state().equals("up"));
        assertThat(cluster.stowage("up").failed()).contains("runs another release");
      } finally {
        strangers.forEach(process -> process.destroyForcibly().onExit().join());
      }

      cluster.stowage("up").succeeded();
      assertThat(cluster.nodes().values()).allMatch(node -> node.state().equals("up"));
      assertThat(cluster.rows("SELECT sum(i) FROM t")).containsExactly("500500");
    }
  }

  private void awaitInLog(String node, String text) throws IOException, InterruptedException {
    Path log = scratch.resolve(node + ".log");
    var _ = ConditionPoller.until(PATIENCE, () -> Files.readString(log).contains(text));
    assertThat(log).content().contains(text);
  }

  private void writeEarlierRelease() throws IOException {
    String name = SoftwareRelease.class.getName().replace('.', '/') + ".class";
    ClassTransform lowering =
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME),
            (code, element) -> {
              if (element instanceof ConstantInstruction constant
                  && constant.constantValue().equals(VERSION)) {
                code.loadConstant(VERSION - 1);
              } else {
                code.with(element);
              }
            });
    try (InputStream original =
        requireNonNull(SoftwareRelease.class.getResourceAsStream("/" + name))) {
      Path changed = scratch.resolve(name);
      Files.createDirectories(requireNonNull(changed.getParent()));
      ClassFile format = ClassFile.of();
      Files.write(changed, format.transformClass(format.parse(original.readAllBytes()), lowering));
    }
  }

  private Process startEarlierRelease(MultiProcessTestCluster cluster, String name)
      throws IOException {
    NodeLaunchSpec node =
        LocalClusterFolder.existing(cluster.folder()).nodes().stream()
            .filter(each -> each.name().equals(name))
            .findAny()
            .orElseThrow();
    String build = ExternalProcessRun.run(ExternalProcessRun.STOWAGE, "--print-build").succeeded();
    Path java = Path.of(System.getProperty("java.home"), "bin", "java");
    List<String> command =
        new NodeJvmCommandLine(java, Path.of(build.strip()))
            .command(node).stream()
                .filter(word -> !word.startsWith("-XX:AOTCache="))
                .map(
                    word -> word.replace("CLASSPATH=", "CLASSPATH=" + scratch + File.pathSeparator))
                .map(
                    word ->
                        word.equals(NodeLaunchSpec.VERSION_ARGUMENT)
                            ? "version=" + (VERSION - 1)
                            : word)
                .toList();
    return ExternalProcessRun.builder(command)
        .redirectErrorStream(true)
        .redirectOutput(scratch.resolve(name + ".log").toFile())
        .start();
  }
}
