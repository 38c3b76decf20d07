package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueMessageCodec.each;
import static io.stowage.protocol.wire.ValueMessageCodec.missing;

import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.FileBucket;
import io.stowage.model.external.IcebergDeleteFile;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.external.TextConventions;
import io.stowage.model.external.ValueConvention;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.type.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/** What tasks read and write outside the cluster, to and from messages. */
final class ExternalMessageCodec {
  private ExternalMessageCodec() {}

  static ExternalProto.ExternalInput encode(TaskInput.External input) {
    return ExternalProto.ExternalInput.newBuilder()
        .setSource(encode(input.source()))
        .addAllSplits(each(input.splits(), ExternalMessageCodec::encode))
        .build();
  }

  static TaskInput.External decode(ExternalProto.ExternalInput message) {
    return new TaskInput.External(
        decode(message.getSource()), each(message.getSplitsList(), ExternalMessageCodec::decode));
  }

  static ExternalProto.ExternalOutput encode(ExternalOutput output) {
    return ExternalProto.ExternalOutput.newBuilder()
        .setTarget(encode(output.target()))
        .setUrlPrefix(output.urlPrefix())
        .setSuffix(output.suffix())
        .setSingleFile(output.singleFile())
        .setFirstLine(output.firstLine())
        .addAllPartitionColumns(output.partitionColumns())
        .build();
  }

  static ExternalOutput decode(ExternalProto.ExternalOutput message) {
    return new ExternalOutput(
        decode(message.getTarget()),
        message.getUrlPrefix(),
        message.getSuffix(),
        message.getSingleFile(),
        message.getFirstLine(),
        message.getPartitionColumnsList());
  }

  static ExternalProto.WrittenObject encode(WrittenObject object) {
    return ExternalProto.WrittenObject.newBuilder()
        .setUrl(object.url())
        .setToken(object.token())
        .setSize(object.size())
        .setRows(object.rows())
        .addAllFields(each(object.fields(), TableMessageCodec::encode))
        .addAllPartitionSamples(each(object.partitionSamples(), ValueMessageCodec::encode))
        .build();
  }

  static WrittenObject decode(ExternalProto.WrittenObject message) {
    return new WrittenObject(
        message.getUrl(),
        message.getToken(),
        message.getSize(),
        message.getRows(),
        each(message.getFieldsList(), TableMessageCodec::decode),
        each(message.getPartitionSamplesList(), ValueMessageCodec::decode));
  }

  private static ExternalProto.ExternalSource encode(ExternalSource source) {
    var message =
        ExternalProto.ExternalSource.newBuilder()
            .addAllColumns(each(source.columns(), ExternalMessageCodec::encode))
            .setSampled(source.sampled())
            .setIsOfCopy(source.isOfCopy())
            .addAllStoredNames(source.storedNames());
    message
        .setDelimiters(source.conventions().delimiters())
        .setTimeZone(source.conventions().timeZone());
    source.conventions().byColumn().forEach((name, it) -> message.putConventions(name, it.name()));
    message
        .getLocationBuilder()
        .setName(source.location().name())
        .setUrl(source.location().url())
        .putAllOptions(source.location().options());
    switch (source.format()) {
      case ExternalFileFormat.JsonLines _ -> message.setJsonLines(true);
      case ExternalFileFormat.PostgresRows rows ->
          message
              .getPostgresRowsBuilder()
              .setSnapshot(rows.snapshot())
              .setSettings(rows.settings())
              .setCheck(rows.check())
              .setCallsFunctions(rows.callsFunctions())
              .addAllInstants(rows.instants());
      case ExternalFileFormat.Parquet _ -> message.setParquet(true);
      case CsvReadOptions csv -> message.getCsvReadOptionsBuilder().putAllGiven(csv.given());
      case ExternalFileFormat.Csv csv ->
          message
              .getCsvBuilder()
              .setDelimiter(csv.delimiter())
              .setQuote(csv.quote())
              .setEscape(csv.escape())
              .setNullText(csv.nullText())
              .setHeader(csv.header());
    }
    return message.build();
  }

  private static ExternalSource decode(ExternalProto.ExternalSource message) {
    ExternalProto.Location location = message.getLocation();
    ExternalProto.ExternalSource.Csv csv = message.getCsv();
    ExternalProto.ExternalSource.PostgresRows rows = message.getPostgresRows();
    Map<String, ValueConvention> conventions = new HashMap<>();
    message
        .getConventionsMap()
        .forEach((name, it) -> conventions.put(name, ValueConvention.valueOf(it)));
    return new ExternalSource(
        new Location(location.getName(), location.getUrl(), location.getOptionsMap()),
        switch (message.getFormatCase()) {
          case JSON_LINES -> ExternalFileFormat.JSON_LINES;
          case POSTGRES_ROWS ->
              new ExternalFileFormat.PostgresRows(
                  rows.getSnapshot(),
                  rows.getSettings(),
                  rows.getCheck(),
                  rows.getCallsFunctions(),
                  rows.getInstantsList());
          case PARQUET -> ExternalFileFormat.PARQUET;
          case CSV_READ_OPTIONS -> new CsvReadOptions(message.getCsvReadOptions().getGivenMap());
          case CSV ->
              new ExternalFileFormat.Csv(
                  (char) csv.getDelimiter(),
                  (char) csv.getQuote(),
                  (char) csv.getEscape(),
                  csv.getNullText(),
                  csv.getHeader());
          case FORMAT_NOT_SET -> throw missing("file format");
        },
        each(message.getColumnsList(), ExternalMessageCodec::decode),
        message.getStoredNamesList(),
        new TextConventions(conventions, message.getDelimiters(), message.getTimeZone()),
        message.getSampled(),
        message.getIsOfCopy());
  }

