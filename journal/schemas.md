# Schemas for what the catalog stores and sends

**In short.** The catalog's records are bound to protobuf messages by reflection, so no Java name is stored or sent.

## The problem
The catalog wrote its log, snapshots and calls as Smile, under the names of Java classes and record components
([publish.md](publish.md) chose that to save writing fifty messages). A review tried two builds that were 90 minutes apart. Replacing
members one at a time failed with `Unrecognized field "workers"`, going back failed, and an older snapshot made `up` wait without a word.
No class in `catalog` could be renamed. Plans sent their functions and join kinds by name too, and errors their Java constants.

## Options
About 100 records are stored or sent. Only the third option was built.

| | Mapping code | A new field costs | A rename |
|---|---|---|---|
| Use the generated messages as the catalog's values | None | One line | Free. But the state machine loses sealed types, pattern matching and `Optional`. |
| Map each record by hand, as `protocol/wire` does | Estimated from that package at 1,500 lines | Three edits. If the encoder's is forgotten, nothing says so. | Free |
| **Bind records to messages by reflection** | Under 600 lines, whatever the number of records | One line. If it is forgotten, the codec cannot be made. | The schema's field is renamed too |
| Numbers in annotations, and no `.proto` | Similar | One annotation | Free. But there is no schema to read, and the encoding would be our own. |

Binding by position would make renames free, but swapping two `long` components would then swap their values in silence. Binding by
name fails loudly instead, and the name never leaves the process. Files, tables and layouts keep their hand-written mappings, since a
commit holds thousands of them.

One Commit, encoded and decoded; the best of 12 rounds on a busy machine:

| | Smile, at 9615486 | Protobuf |
|---|---|---|
| 1 file | 439 bytes, 8.0 µs | 93 bytes, 6.7 µs |
| 600 files | 49,795 bytes, 730 µs | 42,870 bytes, 766 µs |

We expected reflection to cost something, and it cannot be told from the noise.

## Details that mattered
- **Protobuf's tolerance is wrong for a log.** A member that skips an unknown field applies another command than its peers. Walking
  each message for unknown fields would visit every file of a commit by reflection. Instead we parse with a parser that discards them, and
  compare the size of the result with that of the input. Workers read stages the same way, since a skipped filter would give wrong rows.
- **An unused component must leave no bytes.** Protobuf omits zeros, but writes an empty nested message, which an older member would find
  unknown. The codec leaves those out.
- **A snapshot is a stream of messages**, since one message would need the whole catalog in memory twice. Its tables were a positional
  format of our own, to which nothing could be added. They are now packed lists, with the same sharing of schemes and holders.
- **An old file must not look damaged**, or the member would set it aside and start empty. The signature is checked after the checksum,
  and has an error state of its own.
- Data files held the ordinals of two enums, and `cluster.json` the names of record components. Both are now spelled out.

## What was left
Data files keep their own index, which has a version byte, and exchange blocks keep their format, which the cluster version covers. Both
are on the hot path, and a recorded sample of each is read by a test. The `origin` and secrets files are short texts without Java names.
