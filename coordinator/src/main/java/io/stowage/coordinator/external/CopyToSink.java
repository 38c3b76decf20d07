package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.columns.vector.Batch;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.WrittenObject;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.storage.external.ExternalFileWriter;
import io.stowage.storage.external.FolderMarkers;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import io.stowage.storage.objectstore.PendingObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Publishes the output of {@code COPY ... TO 'url'}. Tasks write files that nobody can see, so a
 * task that fails or is run twice leaves nothing visible. A single file then appears in one step. A
 * folder cannot, and goes through these states:
 *
 * <pre>
 *   _INCOMPLETE                       created only if absent, so it also excludes other writers
 *   _INCOMPLETE, part-...             the files appear, and any that they replace go
 *   _INCOMPLETE, part-..., _SUCCESS
 *   part-..., _SUCCESS
 * </pre>
 *
 * Stowage refuses to read a folder with {@code _INCOMPLETE}, and other systems wait for {@code
 * _SUCCESS}. Both markers name their job, so that a coordinator which takes the job over may
 * replace what an earlier attempt left.
 */
public final class CopyToSink implements ExternalSink {
  private static final String SUCCESS = "_SUCCESS";
  private static final int LONGEST_MARKER = 1024;
  private static final Pattern PART = Pattern.compile("part-\\p{XDigit}{12}-\\d+-\\d+\\.[a-z.]+");

  private final SqlStatement.CopyToLocation copy;
  private final ExternalSource target;
  private final String firstLine;
  private final String job;
  private final ObjectStore store;
  private final String url;

  /** Tells this attempt's files from those of any other. */
  private final String id = UUID.randomUUID().toString().substring(24);

  /**
   * Fails at once if the folder is taken.
   *
   * @param firstLine the header of CSV files, or nothing
   * @param job a text that all attempts of the job share
   */
  public CopyToSink(
      SqlStatement.CopyToLocation copy, ExternalSource target, String firstLine, String job) {
    this.copy = copy;
    this.target = target;
    this.firstLine = firstLine;
    this.job = job;
    this.store = ObjectStore.of(target.location());
    this.url = copy.url();
    if (!copy.isSingleFile()) {
      if (marker(FolderMarkers.INCOMPLETE).filter(text -> !mayReplace(text)).isPresent()) {
        throw unfinished();
      }
      var _ = filesToReplace(marker(FolderMarkers.INCOMPLETE));
    }
  }

  @Override
  public ExternalOutput outputOf(int task) {
    return copy.isSingleFile()
        ? new ExternalOutput(target, url, "", true, firstLine)
        : new ExternalOutput(
            target, "%s%05d".formatted(partPrefix(id), task), copy.suffix(), false, firstLine);
  }

  /** It is not interrupted, since stopping halfway would leave the folder unreadable. */
  @Override
  public void commit(List<WrittenObject> written) {
    Uninterrupted.run(
        () -> {
          List<WrittenObject> objects = written.isEmpty() ? emptyFile() : written;
          if (copy.isSingleFile()) {
            WrittenObject only = com.google.common.collect.Iterables.getOnlyElement(objects);
            store.publish(only.url(), only.token());
          } else {
            publishFolder(objects);
          }
        });
  }

  /** A reader needs a file to learn the columns from. */
  private List<WrittenObject> emptyFile() {
    try (var writer = new ExternalFileWriter(outputOf(0), ExternalFileWriter.CsvEncoder.NONE)) {
      writer.write(Batch.allNull(target.columns().stream().map(ExternalColumn::type).toList(), 0));
      return writer.finish();
    }
  }

  /**
   * An attempt may be paused anywhere here while another takes over. That one first discards this
   * one's pending files, so they cannot appear later. And this one deletes only files that it saw
   * while the marker was still its own, and only after all its own have appeared.
   */
  private void publishFolder(List<WrittenObject> objects) {
    Optional<String> inherited = claimFolder();
    Optional<String> success = Optional.empty();
    List<String> replaced;
    try {
      replaced = filesToReplace(inherited);
      success = marker(SUCCESS);
      requireClaim();
      store.delete(url + "/" + SUCCESS);
      ConcurrentFileActions.forEach(objects, object -> store.publish(object.url(), object.token()));
      requireClaim();
    } catch (RuntimeException e) {
      rollBack(objects, inherited.isEmpty(), success);
      throw e;
    }
    ConcurrentFileActions.forEach(replaced, store::delete);
    store.putIfAbsent(url + "/" + SUCCESS, markerText().getBytes(UTF_8));
    store.delete(url + "/" + FolderMarkers.INCOMPLETE);
  }