  private static ExternalProto.ExternalColumn encode(ExternalColumn column) {
    var message =
        ExternalProto.ExternalColumn.newBuilder()
            .setName(column.name())
            .setType(ValueMessageCodec.encode(column.type()))
            .setGuessed(column.guessed())
            .setUnrounded(column.unrounded())
            .addAllMappedNames(column.iceberg().mappedNames())
            .setInitialValue(ValueMessageCodec.encode(column.iceberg().initialValue()))
            .setInstant(column.iceberg().instant());
    column.fieldId().ifPresent(message::setFieldId);
    column
        .iceberg()
        .parts()
        .forEach(
            part ->
                message
                    .addPartsBuilder()
                    .setId(part.id())
                    .setParentId(part.parentId())
                    .setIsDouble(part.isDouble())
                    .setName(part.name())
                    .addAllMappedNames(part.mappedNames()));

    return message.build();
  }

  private static ExternalColumn decode(ExternalProto.ExternalColumn message) {
    return new ExternalColumn(
        message.getName(),
        ValueMessageCodec.decode(message.getType()),
        message.hasFieldId() ? OptionalInt.of(message.getFieldId()) : OptionalInt.empty(),
        message.getGuessed(),
        message.getUnrounded(),
        new ExternalColumn.IcebergDetails(
            message.getMappedNamesList(),
            ValueMessageCodec.decode(message.getInitialValue()),
            message.getInstant(),
            ValueMessageCodec.each(
                message.getPartsList(),
                part ->
                    new ExternalColumn.StructField(
                        part.getId(),
                        part.getParentId(),
                        part.getName(),
                        List.copyOf(part.getMappedNamesList()),
                        part.getIsDouble()))));
  }

  private static ExternalProto.ExternalSplit encode(ExternalSplit split) {
    return ExternalProto.ExternalSplit.newBuilder()
        .setFile(encode(split.file()))
        .setOffset(split.offset())
        .setLength(split.length())
        .build();
  }

  private static ExternalSplit decode(ExternalProto.ExternalSplit message) {
    return new ExternalSplit(decode(message.getFile()), message.getOffset(), message.getLength());
  }

  private static ExternalProto.ExternalFile encode(ExternalFile file) {
    var message =
        ExternalProto.ExternalFile.newBuilder()
            .setObject(encode(file.object()))
            .setRows(file.rows())
            .setSplittable(file.splittable())
            .addAllDeletes(each(file.deletes(), ExternalMessageCodec::encode));
    file.bucket()
        .ifPresent(
            claim ->
                message
                    .getBucketBuilder()
                    .setField(claim.field())
                    .setBucket(claim.bucket())
                    .setBuckets(claim.buckets()));
    file.constants()
        .forEach((field, value) -> message.putConstants(field, ValueMessageCodec.encode(value)));
    return message.build();
  }

  private static ExternalFile decode(ExternalProto.ExternalFile message) {
    Map<Integer, Value> constants = new HashMap<>();
    message
        .getConstantsMap()
        .forEach((field, value) -> constants.put(field, ValueMessageCodec.decode(value)));
    return new ExternalFile(
        decode(message.getObject()),
        message.getRows(),
        constants,
        message.getSplittable(),
        Optional.of(message.getBucket())
            .filter(_ -> message.hasBucket())
            .map(claim -> new FileBucket(claim.getField(), claim.getBucket(), claim.getBuckets())),
        each(message.getDeletesList(), ExternalMessageCodec::decode));
  }

  private static ExternalProto.IcebergDeleteFile encode(IcebergDeleteFile file) {
    var message = ExternalProto.IcebergDeleteFile.newBuilder().setObject(encode(file.object()));
    switch (file) {
      case IcebergDeleteFile.Positions listed -> message.setPositionsOf(listed.dataFilePath());
      case IcebergDeleteFile.PositionBitmap bitmap ->
          message.getPositionBitmapBuilder().setOffset(bitmap.offset()).setLength(bitmap.length());
      case IcebergDeleteFile.Keys keys ->
          message
              .getKeysBuilder()
              .addAllColumns(each(keys.columns(), ExternalMessageCodec::encode));
    }
    return message.build();
  }

  private static IcebergDeleteFile decode(ExternalProto.IcebergDeleteFile message) {
    StoredObject object = decode(message.getObject());
    return switch (message.getKindCase()) {
      case POSITIONS_OF -> new IcebergDeleteFile.Positions(object, message.getPositionsOf());
      case POSITION_BITMAP ->
          new IcebergDeleteFile.PositionBitmap(
              object,
              message.getPositionBitmap().getOffset(),
              message.getPositionBitmap().getLength());
      case KEYS ->
          new IcebergDeleteFile.Keys(
              object, each(message.getKeys().getColumnsList(), ExternalMessageCodec::decode));
      case KIND_NOT_SET -> throw missing("kind of delete file");
    };
  }

  private static ExternalProto.StoredObject encode(StoredObject object) {
    return ExternalProto.StoredObject.newBuilder()
        .setUrl(object.url())
        .setSize(object.size())
        .setVersion(object.version())
        .build();
  }

  private static StoredObject decode(ExternalProto.StoredObject message) {
    return new StoredObject(message.getUrl(), message.getSize(), message.getVersion());
  }
}
