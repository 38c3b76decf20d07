package io.stowage.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeJvmCommandLineTest {
  @ParameterizedTest
  @CsvSource({"32, worker.aot, false", "48, worker-large.aot, true"})
  void aWorkerGetsTheCacheThatSuitsItsPointers(
      int gigabytes, String cache, boolean wide, @TempDir Path build) throws IOException {
    for (String file : List.of("worker.aot", "worker-large.aot", "worker.jars", "cli.jars")) {
      Files.createFile(build.resolve(file));
    }
    NodeAddress address = new NodeAddress("127.0.0.1", 1);
    var node =
        new NodeLaunchSpec(
            NodeRole.WORKER,
            "w",
            address,
            address,
            List.of(address),
            Optional.empty(),
            NodeLaunchSpec.SqlTls.DEFAULT,
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            "m",
            "k",
            "r",
            List.of(build),
            build,
            2,
            new MemorySize(1024L * gigabytes),
            1,
            1,
            0);

    List<String> command = new NodeJvmCommandLine(Path.of("java"), build).command(node);

    assertThat(command).contains("-XX:AOTCache=" + build.resolve(cache));
    assertThat(command.contains("-XX:-UseCompressedOops")).isEqualTo(wide);
  }
}
