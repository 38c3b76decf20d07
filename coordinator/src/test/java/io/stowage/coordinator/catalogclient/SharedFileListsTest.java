package io.stowage.coordinator.catalogclient;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.ManifestPage;
import io.stowage.catalog.reply.ManifestPosition;
import io.stowage.catalog.reply.UnlistedFiles;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.FileSelection;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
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

  /** The keys share one long text here, so the heap is not really filled. */
  @Test
  void selectionsOfLongTextsEvictTheFirstList() {
    int characters = 1 << 20;
    var text = new Value.Text("x".repeat(characters));
    long selections = Runtime.getRuntime().maxMemory() / 8 / characters;
    var layout = new Layout(new TablePartitioning.Unpartitioned(1), List.of());
    var statistics = new TableStatistics(0, 0, 0, List.of());
    var table =
        new TableManifest(
            new Table("t", List.of(), layout, 1, 1, List.of(), statistics), List.of());
    var first = new ManifestPosition("t", "t", 1, List.of(), FileSelection.ALL, 0, 0, 0);
    var calls = new AtomicInteger();
    var lists =
        new SharedFileLists(
            new Catalog() {
              @Override
              @SuppressWarnings("unchecked")
              public <R> R call(CatalogRequest<R> request) {
                calls.incrementAndGet();
                return (R) Optional.of(new ManifestPage(table, Optional.empty(), 0));
              }
            });
    LongPredicate asksCatalog =
        n -> {
          int before = calls.get();
          var selection = FileSelection.of(List.of(text, new Value.Text("label " + n)));
          assertThat(lists.read(table, new UnlistedFiles(first, 0, Optional.empty()), selection))
              .isPresent();
          return calls.get() > before;
        };

    for (long n = 0; n <= selections; n++) {
      assertThat(asksCatalog.test(n)).isTrue();
    }

    assertThat(asksCatalog.test(selections)).as("the latest list is read again").isFalse();
    assertThat(asksCatalog.test(0)).as("the first list is read again").isTrue();
  }
}
