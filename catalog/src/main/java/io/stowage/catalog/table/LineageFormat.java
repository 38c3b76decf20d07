package io.stowage.catalog.table;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.wire.LayoutWire;
import io.stowage.protocol.wire.ModelProto;
import io.stowage.protocol.wire.TableWire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Tables in a snapshot. A scheme or a list of holders is written where it is first met, and by
 * number from then on.
 */
public final class LineageFormat {
  private LineageFormat() {}

  public static void write(Map<String, Lineage> lineages, CodedOutputStream out)
      throws IOException {
    Writer writer = new Writer(out);
    out.writeUInt32NoTag(lineages.size());
    for (Lineage lineage : lineages.values()) {
      writer.lineage(lineage);
    }
  }

  public static Map<String, Lineage> read(CodedInputStream in) throws IOException {
    Reader reader = new Reader(in);
    Map<String, Lineage> lineages = new TreeMap<>();
    for (int left = in.readUInt32(); left > 0; left--) {
      in.resetSizeCounter();
      Lineage lineage = reader.lineage();
      lineages.put(lineage.versions().getFirst().table().name(), lineage);
    }
    return lineages;
  }

  private static final class Writer {
    private final CodedOutputStream out;
    private final IdentityHashMap<Scheme, Integer> schemes = new IdentityHashMap<>();
    private final IdentityHashMap<List<WorkerId>, Integer> holderLists = new IdentityHashMap<>();

    Writer(CodedOutputStream out) {
      this.out = out;
    }

    void lineage(Lineage lineage) throws IOException {
      out.writeBoolNoTag(lineage.current().isPresent());
      out.writeUInt32NoTag(lineage.versions().size());
      for (Version version : lineage.versions()) {
        out.writeMessageNoTag(TableWire.encode(version.table()));
        out.writeUInt32NoTag(version.members().size());
        for (var members : version.members().entrySet()) {
          out.writeUInt64NoTag(members.getKey());
          out.writeByteArrayNoTag(members.getValue().toByteArray());
        }
      }
      out.writeUInt32NoTag(lineage.groups().size());
      for (FileGroup group : new TreeMap<>(lineage.groups()).values()) {
        group(group);
      }
    }

    private void group(FileGroup group) throws IOException {
      out.writeUInt64NoTag(group.attempt);
      out.writeBoolNoTag(group.edges.isPresent());
      if (group.edges.isPresent() && isNew(schemes, group.edges.get())) {
        out.writeMessageNoTag(LayoutWire.encode(group.edges.get()));
      }
      out.writeUInt32NoTag(group.size());
      FileGroup.Columns columns = group.columns;
      for (int i = 0; i < group.size(); i++) {
        out.writeUInt64NoTag(columns.names()[i] - (i == 0 ? 0 : columns.names()[i - 1]));
        out.writeUInt32NoTag(columns.first()[i]);
        out.writeUInt32NoTag(columns.last()[i] - columns.first()[i]);
        out.writeUInt64NoTag(columns.rows()[i]);
        out.writeUInt64NoTag(columns.sizes()[i]);
        out.writeFixed32NoTag(columns.checksums()[i]);
        if (isNew(holderLists, group.holders(i))) {
          out.writeUInt32NoTag(group.holders(i).size());
          for (WorkerId holder : group.holders(i)) {
            out.writeStringNoTag(holder.name());
          }
        }
      }
    }

    /** Writes the value's number, and tells whether the value itself must follow. */
    private <T> boolean isNew(IdentityHashMap<T, Integer> seen, T value) throws IOException {
      int next = seen.size();
      int number = seen.computeIfAbsent(value, _ -> next);
      out.writeUInt32NoTag(number);
      return number == next;
    }
  }

  private static final class Reader {
    private final CodedInputStream in;
    private final List<Scheme> schemes = new ArrayList<>();
    private final List<List<WorkerId>> holderLists = new ArrayList<>();

    Reader(CodedInputStream in) {
      this.in = in;
    }

    Lineage lineage() throws IOException {
      boolean exists = in.readBool();
      List<Version> versions = new ArrayList<>();
      for (int left = in.readUInt32(); left > 0; left--) {
        Table table = TableWire.decode(ModelProto.Table.parseFrom(in.readByteArray()));
        SortedMap<Long, BitSet> members = new TreeMap<>();
        for (int attempts = in.readUInt32(); attempts > 0; attempts--) {
          members.put(in.readUInt64(), BitSet.valueOf(in.readByteArray()));
        }
        versions.add(new Version(table, members));
      }
      Map<Long, FileGroup> groups = new HashMap<>();
      for (int left = in.readUInt32(); left > 0; left--) {
        FileGroup group = group();
        groups.put(group.attempt, group);
      }
      Optional<Version> current = exists ? Optional.of(versions.removeFirst()) : Optional.empty();
      return new Lineage(current, versions, groups);
    }

    private FileGroup group() throws IOException {
      long attempt = in.readUInt64();
      Optional<Scheme> edges = in.readBool() ? Optional.of(scheme()) : Optional.empty();
      int size = in.readUInt32();
      FileGroup.Columns columns = new FileGroup.Columns(size);
      List<List<WorkerId>> holders = new ArrayList<>(size);
      for (int i = 0; i < size; i++) {
        columns.names()[i] = in.readUInt64() + (i == 0 ? 0 : columns.names()[i - 1]);
        columns.first()[i] = in.readUInt32();
        columns.last()[i] = in.readUInt32() + columns.first()[i];
        columns.rows()[i] = in.readUInt64();
        columns.sizes()[i] = in.readUInt64();
        columns.checksums()[i] = in.readFixed32();
        holders.add(holders());
      }
      return new FileGroup(attempt, edges, columns, holders);
    }

    private Scheme scheme() throws IOException {
      int number = in.readUInt32();
      if (number == schemes.size()) {
        schemes.add(
            Shared.scheme(LayoutWire.decode(ModelProto.Scheme.parseFrom(in.readByteArray()))));
      }
      return schemes.get(number);
    }

    private List<WorkerId> holders() throws IOException {
      int number = in.readUInt32();
      if (number == holderLists.size()) {
        List<WorkerId> holders = new ArrayList<>();
        for (int left = in.readUInt32(); left > 0; left--) {
          holders.add(new WorkerId(in.readString()));
        }
        holderLists.add(Shared.holders(holders));
      }
      return holderLists.get(number);
    }
  }
}
