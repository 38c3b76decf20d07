package io.stowage.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.cli.node.MemorySize;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class NodeConfigurationFileTest {
  private static final Path SHIPPED = Path.of("..", "deploy", "stowage.conf");

  private static StartNodeCommand parse(Object... words) {
    StartNodeCommand command = new StartNodeCommand();
    new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(NodeAddress.class, NodeAddress::parse)
        .registerConverter(MemorySize.class, MemorySize::parse)
        .parseArgs(Stream.of(words).map(String::valueOf).toArray(String[]::new));
    return command;
  }

  @Test
  void theCommandLineWinsOverARolesKeyWhichWinsOverAPlainOne(@TempDir Path folder)
      throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("conf"),
            Files.readString(SHIPPED)
                + "role = worker\ncores = 1\nworker.cores = 2\nrack = a b \n");

    assertThat(parse("--config", file, "--role", "catalog").cores).isEqualTo(1);
    assertThat(parse("--config=" + file).cores).isEqualTo(2);
    assertThat(parse("--cores=3", "--config", file).cores).isEqualTo(3);
    StartNodeCommand worker = parse("--config", file);
    assertThat(worker.advertise)
        .isEqualTo(new NodeAddress(InetAddress.getLocalHost().getHostName(), 7200));
    assertThat(worker.seeds).hasSize(5);
    assertThat(worker.rack).isEqualTo("a b");
  }

  @Test
  void aMisspelledKeyIsAnErrorForEveryRole(@TempDir Path folder) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("conf"), Files.readString(SHIPPED) + "worker.memroy = 2g\n");

    assertThatThrownBy(() -> parse("--config", file, "--role", "catalog"))
        .hasMessageContaining("worker.memroy");
  }

  @Test
  void theShippedFileShowsEveryOptionWithAValidExample(@TempDir Path folder) throws IOException {
    String uncommented = Files.readString(SHIPPED).replaceAll("(?m)^#(?=[a-z])", "");
    StartNodeCommand command =
        parse("--config", Files.writeString(folder.resolve("conf"), uncommented));

    assertThat(command.sqlTlsOptional).isTrue();
    assertThat(command.spec.options())
        .map(option -> option.longestName().substring(2))
        .filteredOn(name -> !name.equals("config"))
        .allSatisfy(
            name -> assertThat(uncommented).containsPattern("(?m)^(\\w+\\.)?" + name + " = "));
  }
}
