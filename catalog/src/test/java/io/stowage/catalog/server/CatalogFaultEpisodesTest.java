package io.stowage.catalog.server;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** One episode of each fault. {@code scripts/catalog-faults} runs as many as you like. */
@Execution(ExecutionMode.CONCURRENT)
class CatalogFaultEpisodesTest {
  @Test
  void threeMembersKeepEveryConfirmedWrite(@TempDir Path root) throws IOException {
    CatalogFaultEpisodes.run(root, 3, List.of(CatalogFaultEpisodes.Fault.values()), new Random(1));
  }
}
