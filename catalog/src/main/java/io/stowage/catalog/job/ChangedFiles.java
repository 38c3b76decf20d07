package io.stowage.catalog.job;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import java.util.Collection;
import java.util.List;

/**
 * The parts of a {@link TableChange} that grow with the number of files. A commit with many is sent
 * in pages of these, since an entry of the log has a limit.
 *
 * @param written the new data files
 * @param named the table's files that the change keeps, replaces or drops
 */
public record ChangedFiles(
    List<DataFile> written, List<TableChange.ChangeRows.Deletion> deletions, List<FileId> named) {
  public static final ChangedFiles NONE = new ChangedFiles(List.of(), List.of(), List.of());

  public static ChangedFiles of(TableChange change) {
    return switch (change) {
      case TableChange.ChangeRows rows ->
          new ChangedFiles(rows.added().files(), rows.deletions(), rows.dropped());
      case TableChange.Rewrite rewrite ->
          new ChangedFiles(rewrite.files(), List.of(), rewrite.kept());
      case TableChange.Compact compact ->
          new ChangedFiles(compact.files(), List.of(), compact.replaced());
      case TableChange other -> new ChangedFiles(other.files(), List.of(), List.of());
    };
  }

  public static ChangedFiles concat(Collection<ChangedFiles> pages) {
    return new ChangedFiles(
        pages.stream().flatMap(page -> page.written.stream()).toList(),
        pages.stream().flatMap(page -> page.deletions.stream()).toList(),
        pages.stream().flatMap(page -> page.named.stream()).toList());
  }

  /** The change, with these files in place of its own. */
  public TableChange in(TableChange change) {
    return switch (change) {
      case TableChange.ChangeRows rows ->
          new TableChange.ChangeRows(
              (TableChange.Append) rows.added().withFiles(written),
              deletions,
              named,
              rows.uniqueKeys(),
              rows.privileges(),
              rows.recipe());
      case TableChange.Rewrite old ->
          new TableChange.Rewrite(
              old.layoutVersion(), old.dataVersion(), old.layout(), named, written);
      case TableChange.Compact old ->
          new TableChange.Compact(old.secondLayout(), named, written, old.erases(), old.regroups());
      case TableChange other -> other.withFiles(written);
    };
  }
}
