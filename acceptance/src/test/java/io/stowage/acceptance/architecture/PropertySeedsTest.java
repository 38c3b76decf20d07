package io.stowage.acceptance.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code PropertySeedHook} fixes the seeds only of modules that have the model's tests at hand. */
final class PropertySeedsTest {
  static List<Path> modulesWithTests() throws IOException {
    try (Stream<Path> folders = Files.list(Path.of(".."))) {
      return folders
          .filter(module -> Files.exists(module.resolve("src/test/java")))
          .filter(module -> !module.endsWith("model"))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("modulesWithTests")
  void everyModuleHasTheHook(Path module) throws IOException {
    assertThat(Files.readString(module.resolve("pom.xml")))
        .containsPattern(
            "stowage-model</artifactId>\\s*<version>[^<]*</version>\\s*<type>test-jar</type>");
  }
}
