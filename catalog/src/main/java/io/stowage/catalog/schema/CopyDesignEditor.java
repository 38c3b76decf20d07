package io.stowage.catalog.schema;

import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.table.VersionSplicer;
import io.stowage.model.table.Field;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives a transaction's copy of a table some parts of the design that the published one has. */
public record CopyDesignEditor(PrivateCopyEditor copies, String name) {
  public boolean isCopyOfPublishedTable() {
    return tables().table(names().keyOf(name)).isPresent()
        && tables().table(publishedKey()).isPresent();
  }

  public boolean hasPublishedColumns() {
    return isCopyOfPublishedTable() && columnsOf(own()).equals(columnsOf(published()));
  }

  public boolean hasPublishedLayout() {
    return own().layout().equals(published().layout());
  }

  /**
   * Whether the published table has a second layout of one of these names, and the copy has not.
   */
  public boolean lacksAnyOf(Set<String> layouts) {
    return layouts.stream()
        .anyMatch(
            it ->
                published().findSecondLayout(it).isPresent()
                    && own().findSecondLayout(it).isEmpty());
  }

  /** The copy keeps its constraints and second layouts. It must have the published columns. */
  public void emptyInPublishedLayout() {
    Table own = own();
    TableVersion published = tables().versionsOf(publishedKey()).current().orElseThrow();
    put(
        new VersionSplicer(tables()).withFiles(published, List.of(), List.of(), nextNumber()),
        declaredLayoutsOf(own).toList());
    names()
        .objects()
        .accessControl()
        .bounds()
        .copyKeeperOfBounds(publishedKey(), names().keyOf(name));
    setConstraints(own.constraints());
  }

  /** Those that the copy gains have no files until they are refreshed. */
  public void takePublishedSecondLayouts(Set<String> layouts) {
    List<SecondLayout> wanted =
        Stream.concat(
                declaredLayoutsOf(own()).filter(it -> !layouts.contains(it.name())),
                declaredLayoutsOf(published()).filter(it -> layouts.contains(it.name())))
            .sorted(Comparator.comparing(SecondLayout::name))
            .toList();
    if (!designsOf(wanted.stream()).equals(designsOf(declaredLayoutsOf(own())))) {
      put(copies.current(name).orElseThrow().version(), wanted);
    }
  }

  public void dropSecondLayouts(Set<String> layouts) {
    for (SecondLayout layout : own().secondLayouts()) {
      if (layouts.contains(layout.name())) {
        apply(new TableChange.DropLayout(layout.name()));
      }
    }
  }

  /** An index finds its columns by name, and goes with any that the copy lacks. */
  public void takePublishedIndexes(Set<String> indexes) {
    setConstraints(
        Stream.concat(
                own().constraints().stream().filter(it -> !isIndexAmong(indexes, it)),
                published().constraintsFor(own().fields()).stream()
                    .filter(it -> isIndexAmong(indexes, it))
                    .map(it -> it.asInherited(isInheritedByPublished(it))))
            .toList());
  }

  private static boolean isIndexAmong(Set<String> indexes, TableConstraint constraint) {
    return constraint.kind() == TableConstraint.Kind.INDEX && indexes.contains(constraint.name());
  }

  private boolean isInheritedByPublished(TableConstraint index) {
    return published().plainIndexes().stream()
        .anyMatch(it -> it.name().equals(index.name()) && it.inherited());
  }

  private void setConstraints(List<TableConstraint> constraints) {
    Table own = own();
    if (Set.copyOf(constraints).equals(Set.copyOf(own.constraints()))) {
      return;
    }
    apply(
        new TableChange.AlterFields(
            own.layoutVersion(), Field.identified(own.fields()), false, constraints, List.of()));
  }

  private void apply(TableChange change) {
    String key = names().keyOf(name);
    long number = nextNumber();
    tables()
        .publishChange(
            key, tables().nextVersions().withChange(key, number, change, number).orElseThrow());
  }

  private void put(TableVersion version, List<SecondLayout> layouts) {
    copies.putRows(
        name,
        version.republished(name, nextNumber()).withEmptyLayouts(layouts),
        List.of(copies.current(name).orElseThrow()));
  }

  private static Stream<SecondLayout> declaredLayoutsOf(Table table) {
    return table.secondLayouts().stream().filter(it -> !it.automatic());
  }

  private static Set<List<?>> designsOf(Stream<SecondLayout> layouts) {
    return layouts
        .map(it -> List.of(it.name(), it.fields(), it.layout()))
        .collect(Collectors.toSet());
  }

  private static List<Field> columnsOf(Table table) {
    return table.fields().stream().map(field -> field.withIdentity(Optional.empty())).toList();
  }

  private Table own() {
    return tables().table(names().keyOf(name)).orElseThrow();
  }

  private Table published() {
    return tables().table(publishedKey()).orElseThrow();
  }

  private String publishedKey() {
    return StorageKeys.of(0, names().idOf(name));
  }

  private long nextNumber() {
    return names().objects().sequence().getAsLong();
  }

  private TableMetadataStore tables() {
    return names().objects().tables();
  }

  private Namespace names() {
    return copies.names();
  }
}
