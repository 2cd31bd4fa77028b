table_name: purchases
schema: public
columns:
  - {column_name: supplier, type: TEXT, groupby: true, filterable: true}
  - {column_name: country, type: TEXT, groupby: true, filterable: true}
  - {column_name: rating, type: DOUBLE PRECISION, groupby: true, filterable: true}
  - {column_name: region, type: TEXT, groupby: true, filterable: true}
  - {column_name: tier, type: TEXT, groupby: true, filterable: true}
  - {column_name: status, type: TEXT, groupby: true, filterable: true}
  - {column_name: amount_cents, type: BIGINT, groupby: true, filterable: true}
metrics:
  - {metric_name: orders, expression: count(*), d3format: ",d"}
  - {metric_name: spend, expression: sum(amount_cents) / 100.0, d3format: ",.0f"}
database_uuid: eaf0663a-d4c5-458f-9b24-69527671c11b
uuid: d572df86-69c1-48f8-9e66-ab3fb3b04530
version: 1.0.0
