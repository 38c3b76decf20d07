package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.Publication;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.model.access.Privilege;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Gives the target of a COPY a state, as a {@link JobReceipt} has one for a table. That of a file
 * stands for its size and version, and that of a folder for the COPYs whose files are in it.
 */
public final class ExportStates {
  private ExportStates() {}

  /** The present state of what {@link JobReceipt#nameOfExport} has named. */
  public static String of(String name, List<UsableLocation> locations) {
    String url = CharMatcher.is('/').trimTrailingFrom(name.substring(JobReceipt.EXPORT.length()));
    return ExternalTableResolver.locationAmong(locations, url, Privilege.INSERT)
        .map(it -> CancellableIo.call(() -> read(ObjectStore.of(it), url, !name.endsWith("/"))))
        .orElse(JobReceipt.UNKNOWN);
  }

  /** The catalog does not know the present states of exports. */
  public static NightReply filledInto(
      NightReply.Timelines reply, Supplier<List<UsableLocation>> locations) {
    return new NightReply.Timelines(
        reply.timelines().stream()
            .map(
                it ->
                    JobReceipt.isExport(it.name())
                        ? new NightReply.NameTimeline(
                            it.name(), of(it.name(), locations.get()), it.writes())
                        : it)
            .toList());
  }

  /** The state that a publication has just left, if it is that of a COPY. */
  public static Optional<String> leftBy(
      Publication publication, Supplier<Optional<Location>> location) {
    return switch (publication) {
      case Publication.Folder folder -> Optional.of(digestOf(folder.id()));
      case Publication.SingleFile file when !file.ownVersion().isEmpty() ->
          Optional.of(digestOf(file.ownVersion()));
      case Publication.SingleFile file ->
          location
              .get()
              .map(it -> read(ObjectStore.of(it), file.url(), true))
              .filter(
                  state -> !state.equals(JobReceipt.UNKNOWN) && !state.equals(JobReceipt.ABSENT))
              .or(() -> Optional.of(JobReceipt.UNSEEN));
      case Publication.IcebergSnapshot _, Publication.IcebergRename _ -> Optional.empty();
    };
  }

  /** Throws if the COPY is a rerun that would replace somebody else's files. */
  static void requireDiscardable(
      ObjectStore store, SqlStatement.CopyToLocation copy, ReceiptRequest request) {
    String name = JobReceipt.nameOfExport(copy.url(), copy.isSingleFile());
    if (!request.mayDiscardAnyStateOf(name)) {
      request.requireDiscardable(name, stateAt(store, copy.url(), copy.isSingleFile()));
    }
  }

  private static String read(ObjectStore store, String url, boolean isSingleFile) {
    try {
      return stateAt(store, url, isSingleFile);
    } catch (StowageException _) {
      return JobReceipt.UNKNOWN;
    }
  }

  static String stateAt(ObjectStore store, String url, boolean isSingleFile) {
    return digestOf(
        isSingleFile
            ? FilePublication.readVersion(store, url)
            : String.join(" ", new CopyFolder(store, url).partIds()));
  }

  private static String digestOf(String version) {
    return version.isEmpty()
        ? JobReceipt.ABSENT
        : Long.toHexString(Hashing.murmur3_128().hashString(version, UTF_8).asLong());
  }
}
