snapshots:
  - name: by_time
    relation: ref('by_merge')
    config: {unique_key: id, strategy: timestamp, updated_at: at}
  - name: by_check
    relation: ref('by_depot')
    config: {unique_key: depot, strategy: check, check_cols: all, hard_deletes: invalidate}
