package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueMessageCodec.each;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldConstraints;
import io.stowage.model.table.FieldIdentity;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Recipe;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/** Tables, their statistics and their files, to and from messages. */
public final class TableMessageCodec {
  private TableMessageCodec() {}

  public static ModelProto.Field encode(Field field) {
    var message =
        ModelProto.Field.newBuilder()
            .setName(field.name())
            .setType(ValueMessageCodec.encode(field.type()))
            .setRequired(field.rules().required())
            .setFallback(ValueMessageCodec.encode(field.rules().fallback()));
    field
        .rules()
        .zonedDefault()
        .ifPresent(
            written ->
                message
                    .getZonedDefaultBuilder()
                    .setValue(ValueMessageCodec.encode(written.value()))
                    .setType(ValueMessageCodec.encode(written.type())));

    message.setNeverRounds(field.rules().neverRounds());
    field.rules().computedDefault().ifPresent(message::setComputedDefault);
    field.rules().fewestPlaces().ifPresent(message::setFewestPlaces);
    if (field.rules().rounded()
        != FieldConstraints.isUsuallyRounded(field.rules().fewestPlaces())) {
      message.setRounded(field.rules().rounded());
    }
    field
        .identity()
        .ifPresent(
            identity ->
                message
                    .getIdentityBuilder()
                    .setId(identity.id())
                    .setInitialValue(ValueMessageCodec.encode(identity.initialValue())));
    return message.build();
  }

  public static Field decode(ModelProto.Field message) {
    OptionalInt fewestPlaces =
        message.hasFewestPlaces() ? OptionalInt.of(message.getFewestPlaces()) : OptionalInt.empty();
    var rules =
        new FieldConstraints(
            message.getRequired(),
            message.hasFallback() ? ValueMessageCodec.decode(message.getFallback()) : Value.NULL,
            fewestPlaces,
            message.hasZonedDefault()
                ? Optional.of(
                    new FieldConstraints.ZonedDefault(
                        ValueMessageCodec.decode(message.getZonedDefault().getValue()),
                        ValueMessageCodec.decode(message.getZonedDefault().getType())))
                : Optional.empty(),
            message.hasRounded()
                ? message.getRounded()
                : FieldConstraints.isUsuallyRounded(fewestPlaces),
            message.getNeverRounds(),
            Optional.of(message.getComputedDefault()).filter(_ -> message.hasComputedDefault()));
    Optional<FieldIdentity> identity =
        message.hasIdentity()
            ? Optional.of(
                new FieldIdentity(
                    message.getIdentity().getId(),
                    ValueMessageCodec.decode(message.getIdentity().getInitialValue())))
            : Optional.empty();
    return new Field(message.getName(), typeOf(message), rules, identity);
  }

  /** Versions up to 5 stored a VARCHAR, a CHAR or a jsonb as a TEXT with these marks. */
  private static DataType typeOf(ModelProto.Field message) {
    if (message.getJsonb()) {
      return DataType.JSONB;
    }
    if (!message.hasLength() && !message.getPadded()) {
      return ValueMessageCodec.decode(message.getType());
    }
    boolean isLimited = message.hasLength() && message.getLength() != Integer.MAX_VALUE;
    return new CharacterType(
        message.getPadded(), isLimited ? OptionalInt.of(message.getLength()) : OptionalInt.empty());
  }

  public static ModelProto.FieldStatistics encode(FieldStatistics statistics) {
    var message =
        ModelProto.FieldStatistics.newBuilder()
            .setNulls(statistics.nulls())
            .setBytes(statistics.bytes())
            .setDistinct(statistics.distinct())
            .setEstimated(statistics.estimated())
            .setMin(ValueMessageCodec.encode(statistics.min()))
            .setMax(ValueMessageCodec.encode(statistics.max()));
    for (FieldStatistics.HeavyValue heavy : statistics.heavy()) {
      message
          .addHeavyBuilder()
          .setValue(ValueMessageCodec.encode(heavy.value()))
          .setRows(heavy.rows());
    }
    return message.build();
  }

  public static FieldStatistics decode(ModelProto.FieldStatistics message) {
    return new FieldStatistics(
        message.getNulls(),
        message.getBytes(),
        message.getDistinct(),
        ValueMessageCodec.decode(message.getMin()),
        ValueMessageCodec.decode(message.getMax()),
        each(
            message.getHeavyList(),
            heavy ->
                new FieldStatistics.HeavyValue(
                    ValueMessageCodec.decode(heavy.getValue()), heavy.getRows())),
        message.getEstimated());
  }

