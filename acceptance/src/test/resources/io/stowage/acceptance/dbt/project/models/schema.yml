models:
  - name: totals
    description: "Each parcel's scans"
    config:
      grants: {select: [public]}
    columns:
      - {name: id, description: "The parcel's number", data_tests: [unique, not_null]}
  - name: contracted
    config:
      contract: {enforced: true}
    constraints:
      - {type: check, name: has_weight, expression: "kg >= 0"}
    columns:
      - {name: id, data_type: bigint, constraints: [{type: primary_key}]}
      - {name: kg, data_type: "numeric(12, 1)", constraints: [{type: not_null}]}
      - {name: note, data_type: varchar(4)}
      - {name: depot, data_type: integer, constraints: [{type: foreign_key, to: "ref('depots')", to_columns: [depot]}]}
unit_tests:
  - name: sums_each_parcel
    model: totals
    given:
      - input: ref('scans')
        rows: [{id: 1, kg: 2}, {id: 1, kg: 3}]
    expect:
      rows: [{id: 1, scans: 2}]
