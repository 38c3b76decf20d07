package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Eight jobs at once that all need the network, on links that they keep full for some twenty
 * seconds. That may delay them, but must not fail one or cause work to be repeated.
 */
@ExtendWith(RequiresNetworkNamespaces.class)
final class SlowNetworkTest {
  private static final String NIGHT =
      "bench night --scale=0.5 --jobs=8 --reuse=none --warmup=0 --workers=8 --worker-cores=1 --worker-memory=384m ";

  /** Packet headers, acknowledgements and control messages add about a tenth. */
  private static final double MOST_CARRIED_PER_USEFUL_BYTE = 1.3;

  @ParameterizedTest
  @ValueSource(strings = {"--link-mbit=12 --shared-link", "--link-mbit=2"})
  void fullLinksFailNoJobAndRepeatNoWork(String links, @TempDir Path folder) throws IOException {
    Path json = folder.resolve("report.json");
    String printed =
        ExternalProcessRun.run(
                ExternalProcessRun.STOWAGE,
                List.of((NIGHT + links).split(" ", -1)),
                "--scratch=" + folder,
                "--json=" + json)
            .succeeded();

    assertThat(printed).contains(" jobs=8 wrong=0 failed=0 ");
    JsonNode use = new ObjectMapper().readTree(json.toFile()).required("cluster");
    double total = use.required("total_bytes").asDouble();
    double repeated = use.required("repeated_bytes").asDouble();
    double useful = total - repeated - use.required("self_bytes").asDouble();
    assertThat(use.required("workers_lost")).as(printed).isEmpty();
    assertThat(repeated).as(printed).isLessThan(0.02 * total);
    // The system counts only the repeats that it completed. The kernel also sees abandoned ones.
    assertThat(use.required("carried_bytes").asDouble())
        .as(printed)
        .isBetween(0.95 * useful, MOST_CARRIED_PER_USEFUL_BYTE * useful);
  }
}