  public static ModelProto.TableStatistics encode(TableStatistics statistics) {
    return ModelProto.TableStatistics.newBuilder()
        .setRows(statistics.rows())
        .setLargestSliceRows(statistics.largestSliceRows())
        .setFiles(statistics.files())
        .addAllFields(each(statistics.fields(), TableMessageCodec::encode))
        .build();
  }

  public static TableStatistics decode(ModelProto.TableStatistics message) {
    return new TableStatistics(
        message.getRows(),
        message.getLargestSliceRows(),
        message.getFiles(),
        each(message.getFieldsList(), TableMessageCodec::decode));
  }

  public static ModelProto.Table encode(Table table) {
    var message = ModelProto.Table.newBuilder();
    table.recipe().map(TableMessageCodec::encode).ifPresent(message::setRecipe);
    return message
        .setName(table.name())
        .addAllFields(each(table.fields(), TableMessageCodec::encode))
        .setLayout(LayoutMessageCodec.encode(table.layout()))
        .setLayoutVersion(table.layoutVersion())
        .setDataVersion(table.dataVersion())
        .addAllUniqueKeys(
            each(
                table.uniqueKeys(),
                key -> ModelProto.UniqueKey.newBuilder().addAllFields(key).build()))
        .setStatistics(encode(table.statistics()))
        .addAllSecondLayouts(each(table.secondLayouts(), TableMessageCodec::encode))
        .addAllConstraints(each(table.constraints(), TableMessageCodec::encode))
        .setUnordered(table.unordered())
        .build();
  }

  public static Table decode(ModelProto.Table message) {
    return new Table(
        message.getName(),
        each(message.getFieldsList(), TableMessageCodec::decode),
        LayoutMessageCodec.decode(message.getLayout()),
        message.getLayoutVersion(),
        message.getDataVersion(),
        each(message.getUniqueKeysList(), key -> List.copyOf(key.getFieldsList())),
        decode(message.getStatistics()),
        each(message.getSecondLayoutsList(), TableMessageCodec::decode),
        each(message.getConstraintsList(), TableMessageCodec::decode),
        message.hasRecipe() ? Optional.of(decode(message.getRecipe())) : Optional.empty(),
        message.getUnordered());
  }

  private static ModelProto.Recipe encode(Recipe recipe) {
    return ModelProto.Recipe.newBuilder()
        .setFingerprint(recipe.fingerprint())
        .addAllBounds(recipe.bounds())
        .addAllInputs(
            each(
                recipe.inputs(),
                input ->
                    ModelProto.Recipe.Input.newBuilder()
                        .setLayoutVersion(input.layoutVersion())
                        .setDataVersion(input.dataVersion())
                        .build()))
        .build();
  }

  private static Recipe decode(ModelProto.Recipe message) {
    return new Recipe(
        message.getFingerprint(),
        message.getBoundsList(),
        each(
            message.getInputsList(),
            input -> new Recipe.Input(input.getLayoutVersion(), input.getDataVersion())));
  }

  public static ModelProto.TableConstraint encode(TableConstraint constraint) {
    var message = ModelProto.TableConstraint.newBuilder();
    constraint.condition().ifPresent(message::setCondition);
    if (!constraint.form().method().equals(TableConstraint.IndexForm.DEFAULT.method())) {
      message.setMethod(constraint.form().method());
    }
    for (List<DataType> types : constraint.formerTypes()) {
      message.addFormerTypesBuilder().addAllTypes(each(types, ValueMessageCodec::encode));
    }
    return message
        .setName(constraint.name())
        .setKind(ModelProto.TableConstraint.Kind.valueOf(constraint.kind().name()))
        .addAllFields(constraint.fields())
        .addAllKeys(constraint.keys())
        .setNullsEqual(constraint.nullsEqual())
        .setTimeZone(constraint.timeZone())
        .setReferences(constraint.references())
        .addAllIncluded(constraint.included())
        .addAllKeyOptions(constraint.form().keyOptions())
        .setInherited(constraint.inherited())
        .build();
  }

  public static TableConstraint decode(ModelProto.TableConstraint message) {
    return new TableConstraint(
        message.getName(),
        TableConstraint.Kind.valueOf(message.getKind().name()),
        message.getFieldsList(),
        message.getKeysList(),
        Optional.of(message.getCondition()).filter(_ -> message.hasCondition()),
        message.getNullsEqual(),
        message.getTimeZone(),
        message.getReferences(),
        message.getIncludedList(),
        new TableConstraint.IndexForm(
            message.hasMethod() ? message.getMethod() : TableConstraint.IndexForm.DEFAULT.method(),
            message.getKeyOptionsList()),
        each(
            message.getFormerTypesList(),
            former -> each(former.getTypesList(), ValueMessageCodec::decode)),
        message.getInherited());
  }

