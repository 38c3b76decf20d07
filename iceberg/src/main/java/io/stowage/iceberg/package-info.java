/**
 * Reads and commits the metadata of Apache Iceberg tables, through Iceberg's own library. Workers
 * read and write the data files without it.
 */
@NullMarked
package io.stowage.iceberg;

import org.jspecify.annotations.NullMarked;
