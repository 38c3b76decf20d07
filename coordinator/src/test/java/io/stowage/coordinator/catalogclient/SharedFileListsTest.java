package io.stowage.coordinator.catalogclient;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.table.FileSelection;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SharedFileListsTest {
  @Test
  void theKeyOfAListIsChargedForItsTexts() {
    Set<Value> labels =
        IntStream.range(0, 6000)
            .<Value>mapToObj(n -> new Value.Text(n + "\u5305".repeat(250)))
            .collect(toSet());

    assertThat(
            SharedFileLists.bytesOf(
                new FileSelection(Optional.of(labels), List.of(RoutingInterval.ALL))))
        .isGreaterThan(6000L * 2 * 250);
  }
}
