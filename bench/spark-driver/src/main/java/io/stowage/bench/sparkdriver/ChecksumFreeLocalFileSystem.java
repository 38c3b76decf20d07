package io.stowage.bench.sparkdriver;

import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;

/**
 * Local files without two costs that Spark would not have on a real cluster's storage: a checksum
 * file beside each, and a {@code chmod} process for each, which Hadoop starts when it lacks its
 * native library.
 */
public final class ChecksumFreeLocalFileSystem extends LocalFileSystem {
  public ChecksumFreeLocalFileSystem() {
    super(new DefaultPermissions());
    // On, these would notice damaged files; their cost was not measured. They are off to be fair to
    // Spark. Turn them on only if damage is suspected. journal/peers.md describes Spark's setup,
    // but not this switch.
    setVerifyChecksum(false);
    setWriteChecksum(false);
  }

  private static final class DefaultPermissions extends RawLocalFileSystem {
    @Override
    public void setPermission(Path file, FsPermission ignored) {}
  }
}
