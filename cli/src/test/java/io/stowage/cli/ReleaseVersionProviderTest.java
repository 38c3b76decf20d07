package io.stowage.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReleaseVersionProviderTest {
  @Test
  void theVersionIsTheChangelogsNewest() throws IOException {
    String line = new ReleaseVersionProvider().getVersion()[0];
    assertThat(line).matches("stowage \\d+\\.\\d+\\.\\d+ \\(cluster version \\d+\\)");
    assertThat(Files.readAllLines(Path.of("../CHANGELOG.md")))
        .filteredOn(heading -> heading.startsWith("## "))
        .first()
        .asString()
        .startsWith("## " + line.split(" ", -1)[1]);
  }
}
