slice_name: German suppliers rated 4 or more
viz_type: table
params:
  viz_type: table
  query_mode: aggregate
  groupby: [supplier, rating]
  metrics: [spend, orders]
  order_desc: true
  row_limit: 5
  show_cell_bars: true
  adhoc_filters:
    - {expressionType: SQL, clause: WHERE, sqlExpression: "country = 'DE' AND rating >= 4"}
dataset_uuid: d572df86-69c1-48f8-9e66-ab3fb3b04530
uuid: 39a91514-b95e-4527-88a6-a3276fd2f7db
version: 1.0.0
