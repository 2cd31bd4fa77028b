slice_name: Orders by status
viz_type: pie
params:
  viz_type: pie
  groupby: [status]
  metric: orders
  donut: true
  show_legend: false
dataset_uuid: d572df86-69c1-48f8-9e66-ab3fb3b04530
uuid: 0c9a6421-36e1-4bcc-9cef-a799a4dc0644
version: 1.0.0
