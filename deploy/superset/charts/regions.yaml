slice_name: Spend by the buyer's region and tier
viz_type: echarts_timeseries_bar
params:
  viz_type: echarts_timeseries_bar
  x_axis: region
  groupby: [tier]
  metrics: [spend]
  stack: Stack
  show_legend: true
dataset_uuid: d572df86-69c1-48f8-9e66-ab3fb3b04530
uuid: f5ec785c-9982-48e9-9ac2-36fa9a980322
version: 1.0.0
