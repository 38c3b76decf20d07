package io.stowage.cli.night;

import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.night.IcebergIdentities.Identity;
import io.stowage.sql.lexer.IcebergTableReference;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Tells whether a name in the record means an Iceberg table that a statement names. That goes by
 * their UUIDs, and by their paths only where the cluster cannot tell one.
 */
final class IcebergNamesakes {
  private final Function<IcebergTableReference, Identity> cluster;
  private final Map<IcebergTableReference, Identity> identities = new ConcurrentHashMap<>();

  IcebergNamesakes(Function<IcebergTableReference, Identity> cluster) {
    this.cluster = cluster;
  }

  /** The recorded name must have the table's last name. */
  boolean isSame(String recorded, IcebergTableReference table) {
    String name = recorded.substring(JobReceipt.OUTSIDE.length());
    int dot = name.indexOf('.');
    var other = new IcebergTableReference(name.substring(0, dot), name.substring(dot + 1));
    if (other.equals(table)) {
      return true;
    }
    if (identityOf(table) instanceof Identity.Unknown
        || identityOf(other) instanceof Identity.Unknown) {
      return endsWith(table, other) || endsWith(other, table);
    }
    return !isMissing(table) && identityOf(table).equals(identityOf(other));
  }

  boolean isMissing(IcebergTableReference table) {
    return identityOf(table) instanceof Identity.Missing;
  }

  /** Catalogs may put namespaces before a name, or ignore its case. */
  private static boolean endsWith(IcebergTableReference longer, IcebergTableReference shorter) {
    return ("." + longer.path())
        .toLowerCase(Locale.ROOT)
        .endsWith("." + shorter.path().toLowerCase(Locale.ROOT));
  }

  private Identity identityOf(IcebergTableReference table) {
    return identities.computeIfAbsent(table, cluster);
  }
}
