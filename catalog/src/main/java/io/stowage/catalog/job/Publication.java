package io.stowage.catalog.job;

/**
 * What a job is about to publish outside the cluster. It is enough for any coordinator to find out
 * what became of that, and to finish or undo it, without running the query again.
 */
public sealed interface Publication {
  /** The name of the location that it is under. */
  String location();

  /** Only one job at a time may publish at a URL. */
  String url();

  long rows();

  /** What the catalog keeps once the output has been seen to appear. Only a folder's differs. */
  default Publication onceAppeared() {
    return this;
  }

  /**
   * A COPY to one file.
   *
   * @param token names the pending file
   * @param replacedVersion that of the file which was at the URL before; empty if there was none
   * @param witness names a second pending file, which is never published; empty if there is none
   * @param ownVersion that which the file will have at the URL; empty if the store does not tell
   * @param replacesNoOther whether any file but that of {@code replacedVersion} must stay
   */
  record SingleFile(
      String location,
      String url,
      long rows,
      String token,
      String replacedVersion,
      String witness,
      String ownVersion,
      boolean replacesNoOther)
      implements Publication {
    public SingleFile(
        String location,
        String url,
        long rows,
        String token,
        String replacedVersion,
        String witness,
        String ownVersion) {
      this(location, url, rows, token, replacedVersion, witness, ownVersion, false);
    }
  }

  /**
   * A COPY to a folder.
   *
   * @param id is in the names of its files and in its markers
   * @param appeared whether all its files were seen to appear, after which it is never undone
   */
  record Folder(String location, String url, long rows, String id, int files, boolean appeared)
      implements Publication {
    @Override
    public Publication onceAppeared() {
      return new Folder(location, url, rows, id, files, true);
    }
  }

  /**
   * A commit to an Iceberg table.
   *
   * @param url the start of the URLs of its data files
   * @param tableId empty if the commit creates the table
   * @param baseSnapshot the table's current snapshot before the first try, or zero
   * @param description the URL of the file that lists what is to be committed
   */
  record IcebergSnapshot(
      String location,
      String url,
      long rows,
      String table,
      String tableId,
      long baseSnapshot,
      String description)
      implements Publication {}

  /**
   * A new Iceberg table, which is created under a provisional name and then renamed.
   *
   * @param commit that which creates it
   * @param tableId empty unless it has been created already
   */
  record IcebergRename(IcebergSnapshot commit, String table, String tableId)
      implements Publication {
    @Override
    public String location() {
      return commit.location();
    }

    @Override
    public String url() {
      return commit.url();
    }

    @Override
    public long rows() {
      return commit.rows();
    }
  }
}
