/** Imports and exports tables from and to files on the client's machine. */
@NullMarked
package io.stowage.cli.transfer;

import org.jspecify.annotations.NullMarked;
