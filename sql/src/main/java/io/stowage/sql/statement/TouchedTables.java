package io.stowage.sql.statement;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says for every kind of statement which table it writes, and which it reads. */
final class TouchedTables {
  private TouchedTables() {}

  static Optional<String> written(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.CreateTable create -> Optional.of(create.table());
      case SqlStatement.CreateTableAs create -> Optional.of(create.table());
      case SqlStatement.CreateTableFrom create -> create.definition().writes();
      case SqlStatement.Insert insert -> Optional.of(insert.table());
      case SqlStatement.ChangeRows change -> Optional.of(change.table());
      case SqlStatement.Truncate truncate -> Optional.of(truncate.table());
      case SqlStatement.Several several -> several.parts().getFirst().writes();
      case SqlStatement.ChangeIndex change -> Optional.of(change.index());
      case SqlStatement.CopyIn copy -> Optional.of(copy.table());
      case SqlStatement.CopyFromFiles copy -> Optional.of(copy.table());
      case SqlStatement.DropTable drop -> Optional.of(drop.table());
      case SqlStatement.CreateView create -> Optional.of(create.view());
      case SqlStatement.ChangeSchema change -> change.command().objects().stream().findFirst();
      case SqlStatement.Savepoint _ -> Optional.empty();
      case SqlStatement.SetLayout alter -> Optional.of(alter.table());
      case SqlStatement.AlterColumns alter -> Optional.of(alter.table());
      case SqlStatement.SplitLargePartitions alter -> Optional.of(alter.table());
      case SqlStatement.ReplaceSubpartition alter -> Optional.of(alter.table());
      case SqlStatement.SplitPartition alter -> Optional.of(alter.table());
      case SqlStatement.Regroup alter -> Optional.of(alter.table());
      case SqlStatement.CompactTable alter -> Optional.of(alter.table());
      case SqlStatement.ChangeSecondLayout alter -> Optional.of(alter.table());
      case SqlStatement.CopyToLocation _, SqlStatement.WriteToIceberg _ -> Optional.empty();
      case SqlStatement.Explain explain ->
          explain.analyze() ? explain.statement().writes() : Optional.empty();
      case SqlStatement.Select _,
          SqlStatement.CopyOut _,
          SqlStatement.SetSetting _,
          SqlStatement.ResetSetting _,
          SqlStatement.ShowSetting _,
          SqlStatement.CallNight _ ->
          Optional.empty();
      case SqlStatement.Administer _,
          SqlStatement.Begin _,
          SqlStatement.Commit _,
          SqlStatement.Rollback _,
          SqlStatement.OnConnection _,
          SqlStatement.Empty _ ->
          Optional.empty();
    };
  }

  static Set<String> read(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.Select select -> select.query().tables();
      case SqlStatement.CreateTableAs create -> create.query().tables();
      case SqlStatement.Insert insert -> insert.query().tables();
      case SqlStatement.CopyOut copy -> copy.query().tables();
      case SqlStatement.ChangeRows change ->
          Stream.concat(Stream.of(change.table()), change.body().parsed().tables().stream())
              .collect(Collectors.toCollection(TreeSet::new));
      case SqlStatement.Truncate _, SqlStatement.Several _, SqlStatement.ChangeIndex _ -> Set.of();
      case SqlStatement.CreateTable create ->
          create.elements().likes().stream()
              .map(TableElements.Like::table)
              .collect(Collectors.toSet());
      case SqlStatement.CopyToLocation copy -> copy.query().tables();
      case SqlStatement.CreateView create ->
          create
              .function()
              .<Set<String>>map(function -> new TreeSet<>(function.references().values()))
              .orElseGet(create.query()::tables);
      case SqlStatement.ChangeSchema change ->
          change.command().reads().map(Set::of).orElse(Set.of());
      case SqlStatement.Savepoint _ -> Set.of();
      case SqlStatement.WriteToIceberg iceberg -> iceberg.write().reads();
      case SqlStatement.SetLayout alter -> Set.of(alter.table());
      case SqlStatement.AlterColumns alter ->
          alter.changesTypes() ? Set.of(alter.table()) : Set.of();
      case SqlStatement.SplitLargePartitions alter -> Set.of(alter.table());
      case SqlStatement.ReplaceSubpartition alter ->
          Sets.union(
              Set.of(alter.table()),
              alter.newRows().map(SqlStatement.Insert::reads).orElse(Set.of()));
      case SqlStatement.SplitPartition alter -> Set.of(alter.table());
      case SqlStatement.Regroup alter ->
          Set.copyOf(List.of(alter.table(), alter.partner().orElse(alter.table())));
      case SqlStatement.CompactTable alter -> Set.of(alter.table());
      case SqlStatement.AddLayout add when add.join().isPresent() ->
          Set.copyOf(List.of(add.table(), add.join().get().partner()));
      case SqlStatement.ChangeSecondLayout alter -> Set.of(alter.table());
      case SqlStatement.Explain explain -> explain.statement().reads();
      case SqlStatement.CreateTableFrom _,
          SqlStatement.CopyIn _,
          SqlStatement.CopyFromFiles _,
          SqlStatement.DropTable _ ->
          Set.of();
      case SqlStatement.Administer _, SqlStatement.SetSetting _, SqlStatement.ResetSetting _ ->
          Set.of();
      case SqlStatement.ShowSetting _,
          SqlStatement.CallNight _,
          SqlStatement.Begin _,
          SqlStatement.Commit _,
          SqlStatement.Rollback _,
          SqlStatement.OnConnection _,
          SqlStatement.Empty _ ->
          Set.of();
    };
  }
}