  /** Creates the marker, and returns the text of the one that it replaces. */
  private Optional<String> claimFolder() {
    String marker = url + "/" + FolderMarkers.INCOMPLETE;
    Optional<String> earlier = marker(FolderMarkers.INCOMPLETE).filter(this::mayReplace);
    if (earlier.isPresent()) {
      store.discardPending(
          partPrefix(earlier.get().lines().findFirst().orElse("").replace("/", "")));
      PendingObject replacement = store.create(marker);
      try (replacement) {
        replacement.write(ByteBuffer.wrap(markerText().getBytes(UTF_8)));
        store.publish(marker, replacement.finish());
      }
    } else if (!store.putIfAbsent(marker, markerText().getBytes(UTF_8)) && !holdsClaim()) {
      throw unfinished();
    }
    return earlier;
  }

  private boolean holdsClaim() {
    return marker(FolderMarkers.INCOMPLETE).equals(Optional.of(markerText()));
  }

  private void requireClaim() {
    if (!holdsClaim()) {
      throw new StowageException(
          SqlState.OBJECT_IN_USE, "another COPY has taken over the folder " + url);
    }
  }

  /** If this fails too, the marker stays, and the folder is seen to be incomplete. */
  private void rollBack(List<WrittenObject> objects, boolean wasSound, Optional<String> success) {
    ConcurrentFileActions.forEach(objects, object -> store.delete(object.url()));
    if (wasSound && holdsClaim()) {
      success.ifPresent(text -> store.putIfAbsent(url + "/" + SUCCESS, text.getBytes(UTF_8)));
      store.delete(url + "/" + FolderMarkers.INCOMPLETE);
    }
  }

  /** The files that are in the folder. Only those of an earlier COPY are ever replaced. */
  private List<String> filesToReplace(Optional<String> unfinished) {
    if (store.find(url).isPresent()) {
      throw new StowageException(
          SqlState.DUPLICATE_OBJECT,
          "%s is a file; name a folder, or a file that ends in %s".formatted(url, copy.suffix()));
    }
    boolean mayReplace =
        copy.overwrite()
            || unfinished.or(() -> marker(SUCCESS)).filter(this::mayReplace).isPresent();
    List<String> files = new ArrayList<>();
    store.list(
        url + "/",
        file -> {
          String path = file.url().substring(url.length() + 1);
          if (Stream.of(path.split("/", -1)).anyMatch(ExternalUrls::isHidden)) {
            return;
          }
          if (!mayReplace || !PART.matcher(path).matches()) {
            throw new StowageException(
                SqlState.DUPLICATE_OBJECT,
                "the folder %s already has the file %s; %s"
                    .formatted(
                        url,
                        path,
                        PART.matcher(path).matches()
                            ? "name an empty folder, or add the option OVERWRITE"
                            : "name an empty folder, since COPY replaces only files that it wrote"));
          }
          files.add(file.url());
        });
    return files;
  }

  private boolean mayReplace(String marker) {
    return copy.overwrite() || marker.lines().anyMatch(job::equals);
  }

  private String markerText() {
    return id + "\n" + job;
  }

  private Optional<String> marker(String name) {
    return store
        .find(url + "/" + name)
        .map(
            found -> {
              try (ObjectReader reader = store.open(found)) {
                return new String(
                    reader.read(0, (int) Math.min(found.size(), LONGEST_MARKER)), UTF_8);
              }
            });
  }

  private StowageException unfinished() {
    return new StowageException(
        SqlState.OBJECT_IN_USE,
        "another COPY into %s is finishing, or died while it was; name another folder, or add the option OVERWRITE"
            .formatted(url));
  }

  private String partPrefix(String attempt) {
    return url + "/part-" + attempt + "-";
  }

  @Override
  public void discardPending() {
    ConcurrentFileActions.cleanUp(
        () -> store.discardPending(copy.isSingleFile() ? url : partPrefix(id)));
  }
}
