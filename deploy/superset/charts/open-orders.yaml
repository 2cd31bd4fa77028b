slice_name: Open orders
viz_type: big_number_total
params:
  viz_type: big_number_total
  metric: orders
  y_axis_format: ",d"
  adhoc_filters:
    - {expressionType: SQL, clause: WHERE, sqlExpression: "status = 'open'"}
dataset_uuid: d572df86-69c1-48f8-9e66-ab3fb3b04530
uuid: beff7c60-97f7-4ce7-84f7-b307e1d158f5
version: 1.0.0
