/** A worker's disks: which of them work, reading ahead on each, and temporary files. */
@NullMarked
package io.stowage.storage.disk;

import org.jspecify.annotations.NullMarked;
