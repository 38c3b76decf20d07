package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.codec.CatalogRequestCodec;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRead;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileDigests;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/**
 * A catalog that checks, on every request of every test, what replication relies on: requests and
 * replies survive encoding, a replica loaded from a snapshot answers and ends up the same, and a
 * command sent twice changes nothing more.
 */
final class ReplayCheckingCatalog implements Catalog {
  CatalogState state = new CatalogState();
  long now = 1_000;
  long capacity = 1L << 30;

  /** How far the members' clocks disagree. */
  long doubt;

  @Override
  public <R> R call(CatalogRequest<R> request) {
    return request instanceof CatalogCommand<R> command
        ? state.propose(command, CommandLog.of(each -> Optional.of(checked(each)))).orElseThrow()
        : checked(request);
  }

  @SuppressWarnings("unchecked")
  private <R> R checked(CatalogRequest<R> original) {
    CatalogRequest<R> request =
        (CatalogRequest<R>) CatalogRequestCodec.decode(CatalogRequestCodec.encode(original));
    assertThat(request).isEqualTo(original);
    CatalogState replica = new CatalogState(reloaded(state.image()));
    R reply = run(state, request);
    assertThat(run(replica, request)).isEqualTo(reply);
    if (request instanceof CatalogCommand) {
      checkDigests();
    }
    byte[] after = bytes(state.image());
    assertThat(bytes(replica.image())).as("a replica's state").isEqualTo(after);
    R again = run(state, request);
    assertThat(bytes(state.image())).as("the state after a repeat").isEqualTo(after);
    if (!(request instanceof ReplicaCatalogCommand || request instanceof HistoryCatalogCommand)) {
      assertThat(again).isEqualTo(reply);
    }
    assertThat(
            CatalogRequestCodec.decodeReply(
                request, CatalogRequestCodec.encodeReply(request, reply)))
        .isEqualTo(reply);
    return reply;
  }

  /** The digests that are kept up as holders change must be those of the live files. */
  private void checkDigests() {
    Multimap<WorkerId, FileId> held = ArrayListMultimap.create();
    List<DataFile> page =
        state.isTrusted()
            ? state.read(new CatalogQuery.ListLiveFiles(Optional.empty()))
            : List.of();
    while (!page.isEmpty()) {
      page.forEach(file -> file.holders().forEach(holder -> held.put(holder, file.id())));
      page = state.read(new CatalogQuery.ListLiveFiles(Optional.of(page.getLast().id())));
    }
    assertThat(state.image().tableHistory.holdings().digests())
        .containsAllEntriesOf(
            Maps.transformValues(held.asMap(), files -> FileDigests.of(files).toList()));
  }

  private <R> R run(CatalogState on, CatalogRequest<R> request) {
    return switch (request) {
      case CatalogCommand<R> command ->
          on.apply(command, new CatalogTime(now, now - doubt, now + doubt), capacity);
      case CatalogRead<R> query -> on.read(query);
    };
  }

  private static CatalogImage reloaded(CatalogImage image) {
    try {
      return CatalogImage.readFrom(new ByteArrayInputStream(bytes(image)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] bytes(CatalogImage image) {
    try (var out = new ByteArrayOutputStream()) {
      image.writeTo(out);
      return out.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