  public static ModelProto.SecondLayout encode(SecondLayout layout) {
    var message = ModelProto.SecondLayout.newBuilder();
    layout.join().map(StoredJoinMessageCodec::encode).ifPresent(message::setJoin);
    return message
        .setName(layout.name())
        .addAllFields(layout.fields())
        .setLayout(LayoutMessageCodec.encode(layout.layout()))
        .setVersion(layout.version())
        .setStatistics(encode(layout.statistics()))
        .addAllOmittedKeys(each(layout.omittedKeys(), ValueMessageCodec::encode))
        .setRemainderRows(layout.remainderRows())
        .setRemainderFiles(layout.remainderFiles())
        .setAutomatic(layout.automatic())
        .addAllStoredIds(layout.storedIds())
        .build();
  }

  public static SecondLayout decode(ModelProto.SecondLayout message) {
    return new SecondLayout(
        message.getName(),
        message.getFieldsList(),
        LayoutMessageCodec.decode(message.getLayout()),
        message.getVersion(),
        decode(message.getStatistics()),
        each(message.getOmittedKeysList(), ValueMessageCodec::decode),
        message.getRemainderRows(),
        message.getRemainderFiles(),
        message.getAutomatic(),
        message.getStoredIdsList(),
        message.hasJoin()
            ? Optional.of(StoredJoinMessageCodec.decode(message.getJoin()))
            : Optional.empty());
  }

  public static ModelProto.FileId encode(FileId id) {
    return ModelProto.FileId.newBuilder()
        .setAttempt(id.attempt())
        .setTask(id.task())
        .setSequence(id.sequence())
        .build();
  }

  public static FileId decode(ModelProto.FileId message) {
    return new FileId(message.getAttempt(), message.getTask(), message.getSequence());
  }

  public static ModelProto.DataFile encode(DataFile file) {
    var message = ModelProto.DataFile.newBuilder();
    file.subpartition().map(ValueMessageCodec::encode).ifPresent(message::setSubpartition);
    file.deletionVector().map(TableMessageCodec::encode).ifPresent(message::setDeletionVector);
    return message
        .setId(encode(file.id()))
        .setInterval(LayoutMessageCodec.encode(file.interval()))
        .setPartition(file.partition())
        .setRows(file.rows())
        .setSize(file.size())
        .setChecksum(file.checksum())
        .addAllHolders(each(file.holders(), WorkerId::name))
        .build();
  }

  public static DataFile decode(ModelProto.DataFile message) {
    return new DataFile(
        decode(message.getId()),
        LayoutMessageCodec.decode(message.getInterval()),
        message.getPartition(),
        message.getRows(),
        message.getSize(),
        message.getChecksum(),
        each(message.getHoldersList(), WorkerId::new),
        message.hasSubpartition()
            ? Optional.of(ValueMessageCodec.decode(message.getSubpartition()))
            : Optional.empty(),
        message.hasDeletionVector()
            ? Optional.of(decode(message.getDeletionVector()))
            : Optional.empty());
  }

  public static ModelProto.TableManifest encode(TableManifest manifest) {
    var message =
        ModelProto.TableManifest.newBuilder()
            .setTable(encode(manifest.table()))
            .addAllFiles(each(manifest.files(), TableMessageCodec::encode));
    manifest.layouts().forEach((name, layout) -> message.putLayouts(name, encode(layout)));
    return message.build();
  }

  public static TableManifest decode(ModelProto.TableManifest message) {
    Map<String, TableManifest.LayoutFiles> layouts = new HashMap<>();
    message.getLayoutsMap().forEach((name, layout) -> layouts.put(name, decode(layout)));
    return new TableManifest(
        decode(message.getTable()),
        each(message.getFilesList(), TableMessageCodec::decode),
        layouts);
  }

  private static ModelProto.TableManifest.LayoutFiles encode(TableManifest.LayoutFiles layout) {
    return ModelProto.TableManifest.LayoutFiles.newBuilder()
        .addAllFiles(each(layout.files(), TableMessageCodec::encode))
        .addAllRemainder(each(List.copyOf(layout.remainder()), TableMessageCodec::encode))
        .build();
  }

  private static TableManifest.LayoutFiles decode(ModelProto.TableManifest.LayoutFiles message) {
    return new TableManifest.LayoutFiles(
        each(message.getFilesList(), TableMessageCodec::decode),
        Set.copyOf(each(message.getRemainderList(), TableMessageCodec::decode)));
  }
}
