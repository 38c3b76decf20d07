/** Lists, reads and writes files under a location, in a shared file system or an S3 store. */
@NullMarked
package io.stowage.storage.objectstore;

import org.jspecify.annotations.NullMarked;
