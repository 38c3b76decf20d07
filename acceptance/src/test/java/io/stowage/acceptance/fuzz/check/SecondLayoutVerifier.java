package io.stowage.acceptance.fuzz.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.fuzz.testbed.FuzzClusterTestbed;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Checks a second layout against its files. The rows in the layout, the rows of its remainder and
 * the older rows whose keys it omits must together be the table's rows, each exactly once.
 */
public final class SecondLayoutVerifier {
  private SecondLayoutVerifier() {}

  /** Verifies the layout's own files, and returns the rows of all three parts, in its columns. */
  public static List<List<Value>> verifiedRows(
      TableManifest manifest, SecondLayout layout, FuzzClusterTestbed testbed) {
    String name = layout.name();
    List<List<Value>> remainder = rowsOf(manifest, new TablePart.Remainder(name), testbed);
    assertThat(layout.remainderRows())
        .as("the rows behind of %s", name)
        .isEqualTo(remainder.size());

    Set<Value> omittedKeys = new TreeSet<>(SortDirection.ASC::compare);
    omittedKeys.addAll(layout.omittedKeys());
    Stream<List<Value>> omitted =
        rowsOf(manifest, new TablePart.OmittedKeys(name), testbed).stream()
            .filter(row -> omittedKeys.contains(row.get(layout.firstKeyField())));

    List<List<Value>> rows =
        new ArrayList<>(
            TableManifestVerifier.verifiedRows(
                manifest.part(new TablePart.InLayout(name)), testbed));
    Stream.concat(remainder.stream(), omitted)
        .forEach(row -> rows.add(layout.fields().stream().map(row::get).toList()));
    return rows;
  }

  private static List<List<Value>> rowsOf(
      TableManifest manifest, TablePart part, FuzzClusterTestbed testbed) {
    return manifest.part(part).files().stream()
        .flatMap(file -> testbed.read(manifest.table(), file, file.readers().getFirst()).stream())
        .toList();
  }
}
